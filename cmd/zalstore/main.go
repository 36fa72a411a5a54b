// Command zalstore runs the nodes of a Zalstore cluster and is its client and administration tool.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
)

// nodeErrorWriteTimeout lets a failed node exit, and so be restarted, while its standard error is blocked.
const nodeErrorWriteTimeout = 5 * time.Second

func main() {
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	ctx, restoreInterrupt := signal.NotifyContext(ctx, os.Interrupt)
	// During a graceful shutdown, Ctrl-C ends the process at once. A repeated SIGTERM does not.
	context.AfterFunc(ctx, restoreInterrupt)

	command, err := executeRootCommand(ctx, newRootCommand())
	console.Progress.Finish()
	if err == nil {
		return
	}
	exitCode := getExitCode(err, ctx.Err() != nil)
	if _, isNodeError := errors.AsType[nodeError](err); isNodeError {
		time.AfterFunc(nodeErrorWriteTimeout, func() { os.Exit(exitCode) })
	}
	fmt.Fprintf(os.Stderr, "%s: %s\n", command.CommandPath(), console.EscapeControlCharacters(err.Error()))
	if exitCode == exitUsage {
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	os.Exit(exitCode)
}
