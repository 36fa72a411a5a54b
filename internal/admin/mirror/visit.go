package mirror

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/base/async"
)

const (
	// maxFailurePause idles a worker after a failure, which limits the reads of the source while the destination is down.
	maxFailurePause    = time.Second
	transferRetryDelay = 100 * time.Millisecond
	// maxSourceReadCount is the read of a changing key from which an object needs no confirmation: the checkpoint then
	// covers a change during the visit, whose event causes another visit. An absence always needs one.
	maxSourceReadCount = 3
)

// writeError is the failure of a request that may have changed the destination.
type writeError struct{ error }

func (e writeError) Unwrap() error { return e.error }

func wrapWriteError(err error) error {
	if err == nil {
		return nil
	}
	return writeError{fmt.Errorf("update the destination: %w", err)}
}

func isFailedWrite(err error) bool {
	_, isWrite := errors.AsType[writeError](err)
	return isWrite
}

func (m *mirror) runWorker(ctx context.Context) error {
	for {
		t, c := m.backlog.take(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		release := m.transfers.acquire(ctx, c.Size)
		if release == nil {
			m.backlog.postpone(t, c, transferRetryDelay)
			continue
		}
		m.backlog.beginVisit(t)
		watchdog := newWatchdog(t.timeoutCount)
		err := m.visitKey(ctx, c, watchdog)
		stallTime := watchdog.stop()
		release(stallTime, err == nil)
		if stallTime >= watchdog.timeout {
			t.timeoutCount++
		}
		if err == nil {
			m.backlog.finish(t)
			m.counters.recordVisit(c)
			continue
		}
		delay := m.backlog.retry(t, err)
		if ctx.Err() != nil || isFatal(err) {
			return err
		}
		m.counters.failureCount.Add(1)
		m.Logger.Warn("mirroring a key failed, and will be repeated", "key", c.Key, "error", err)
		async.Sleep(ctx, min(delay, maxFailurePause))
	}
}

// visitKey gives the destination a state that the key has had in the source since the call began.
func (m *mirror) visitKey(runContext context.Context, c change, watchdog *stallWatchdog) error {
	ctx, cancel := context.WithCancel(runContext)
	defer cancel()
	watchdog.start(cancel)

	object, err := m.openSource(ctx, c.Key, &client.GetOptions{OmitContent: !c.needsContent(), IncludeParts: true})
	watchdog.recordProgress()
	switch {
	case err != nil:
		return err
	case object == nil && m.SkipsDeletes:
		return nil
	case object == nil:
		if err := m.Destination.Delete(ctx, c.Key); err != nil {
			return wrapWriteError(err)
		}
		m.counters.deletedCount.Add(1)
		return nil
	}
	defer object.Close()
	if c.Compares {
		hasContent := func() bool {
			if !c.needsContent() {
				return true
			}
			isEqual, _ := m.hasEqualContent(ctx, object, watchdog) // An unreadable copy is replaced.
			return isEqual
		}
		if isEqual, err := m.reuseCopy(ctx, object.ObjectInfo, hasContent); isEqual || err != nil {
			return err
		}
		c.Compares = false
		watchdog.stop()
		_ = object.Close() // The next read may need its buffers.
		return m.visitKey(runContext, c, watchdog)
	}
	if err := m.copyObject(ctx, object, watchedReader{object, watchdog}); err != nil {
		return wrapWriteError(err)
	}
	m.counters.copiedCount.Add(1)
	m.counters.copiedBytes.Add(object.Size)
	return nil
}

// openSource returns nil if the key is absent. A rollback between the read and verifySource can keep the checkpoint and
// lose the state that was read, so a further lookup must confirm that state.
func (m *mirror) openSource(ctx context.Context, key string, options *client.GetOptions) (*client.Object, error) {
	for readCount := 1; ; readCount++ {
		object, err := m.Source.Get(ctx, m.SourceBucket, key, options)
		if err != nil && !errors.Is(err, client.ErrKeyNotFound) {
			return nil, fmt.Errorf("read the source: %w", err)
		}
		isAccepted := readCount >= maxSourceReadCount && object != nil
		if err = m.verifySource(ctx); err == nil && !isAccepted {
			isAccepted, err = m.isCurrentState(ctx, key, object)
		}
		if err == nil && isAccepted {
			return object, nil
		}
		if object != nil {
			_ = object.Close()
		}
		if err != nil {
			return nil, err
		}
	}
}

// isCurrentState reports whether the source has object at key, or lacks key if object is nil. Version alone does not
// suffice, because it can repeat after a rollback.
func (m *mirror) isCurrentState(ctx context.Context, key string, object *client.Object) (bool, error) {
	current, err := m.Source.Head(ctx, m.SourceBucket, key)
	if errors.Is(err, client.ErrKeyNotFound) {
		return object == nil, nil
	} else if err != nil {
		return false, fmt.Errorf("read the source: %w", err)
	}
	return object != nil && current.Version == object.Version && current.Modified.Equal(object.Modified) &&
		current.ETag == object.ETag && maps.Equal(current.Headers, object.Headers), nil
}

// reuseCopy reports whether the destination has the content and the headers of source, and then updates its tags.
func (m *mirror) reuseCopy(ctx context.Context, source client.ObjectInfo, hasContent func() bool) (bool, error) {
	if !canRoundTripXML(source.GetTags()) {
		return false, nil // A put has the tags in a header.
	}
	existing, err := m.Destination.Head(ctx, source.Key)
	if errors.Is(err, client.ErrKeyNotFound) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("read the destination: %w", err)
	}
	tags, existingTags := source.GetTags(), existing.GetTags()
	expected := m.Destination.PredictCopy(source)
	if existing.ETag != source.ETag || existing.Size != source.Size ||
		!maps.Equal(omitTags(existing.Headers), omitTags(expected.Headers)) ||
		!bytes.Equal(existing.Checksum.Value, expected.Checksum.Value) || !hasContent() {
		return false, nil
	}
	if maps.Equal(tags, existingTags) {
		return true, nil
	}
	if m.backlog.getPosition().ReliesOnVersions && !containsAll(tags, existingTags) {
		return false, nil // No version would keep the tags that SetTags replaces.
	}
	return true, wrapWriteError(m.Destination.SetTags(ctx, source.Key, tags))
}

