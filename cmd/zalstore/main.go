// Command zalstore runs the nodes of a Zalstore cluster and is its client and administration tool.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process without a graceful shutdown.
	context.AfterFunc(ctx, restoreSignals)

	command, err := executeRootCommand(ctx, newRootCommand())
	if err == nil {
		return
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", command.CommandPath(), err)
	exitCode := getExitCode(err)
	if exitCode == exitUsage {
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	os.Exit(exitCode)
}
