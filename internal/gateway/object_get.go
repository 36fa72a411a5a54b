package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway/http1"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

var getObjectParameters = func() []string {
	parameters := []string{"partNumber", "versionId"}
	for _, header := range contentHeaders {
		parameters = append(parameters, header.parameter)
	}
	return parameters
}()

var errIfRangeFailed = errors.New("If-Range does not match the object")

// objectSelection is what a GetObject or HeadObject request asks for.
type objectSelection struct {
	conditions    readConditions
	hasRange      bool
	byteRange     byteRange
	ifRange       string
	partNumber    int
	omitsContent  bool
	includesParts bool
}

func (r *request) parseObjectSelection() (selection objectSelection, err error) {
	selection.omitsContent = r.Method == http.MethodHead
	selection.conditions = parseReadConditions(r.Header, "")
	selection.byteRange, selection.hasRange = parseByteRange(joinHeader(r.Header, "Range"))
	if selection.hasRange {
		selection.ifRange = r.Header.Get("If-Range")
	}
	if r.query.Has("partNumber") {
		if selection.hasRange {
			return selection, s3error.InvalidRequest.Errorf("the request has both Range %q and partNumber %q",
				joinHeader(r.Header, "Range"), r.query.Get("partNumber"))
		}
		selection.partNumber, err = r.parsePartNumber()
	}
	return selection, err
}

// checkObject runs on the version that will be read, so the conditions and the content cannot disagree.
func (s objectSelection) checkObject(object client.ObjectInfo) error {
	err := s.conditions.evaluate(&object)
	switch partCount := max(object.PartCount, 1); {
	case err != nil:
	case s.ifRange != "" && unquoteETag(s.ifRange) != object.ETag:
		// A date never matches: two versions can share a second, and the client would join their bytes.
		err = errIfRangeFailed
	case s.hasRange && !s.byteRange.isSatisfiable(object.Size):
		err = s3error.InvalidRange.Errorf("the range selects none of the object's %d bytes", object.Size)
	case s.partNumber > partCount:
		err = s3error.InvalidPartNumber.Errorf("partNumber is %d, but the object has %d parts", s.partNumber, partCount)
	default:
		return nil
	}
	return &selectionError{error: err, object: object}
}

// selectionError carries the version that checkObject rejected.
type selectionError struct {
	error
	object client.ObjectInfo
}

func (e *selectionError) Unwrap() error {
	return e.error
}

// getObject serves GetObject and HeadObject.
func (h *handler) getObject(r *request) error {
	selection, err := r.parseObjectSelection()
	if err != nil {
		return err
	}
	if err := r.validateHeaderOverrides(); err != nil {
		return err
	}
	object, err := h.openObject(r, selection)
	if errors.Is(err, errIfRangeFailed) {
		selection = objectSelection{conditions: selection.conditions, omitsContent: selection.omitsContent}
		object, err = h.openObject(r, selection)
	}
	if errors.Is(err, client.ErrNotPublic) {
		return h.explainDenial(r)
	} else if err != nil {
		return r.handleOpenError(err)
	}
	defer object.Close()

	isPartial := (selection.hasRange || selection.partNumber != 0) && object.Length > 0
	if object.IsEncrypted {
		r.setHeader(encryptionHeader, encryptionAlgorithm)
	}
	r.sendObjectHeaders(object, isPartial, selection.partNumber != 0)
	if selection.omitsContent {
		return nil
	}
	return h.sendContent(r, object)
}

func (h *handler) openObject(r *request, selection objectSelection) (*client.Object, error) {
	options := client.GetOptions{
		Offset: selection.byteRange.offset, Length: selection.byteRange.length, PartNumber: selection.partNumber,
		OmitContent: selection.omitsContent, IncludeParts: selection.includesParts, Reuse: r.object,
		PublicOnly: r.isPublicOnly, VersionID: r.versionID,
	}
	if selection != (objectSelection{}) {
		options.Check = selection.checkObject
	}
	return h.client.Get(r.ctx, r.bucket, r.key, &options)
}

// handleOpenError responds to errNotModified, and returns any other error.
func (r *request) handleOpenError(err error) error {
	rejected, ok := errors.AsType[*selectionError](err)
	switch {
	case ok && errors.Is(err, errNotModified):
		r.setValidatorHeaders(&rejected.object)
		for _, header := range contentHeaders {
			if header.controlsCaching {
				r.setContentHeader(header, rejected.object.Headers)
			}
		}
		r.sendStatus(http.StatusNotModified)
		return nil
	case ok && errors.Is(err, s3error.InvalidRange):
		r.setHeader("Content-Range", fmt.Sprintf("bytes */%d", rejected.object.Size))
	}
	return err
}

func (r *request) setValidatorHeaders(object *client.ObjectInfo) {
	r.setHeader("ETag", quoteETag(object.ETag))
	r.setVersionHeader(object.VersionID)
	r.setLastModifiedHeader(object)
}

func (r *request) setLastModifiedHeader(object *client.ObjectInfo) {
	r.setHeader("Last-Modified", formatLastModified(object.Modified))
}

// formatLastModified ignores the gateway's own clock, because a majority of the coordinators' has dated the object.
func formatLastModified(modified time.Time) string {
	return string(http1.AppendDate(make([]byte, 0, len(http.TimeFormat)), modified))
}

func (r *request) sendObjectHeaders(object *client.Object, isPartial, selectsPart bool) {
	r.setValidatorHeaders(&object.ObjectInfo)
	r.setObjectHeaders(object.Headers)
	r.setTagCountHeader(&object.ObjectInfo)
	r.setLockHeaders(&object.Lock)
	r.setStorageClassHeader(&object.ObjectInfo)
	r.setHeader("Accept-Ranges", "bytes")
	r.setHeader("Content-Length", strconv.FormatInt(object.Length, 10))
	if selectsPart && object.PartCount > 0 {
		r.setHeader("X-Amz-Mp-Parts-Count", strconv.Itoa(object.PartCount))
	}
	// The SDKs compare a checksum with the content that they receive, even with an empty part.
	if strings.EqualFold(joinHeader(r.Header, "X-Amz-Checksum-Mode"), "ENABLED") {
		if selectsPart && object.PartCount > 0 {
			r.setChecksumHeaders(object.PartChecksum, 0)
		} else if selectsPart || !isPartial {
			r.setChecksumHeaders(object.Checksum, object.PartCount)
		}
	}
	if isPartial {
		r.setHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", object.Offset, object.Offset+object.Length-1, object.Size))
		r.sendStatus(http.StatusPartialContent)
		return
	}
	r.sendStatus(http.StatusOK)
}

// sendContent sends the response headers and the first piece of content in one system call.
func (h *handler) sendContent(r *request, object *client.Object) (err error) {
	if r.isAuthenticated && !r.isPublicOnly && object.Length > protocol.BlockBytes {
		http1.SetContentCheck(r.writer, func() error { return h.accessKeys.rejectRevokedKey(r.accessKey) })
	}
	r.sentBytes, err = object.WriteTo(r.writer)
	return errors.Join(err, http.NewResponseController(r.writer).Flush())
}
