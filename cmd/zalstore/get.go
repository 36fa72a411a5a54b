package main

import (
	"context"
	"io"
	"os"
	"path"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/admin/transfer"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get BUCKET/KEY [FILE]",
		Short: "Download an object",
		Long: `Download an object to FILE, or to standard output if FILE is omitted or "-".
If FILE is a directory, the last element of KEY names the file in it.

Every byte is verified, and FILE is replaced only by the complete object.`,
		Example: `  zalstore get photos/2026/cat.jpg cat.jpg
  zalstore get backups/album.tar | tar x`,
		Args: expectArguments(1, 2),
	}
	cluster, output := addClusterFlags(command), console.AddJSONFlag(command)
	var versionID client.VersionID
	addVersionIDFlag(command, &versionID, "download this version instead of the current one")
	command.RunE = cluster.withStore(func(ctx context.Context, store *client.Client, arguments []string) error {
		bucket, key, err := parseObjectPath(arguments[0])
		if err != nil {
			return err
		}
		if len(arguments) == 2 && arguments[1] != standardStream && !transfer.IsStandardOutputPath(arguments[1]) {
			return downloadToFile(ctx, store, bucket, key, versionID, arguments[1], output)
		}
		console.Progress.IsHidden = console.IsTerminal(os.Stdout)
		_, err = transfer.Download(ctx, store, bucket, key, versionID, command.OutOrStdout(), console.Progress.StartTransfer)
		return err
	})
	return command
}

func downloadToFile(
	ctx context.Context, store *client.Client, bucket, key string, versionID client.VersionID, filePath string,
	output *console.Printer,
) error {
	if info, err := os.Stat(filePath); err == nil && info.IsDir() {
		filePath = filepath.Join(filePath, path.Base(key))
	}
	var info client.ObjectInfo
	err := transfer.WriteFile(filePath, func(file io.Writer) (err error) {
		info, err = transfer.Download(ctx, store, bucket, key, versionID, file, console.Progress.StartTransfer)
		return err
	})
	if err != nil {
		return err
	}
	return output.PrintLine(newObjectResult(bucket, info), "Wrote %s (%s)",
		console.QuoteIfUnprintable(filePath), humanize.IBytes(uint64(info.Size)))
}
