package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/zalvora/zalstore/client"
)

const maxRetryCount = 2

// Recorder sends requests and records them. It is safe for concurrent use.
type Recorder struct {
	// MovesSlots declares that slots move between cells during the history. Set it before EnableFeed.
	MovesSlots bool

	startTime time.Time

	mutex      sync.Mutex
	lastTime   time.Duration
	operations []Operation
}

// NewRecorder returns a recorder for keys that do not exist yet, and that nobody else writes.
func NewRecorder() *Recorder {
	return &Recorder{startTime: time.Now()}
}

// GetTime returns the time on the history's clock. It increases with each call, even if a fake clock stands still.
func (r *Recorder) GetTime() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastTime = max(r.lastTime+1, time.Since(r.startTime))
	return r.lastTime
}

// GetOperations returns the operations that have returned. The caller must not modify them.
func (r *Recorder) GetOperations() []Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clip(r.operations)
}

func (r *Recorder) recordCall(store Store, operation Operation, call func(*Operation) error) Operation {
	operation.Store, operation.CallTime = store.GetName(), r.GetTime()
	err := call(&operation)
	operation.ReturnTime, operation.Outcome = r.GetTime(), classifyError(err)
	if !operation.Outcome.IsAnswer() {
		operation.Error = err.Error()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
	return operation
}

// recordWrite records all attempts as one operation, so a write that applies twice is not linearizable.
func (r *Recorder) recordWrite(store Store, write Write, operation Operation, send func() (string, error)) Operation {
	operation.Key, operation.Condition, operation.IsTagged = write.Key, write.Condition, write.IsTagged
	return r.recordCall(store, operation, func(operation *Operation) error {
		versionID, err := sendWithRetries(write, send)
		operation.VersionID = cmp.Or(write.VersionID, versionID)
		return err
	})
}

func sendWithRetries(write Write, send func() (string, error)) (string, error) {
	versionID, err := send()
	if write.Token == "" || classifyError(err) != OutcomeUnknown {
		return versionID, err
	}
	for range maxRetryCount {
		versionID, retryErr := send()
		if outcome := classifyError(retryErr); outcome.IsAnswer() || outcome == OutcomeInvalid {
			return versionID, retryErr
		}
		err = fmt.Errorf("%w; retry: %w", err, retryErr)
	}
	return "", err
}

// Put records a put of content.
func (r *Recorder) Put(ctx context.Context, store Store, write Write, content Content) Operation {
	data := content.Generate(Range{})
	return r.recordWrite(store, write, Operation{Kind: KindPut, ETag: computeETag(data), Content: content},
		func() (string, error) { return store.Put(ctx, write, data) })
}

// Delete records a delete of a key, or of write.VersionID.
func (r *Recorder) Delete(ctx context.Context, store Store, write Write) Operation {
	operation := Operation{Kind: KindDelete}
	if write.VersionID != "" {
		operation.Kind = KindDeleteVersion
	}
	return r.recordWrite(store, write, operation, func() (string, error) { return store.Delete(ctx, write) })
}

func (r *Recorder) setTag(ctx context.Context, store Store, write Write) Operation {
	return r.recordWrite(store, write, Operation{Kind: KindTag},
		func() (string, error) { return "", store.SetTag(ctx, write) })
}

// setVersioning retries an unknown outcome until ctx ends, because it would make status legal for all later writes.
func (r *Recorder) setVersioning(ctx context.Context, store Store, change Write, status Versioning) Operation {
	return r.recordWrite(store, change, Operation{Kind: KindConfigure, Versioning: status}, func() (string, error) {
		err := store.SetVersioning(ctx, change.Token, status)
		for classifyError(err) == OutcomeUnknown && ctx.Err() == nil {
			if time.Sleep(failureBackoff); store.SetVersioning(ctx, change.Token, status) == nil {
				return "", nil
			}
		}
		return "", err
	})
}

// Get records a get.
func (r *Recorder) Get(ctx context.Context, store Store, key string, selection Range) Operation {
	return r.recordCall(store, Operation{Kind: KindGet, Key: key, Range: selection}, func(get *Operation) error {
		version, err := store.Get(ctx, Read{Key: key, Range: selection}, &get.Received)
		get.ETag, get.VersionID = version.ETag, version.ID
		return err
	})
}

// GetVersion records a get of the version of key with id.
func (r *Recorder) GetVersion(ctx context.Context, store Store, key, id string) Operation {
	return r.recordCall(store, Operation{Kind: KindGetVersion, Key: key, VersionID: id}, func(get *Operation) error {
		version, err := store.Get(ctx, Read{Key: key, VersionID: id}, &get.Received)
		if get.ETag = version.ETag; err == nil && cmp.Or(version.ID, nullVersionID) != id {
			return fmt.Errorf("response has version ID %q", version.ID)
		}
		return err
	})
}

// Write implements io.Writer.
func (r *Received) Write(data []byte) (int, error) {
	r.Length, r.CRC32 = r.Length+int64(len(data)), crc32.Update(r.CRC32, crc32.IEEETable, data)
	return len(data), nil
}

// List records a listing of all keys that start with prefix.
func (r *Recorder) List(ctx context.Context, store Store, prefix string) Operation {
	return r.recordCall(store, Operation{Kind: KindList, Key: prefix}, func(operation *Operation) (err error) {
		operation.Entries, err = store.List(ctx, prefix)
		return err
	})
}

// ListVersions records a listing of the versions and delete markers of all keys that start with prefix.
func (r *Recorder) ListVersions(ctx context.Context, store Store, prefix string) Operation {
	return r.recordCall(store, Operation{Kind: KindListVersions, Key: prefix}, func(operation *Operation) (err error) {
		operation.Versions, err = store.ListVersions(ctx, prefix)
		return err
	})
}

// Upload is an open multipart upload that has all of its parts.
type Upload struct {
	client.Upload
	content Content
	etag    string
	parts   []client.Part
}

// UploadParts opens an upload and sends content in parts of the minimum size. The first part replaces one with other
// bytes. Nothing is recorded, because none of this may affect the key.
func UploadParts(ctx context.Context, store Store, key string, content Content) (upload Upload, err error) {
	parts := slices.Collect(slices.Chunk(content.Generate(Range{}), client.MinPartBytes))
	upload = Upload{content: content, etag: computeMultipartETag(parts)}
	if upload.Upload, err = store.CreateUpload(ctx, key); err != nil {
		return upload, err
	}
	if err := store.PutPart(ctx, upload.Upload, 1, []byte("replaced part")); err != nil {
		return upload, err
	}
	for index, part := range parts {
		if err := store.PutPart(ctx, upload.Upload, index+1, part); err != nil {
			return upload, err
		}
		upload.parts = append(upload.parts, client.Part{Number: index + 1, ETag: computeETag(part)})
	}
	return upload, nil
}

// CompleteUpload records the completion of upload. After a success it repeats the request, which must succeed again
// or fail for lack of service, and must not change the key.
func (r *Recorder) CompleteUpload(ctx context.Context, store Store, write Write, upload Upload) Operation {
	send := func() (string, error) { return store.CompleteUpload(ctx, write, upload.Upload, upload.parts) }
	operation := r.recordWrite(
		store, write, Operation{Kind: KindComplete, ETag: upload.etag, Content: upload.content}, send)
	if operation.Outcome != OutcomeOK {
		return operation
	}
	if _, err := send(); errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrPreconditionFailed) {
		return r.recordCall(store, operation, func(*Operation) error {
			return errors.New("repeated completion: " + err.Error())
		})
	}
	return operation
}

// AbortUpload records an abort of upload.
func (r *Recorder) AbortUpload(ctx context.Context, store Store, upload Upload) Operation {
	return r.recordCall(store, Operation{Kind: KindAbort, Key: upload.Key, ETag: upload.etag},
		func(*Operation) error { return store.AbortUpload(ctx, upload.Upload) })
}
