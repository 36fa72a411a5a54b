package main

import (
	"strings"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
)

// parsePrefixPath splits BUCKET[/PREFIX], which may start with s3://. The prefix is taken literally.
func parsePrefixPath(text string) (bucket, prefix string) {
	bucket, prefix, _ = strings.Cut(strings.TrimPrefix(text, "s3://"), "/")
	return bucket, prefix
}

func parseObjectPath(text string) (bucket, key string, err error) {
	if bucket, key = parsePrefixPath(text); bucket == "" || key == "" {
		return "", "", newUsageError("object %q must have the form BUCKET/KEY", text)
	}
	return bucket, key, nil
}

// parseSelectionPath parses the argument of a command that has --recursive.
func parseSelectionPath(text string, isRecursive bool) (bucket, key string, err error) {
	if !isRecursive {
		return parseObjectPath(text)
	}
	bucket, key = parsePrefixPath(text)
	return bucket, key, nil
}

func formatObjectPath(bucket, key string) string {
	return console.QuoteIfUnprintable(bucket + "/" + key)
}

// objectResult is the JSON form of an object.
type objectResult struct {
	Bucket    string           `json:"bucket"`
	Key       string           `json:"key"`
	Size      int64            `json:"size"`
	ETag      string           `json:"etag"`
	Modified  time.Time        `json:"modified"`
	VersionID client.VersionID `json:"version_id,omitempty"`
	Lock      lockResult       `json:"lock,omitzero"`
}

func newObjectResult(bucket string, info client.ObjectInfo) objectResult {
	return objectResult{
		Bucket: bucket, Key: info.Key, Size: info.Size, ETag: info.ETag, Modified: info.Modified.UTC(),
		VersionID: info.VersionID, Lock: newLockResult(info.Lock),
	}
}

func parseBucketPath(path string) (string, error) {
	bucket, prefix := parsePrefixPath(path)
	if prefix != "" {
		return "", newUsageError("%q names a key, expected only a bucket", path)
	}
	return bucket, nil
}
