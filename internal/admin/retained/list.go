package retained

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// maxLineBytes admits two keys and the headers of an object, even if JSON escapes all of their bytes.
const maxLineBytes = 128 << 10

// State is the result of recovering one write.
type State string

// Values of State.
const (
	StateRecovered State = "recovered"
	// StateUnproven is an upload of which nothing says which parts it has.
	StateUnproven State = "unproven"
	// StateIncomplete is an upload whose retained chunks are not the content that was completed, or a write of which
	// too few fragments remain.
	StateIncomplete State = "incomplete"
	// StateUnreadable is a write with a chunk that no volume could read. Another run may succeed.
	StateUnreadable State = "unreadable"
)

// Entry is one line of the output of 'zalstore retained recover', and of the lists that the operator supplies.
type Entry struct {
	// Bucket and Key are empty if no replica of the write has a readable footer.
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	State  State  `json:"state"`
	// Detail says why the write was not recovered.
	Detail string `json:"detail,omitempty"`
	// Transaction is the last one of the write. It is that of a copy only if the original's is unknown.
	Transaction string `json:"transaction"`
	UploadID    string `json:"upload_id,omitempty"`
	Size        int64  `json:"size,omitempty"`
	ETag        string `json:"etag,omitempty"`
	// Headers is nil if the volumes hold none, as for every object of one chunk, or if those of the key's current version
	// apply. Reinstate then keeps the headers that a version with the same ETag has at that time.
	Headers map[string]string `json:"headers,omitzero"`
	// Lock is only read. Without a retention in it, the reinstated version gets that of a current version with the
	// same ETag, or else the default of its bucket. It also keeps such a version's legal hold.
	Lock Lock `json:"lock,omitzero"`
	// NoncurrentVersionID is set if the write is no later one, but a copy of an unreadable noncurrent version of Key.
	NoncurrentVersionID string `json:"noncurrent_version_id,omitempty"`
	// RecoveredKey names the copy in the recovery bucket.
	RecoveredKey string `json:"recovered_key,omitempty"`
	// CurrentETag and CurrentModified describe the version that Key had during the recovery, if any.
	CurrentETag     string `json:"current_etag,omitempty"`
	CurrentModified string `json:"current_modified,omitempty"`
}

type objectName struct {
	bucket, key string
}

func (n objectName) String() string {
	return fmt.Sprintf("%q", n.bucket+"/"+n.key)
}

func (e *Entry) getName() objectName {
	return objectName{e.Bucket, e.Key}
}

// ReadList reads one entry per line of JSON. Each needs a bucket, a key and an ETag.
func ReadList(input io.Reader) (entries []Entry, err error) {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineBytes)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(line) == 0 {
			continue
		}
		entry, err := parseEntry(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		entries = append(entries, entry)
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", lineNumber, err)
	}
	return entries, nil
}

func parseEntry(line []byte) (entry Entry, err error) {
	if err := json.Unmarshal(line, &entry); err != nil {
		return entry, err
	}
	if entry.State != "" && entry.State != StateRecovered && entry.ETag == "" {
		return entry, fmt.Errorf("%v is %s, so it has no etag", entry.getName(), entry.State)
	}
	if err := protocol.ValidateBucketName(entry.Bucket); err != nil {
		return entry, err
	}
	for _, etag := range []*string{&entry.ETag, &entry.CurrentETag} {
		*etag = strings.ToLower(strings.Trim(*etag, `"`))
	}
	if entry.ETag == "" {
		return entry, fmt.Errorf("%v has no etag", entry.getName())
	}
	return entry, protocol.ValidateKey(entry.Key)
}
