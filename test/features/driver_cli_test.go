package features_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"time"

	"github.com/zalvora/zalstore/test/testcluster"
)

// cliDriver starts a process for each call.
type cliDriver struct{ command testcluster.Command }

// limitRequests selects one process at a time, as in a shell's loop.
func (cliDriver) limitRequests(count int) (sentCount, concurrency int) {
	return min(count, 25), 1
}

func (d cliDriver) runCommand(ctx context.Context, stdin []byte, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, d.command.Executable, arguments...)
	command.Env, command.Stdin, command.Stderr = d.command.Environment, bytes.NewReader(stdin), &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%q: %w: %s", arguments, err, &stderr)
	}
	return output, nil
}

func (d cliDriver) runJSON(ctx context.Context, result any, stdin []byte, arguments ...string) error {
	output, err := d.runCommand(ctx, stdin, append(arguments, "--json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, result)
}

func (d cliDriver) countLines(ctx context.Context, arguments ...string) (int, error) {
	output, err := d.runCommand(ctx, nil, arguments...)
	return bytes.Count(output, []byte("\n")), err
}

func (d cliDriver) putPhoto(ctx context.Context, bucket string, photo photo) (string, error) {
	var result struct {
		VersionID string `json:"version_id"`
	}
	err := d.runJSON(ctx, &result, photo.content, "put", "-", bucket+"/"+photo.key)
	return result.VersionID, err
}

func (d cliDriver) getContent(ctx context.Context, bucket, key, versionID string) ([]byte, error) {
	arguments := []string{"get", bucket + "/" + key}
	if versionID != "" {
		arguments = append(arguments, "--version-id", versionID)
	}
	return d.runCommand(ctx, nil, arguments...)
}

func (d cliDriver) setTag(ctx context.Context, bucket, key, name, value string) error {
	_, err := d.runCommand(ctx, nil, "tag", "set", bucket+"/"+key, name+"="+value)
	return err
}

func (d cliDriver) getTags(ctx context.Context, bucket, key string) (tags map[string]string, err error) {
	err = d.runJSON(ctx, &tags, nil, "tag", "show", bucket+"/"+key)
	return tags, err
}

func (d cliDriver) countVersions(ctx context.Context, bucket string) (int, error) {
	return d.countLines(ctx, "ls", "--recursive", "--versions", "--json", bucket+"/"+accountPrefix)
}

func (d cliDriver) undeleteAccount(ctx context.Context, bucket string, at, until time.Time) error {
	_, err := d.runCommand(ctx, nil,
		"undelete", "--recursive", "--yes", bucket+"/"+accountPrefix, "--at", at.Format(time.RFC3339Nano),
		"--until", until.Format(time.RFC3339Nano))
	return err
}

func (d cliDriver) eraseAccount(ctx context.Context, bucket string) error {
	_, err := d.runCommand(ctx, nil, "rm", "--recursive", "--all-versions", "--yes", bucket+"/"+accountPrefix)
	return err
}

func (d cliDriver) getObjectCount(ctx context.Context, bucket string) (int, error) {
	var result [1]struct {
		ObjectCount int `json:"object_count"`
	}
	err := d.runJSON(ctx, &result, nil, "bucket", "usage", bucket)
	return result[0].ObjectCount, err
}

func (d cliDriver) countEvents(ctx context.Context, bucket string) (int, error) {
	return d.countLines(ctx, "watch", bucket, "--from", "oldest", "--once", "--json")
}
