package gateway

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// maxETagBytes exceeds every ETag of this store, and bounds the conditions that enter the log.
const maxETagBytes = 256

var errNotModified = errors.New("the object is not modified")

func quoteETag(etag string) string {
	return `"` + etag + `"`
}

// unquoteETag also accepts an ETag without quotes, as S3 does.
func unquoteETag(etag string) string {
	return strings.Trim(strings.TrimSpace(etag), `"`)
}

// readConditions holds the conditional headers of a get, or of the source of a copy.
type readConditions struct {
	ifMatch, ifNoneMatch, ifModifiedSince, ifUnmodifiedSince string
}

// parseReadConditions reads the headers whose canonical names are prefix followed by If-Match and so on.
func parseReadConditions(header http.Header, prefix string) readConditions {
	return readConditions{
		ifMatch:           joinHeader(header, prefix+"If-Match"),
		ifNoneMatch:       joinHeader(header, prefix+"If-None-Match"),
		ifModifiedSince:   joinHeader(header, prefix+"If-Modified-Since"),
		ifUnmodifiedSince: joinHeader(header, prefix+"If-Unmodified-Since"),
	}
}

// evaluate returns nil, a PreconditionFailed error or errNotModified. An ETag condition overrides the corresponding
// date condition, and a malformed date is ignored (RFC 9110, section 13).
func (c *readConditions) evaluate(object *client.ObjectInfo) error {
	if c.ifMatch != "" {
		if !containsETag(c.ifMatch, object.ETag) {
			return s3error.PreconditionFailed.Errorf("the object has the ETag %q, expected %s", object.ETag, c.ifMatch)
		}
	} else if date, ok := parseHTTPDate(c.ifUnmodifiedSince); ok && isModifiedSince(object, date) {
		return s3error.PreconditionFailed.Errorf("the object was modified after %s", c.ifUnmodifiedSince)
	}
	if c.ifNoneMatch != "" {
		if containsETag(strings.ReplaceAll(c.ifNoneMatch, `W/"`, `"`), object.ETag) {
			return errNotModified
		}
	} else if date, ok := parseHTTPDate(c.ifModifiedSince); ok && !isModifiedSince(object, date) {
		return errNotModified
	}
	return nil
}

// isModifiedSince holds for every date that a client can have from another version: one of the same second, or a newer
// one whose removal has made object current again.
func isModifiedSince(object *client.ObjectInfo, date time.Time) bool {
	modified := object.Modified.Truncate(time.Second)
	if modified.Equal(date) {
		return object.SharesSecond
	}
	return modified.After(date) || !object.Promoted.Before(date)
}

// dateLayouts holds those of HTTP, and the variants that clients write instead, such as a day of one digit.
var dateLayouts = []string{
	"Mon, 2 Jan 2006 15:04:05 GMT", "Mon, 2 Jan 2006 15:04:05 UTC", "Mon, 2 Jan 2006 15:04:05 -0700",
	time.RFC850, time.ANSIC, time.RFC3339,
}

func parseHTTPDate(text string) (time.Time, bool) {
	if text == "" {
		return time.Time{}, false
	}
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, true
		}
	}
	return time.Time{}, false
}

func containsETag(list, etag string) bool {
	for element := range strings.SplitSeq(list, ",") {
		if element = unquoteETag(element); element == etag || element == "*" {
			return true
		}
	}
	return false
}

// parseWriteCondition returns the condition that the state machine evaluates when the write commits (R2). A header
// that it cannot represent is an error, because dropping it would make the write unconditional.
func parseWriteCondition(header http.Header) (condition client.Condition, err error) {
	if _, ok := header["If-None-Match"]; ok {
		if value := joinHeader(header, "If-None-Match"); unquoteETag(value) != "*" {
			return condition, s3error.NotImplemented.Errorf("If-None-Match is %q, but a write supports only *", value)
		}
		condition.IfAbsent = true
	}
	if _, ok := header["If-Match"]; ok {
		condition.IfMatch, err = parseExpectedETag(joinHeader(header, "If-Match"))
	}
	return condition, err
}

func parseExpectedETag(value string) (string, error) {
	switch etag := unquoteETag(value); {
	case etag == "":
		return "", s3error.InvalidArgument.Errorf("the condition is %q, expected an ETag", value)
	case len(etag) > maxETagBytes:
		return "", s3error.InvalidArgument.Errorf("the condition has %d bytes, expected an ETag of at most %d",
			len(etag), maxETagBytes)
	case strings.Contains(etag, ","):
		return "", s3error.NotImplemented.Errorf("the condition lists the ETags %s, but a write supports only one", value)
	default:
		return etag, nil
	}
}