// hasEqualContent reads both copies, because MD5 has known collisions. It returns false with an error.
func (m *mirror) hasEqualContent(ctx context.Context, source *client.Object, watchdog *stallWatchdog) (bool, error) {
	sourceHash, existingHash := sha256.New(), sha256.New()
	if _, err := io.Copy(sourceHash, watchedReader{source, watchdog}); err != nil {
		return false, fmt.Errorf("read the source: %w", err)
	}
	existing, err := m.Destination.Get(ctx, source.Key)
	if err == nil {
		defer existing.Close()
		_, err = io.Copy(existingHash, watchedReader{existing, watchdog})
	}
	if err != nil {
		return false, fmt.Errorf("read the destination: %w", err)
	}
	return bytes.Equal(sourceHash.Sum(nil), existingHash.Sum(nil)), nil
}

// copyObject keeps the boundaries of the parts, and so the ETag.
func (m *mirror) copyObject(ctx context.Context, object *client.Object, content io.Reader) error {
	if object.PartCount == 0 {
		return m.Destination.Put(ctx, object.ObjectInfo, content)
	}
	upload, err := m.Destination.CreateUpload(ctx, object.ObjectInfo)
	if err != nil {
		return err
	}
	if err = putParts(ctx, upload, object.Parts, content); err != nil {
		abortUpload(ctx, m.Logger, upload, object.Key)
	}
	return err
}

// abortUpload also runs after ctx has ended.
func abortUpload(ctx context.Context, logger *slog.Logger, upload Upload, key string) {
	const abortTimeout = 5 * time.Second
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancel()
	if err := upload.Abort(ctx); err != nil {
		logger.Warn("an unfinished upload may remain in the destination", "key", key, "error", err)
	}
}

func putParts(ctx context.Context, upload Upload, parts []client.Part, content io.Reader) error {
	for _, part := range parts {
		if err := upload.PutPart(ctx, part, io.LimitReader(content, part.Size)); err != nil {
			return err
		}
	}
	return upload.Complete(ctx)
}
