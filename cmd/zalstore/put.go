package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
	"github.com/zalvora/zalstore/internal/admin/transfer"
)

// standardStream is the file name that selects standard input or output.
const standardStream = "-"

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put FILE BUCKET/KEY",
		Short: "Upload a file",
		Long: `Upload FILE, or standard input if FILE is "-". If KEY is omitted or ends in "/",
the file's name is appended to it. Success means that 3 copies are on disk.`,
		Example: `  zalstore put cat.jpg photos/2026/cat.jpg
  zalstore put --if-absent cat.jpg photos/2026/
  tar c album | zalstore put - backups/album.tar`,
		Args: expectArguments(2, 2),
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	var options client.PutOptions
	flags := command.Flags()
	contentType := flags.String("content-type", "", "MIME `type` (default derived from the key's extension)")
	flags.BoolVar(&options.Condition.IfAbsent, "if-absent", false, "fail if the key exists")
	flags.Func("tag", "`key=value` of a tag; may be repeated", func(text string) (err error) {
		options.Tags, err = addTag(options.Tags, text)
		return err
	})
	flags.BoolVar(&options.Lock.HasLegalHold, "legal-hold", false, "place a legal hold of Object Lock on the version")
	setting.IgnoreVariables(flags, "legal-hold")
	getRetention := addRetentionFlags(command)
	addIfMatchFlag(command, &options.Condition)
	command.MarkFlagsMutuallyExclusive("if-absent", "if-match")
	command.RunE = cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
		bucket, key, err := parseObjectPath(completeObjectPath(arguments[1], arguments[0]))
		if err != nil {
			return err
		}
		if options.Lock.Retention, err = getRetention(); err != nil {
			return err
		}
		file := os.Stdin
		if arguments[0] != standardStream {
			if file, err = os.Open(arguments[0]); err != nil {
				return err
			}
			defer file.Close()
		}
		if *contentType != "" {
			options.Headers = map[string]string{"content-type": *contentType}
		}
		info, err := transfer.Upload(ctx, store, file, bucket, key, options, console.Progress.StartTransfer)
		if err != nil {
			return err
		}
		return output.PrintLine(newObjectResult(bucket, info), "Stored %s (%s, ETag %s)",
			formatObjectPath(bucket, key), humanize.IBytes(uint64(info.Size)), info.ETag)
	})
	return command
}

func addIfMatchFlag(command *cobra.Command, condition *client.Condition) {
	command.Flags().Func("if-match", "fail unless the key's current version has this `ETag`", func(text string) error {
		// An unset shell variable must not turn the request into an unconditional one.
		if condition.IfMatch = strings.ToLower(strings.Trim(text, `"`)); condition.IfMatch == "" {
			return fmt.Errorf("ETag is empty in %q", text)
		}
		return nil
	})
}

// completeObjectPath appends the base name of filePath to an objectPath that names only a bucket or a prefix.
func completeObjectPath(objectPath, filePath string) string {
	bucket, prefix := parsePrefixPath(objectPath)
	if filePath != standardStream && (prefix == "" || strings.HasSuffix(prefix, "/")) {
		return bucket + "/" + prefix + filepath.Base(filePath)
	}
	return objectPath
}
