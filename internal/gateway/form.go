package gateway

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	// maxFormFieldBytes bounds what is read before the form's signature can be verified.
	maxFormFieldBytes = 64 << 10
	// maxFormFieldCount bounds a form's fields together with the headers and parameters of its request.
	maxFormFieldCount = 256
	// mime/multipart returns the header of a part only when it is complete, and until then takes about 20 bytes of memory
	// for each byte. The header can exceed maxPartHeaderBytes by what has been read ahead.
	maxPartHeaderBytes = 4 << 10
	maxPartHeaderCount = 16
	fieldReadBytes     = 512
	// formBufferBytes saves system calls, because mime/multipart reads 4 KiB at a time.
	formBufferBytes = 32 << 10
)

// form is a multipart/form-data body that has been read up to the content of its file.
type form struct {
	// fields has one value for each name. Names are case-insensitive and most of them denote headers.
	fields http.Header
	file   *multipart.Part
	parts  *multipart.Reader
	source *formSource
	// delimiter is "--" and the boundary.
	delimiter string
	// checkDelivery runs at the end of the form.
	checkDelivery func() error
}

// formSource limits the bytes that mime/multipart reads outside the content of the file.
type formSource struct {
	body io.Reader
	// The first two are the bytes that remain for all fields, and for the part's header that is being read.
	fieldBytes, headerBytes, maxReadBytes int64
}

func (s *formSource) Read(destination []byte) (int, error) {
	limit := min(s.fieldBytes, s.headerBytes, s.maxReadBytes)
	if limit == 0 {
		return 0, errFormTooLarge
	}
	count, err := s.body.Read(destination[:min(int64(len(destination)), limit)])
	s.fieldBytes -= int64(count)
	s.headerBytes -= int64(count)
	return count, err
}

// formEnd follows a form's body, so that io.EOF from mime/multipart always means a last delimiter.
type formEnd struct{}

func (formEnd) Read([]byte) (int, error) {
	return 0, errEndOfForm
}

var errEndOfForm = s3error.IncompleteBody.Errorf("the form ends before its last delimiter")

var errFormTooLarge = s3error.MaxPostPreDataLengthExceeded.Errorf(
	"the form exceeds %d bytes of fields, %d fields and request headers, or %d bytes or %d lines in the header of a field",
	maxFormFieldBytes, maxFormFieldCount, maxPartHeaderBytes, maxPartHeaderCount)

var errAmbiguousFile = s3error.MalformedPOSTRequest.Errorf(
	"the file contains the form's boundary, or is followed by a second file or a malformed field")

func (r *request) openForm() (*form, error) {
	contentType := r.Header.Get("Content-Type")
	mediaType, parameters, err := mime.ParseMediaType(contentType)
	if err != nil || mediaType != "multipart/form-data" {
		return nil, s3error.MalformedPOSTRequest.Errorf("Content-Type is %q, expected multipart/form-data", contentType)
	}
	// mime/multipart examines only complete lines, and mistakes the end of its input for a last delimiter.
	body := io.MultiReader(&r.body, strings.NewReader("\r\n"), formEnd{})
	source := &formSource{body: body, fieldBytes: maxFormFieldBytes, maxReadBytes: fieldReadBytes}
	boundary := parameters["boundary"]
	parsed := &form{
		fields: http.Header{}, parts: multipart.NewReader(source, boundary), source: source, delimiter: "--" + boundary,
	}
	err = parsed.readFields(maxFormFieldCount - len(r.Header) - len(r.query))
	if errors.Is(err, io.EOF) {
		return nil, s3error.InvalidArgument.Errorf("the form has no field named file")
	} else if err != nil {
		return nil, parsed.translateError(err)
	}
	source.body = bufio.NewReaderSize(source.body, formBufferBytes)
	source.fieldBytes, source.maxReadBytes = math.MaxInt64, math.MaxInt64
	return parsed, nil
}

func (f *form) translateError(err error) error {
	switch _, isS3Error := errors.AsType[*s3error.Error](err); {
	case isS3Error:
		return err
	case f.source.fieldBytes == 0 || f.source.headerBytes == 0:
		return errFormTooLarge
	default:
		return s3error.MalformedPOSTRequest.Errorf("the form is malformed: %v", err)
	}
}

func (f *form) openNextPart() (*multipart.Part, error) {
	f.source.headerBytes = maxPartHeaderBytes
	part, err := f.parts.NextPart()
	if err != nil {
		return nil, err
	}
	if f.source.headerBytes = math.MaxInt64; len(part.Header) > maxPartHeaderCount {
		return nil, errFormTooLarge
	}
	return part, nil
}

// readFields reads up to the content of the file.
func (f *form) readFields(maxFieldCount int) error {
	for len(f.fields) <= maxFieldCount {
		part, err := f.openNextPart()
		if err != nil {
			return err
		}
		name := part.FormName()
		if strings.EqualFold(name, "file") {
			f.file = part
			return nil
		}
		if !httpguts.ValidHeaderFieldName(name) || f.fields.Values(name) != nil {
			return s3error.InvalidArgument.Errorf("the form field name %q is repeated or not an HTTP token", name)
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return err
		}
		f.fields.Set(name, string(value))
	}
	return errFormTooLarge
}

// Read returns the content of the file, and io.EOF only if the rest of the form is acceptable.
func (f *form) Read(destination []byte) (int, error) {
	count, err := f.file.Read(destination)
	if errors.Is(err, io.EOF) {
		err = f.skipTrailingFields()
	}
	return count, err
}

// skipTrailingFields returns io.EOF at the end of the form. As in S3, the fields after the file have no effect, so it
// refuses one that would restrict the write.
func (f *form) skipTrailingFields() error {
	f.source.maxReadBytes = fieldReadBytes
	for range maxFormFieldCount {
		part, err := f.openNextPart()
		if err != nil {
			return f.skipEpilogue(err)
		}
		value, err := io.ReadAll(io.LimitReader(part, maxPartHeaderBytes))
		if err == nil {
			_, err = io.Copy(io.Discard, part)
		}
		if err != nil {
			return f.translateError(err)
		}
		if name := part.FormName(); isWriteRestriction(http.CanonicalHeaderKey(name), string(value)) {
			return s3error.InvalidArgument.Errorf("the form field %q must precede the file", name)
		} else if name == "" || (strings.EqualFold(name, "file") || part.FileName() != "") && len(value) > 0 {
			return errAmbiguousFile
		}
	}
	return errFormTooLarge
}

// skipEpilogue follows the first error of openNextPart after the file. It returns io.EOF if that error is the last
// delimiter, and the rest of the body has no other. mime/multipart returns io.EOF for a last delimiter, and fails once
// for any other line, such as a last delimiter with another line ending than the others.
func (f *form) skipEpilogue(err error) error {
	for index := range maxFormFieldCount {
		if _, isMalformedHeader := errors.AsType[textproto.ProtocolError](err); err == nil || isMalformedHeader {
			return errAmbiguousFile
		}
		if index > 0 && errors.Is(errors.Unwrap(err), errEndOfForm) { // It is wrapped only outside a part's header.
			return cmp.Or(f.checkDelivery(), io.EOF)
		}
		line := strings.TrimRight(parseRejectedLine(err), " \t\r\n")
		if errors.Is(err, io.EOF) {
			line = f.delimiter + "--"
		}
		if err = f.translateError(err); !errors.Is(err, s3error.MalformedPOSTRequest) {
			return err
		} else if index == 0 && line != f.delimiter+"--" || index > 0 && strings.HasPrefix(line, f.delimiter) {
			return errAmbiguousFile
		}
		_, err = f.openNextPart()
	}
	return errAmbiguousFile
}

// parseRejectedLine returns the line that mime/multipart has rejected with err, or "". Only the message has that line.
func parseRejectedLine(err error) string {
	_, quoted, _ := strings.Cut(err.Error(), `"`)
	line, _ := strconv.Unquote(`"` + quoted)
	return line
}

// expandFileName replaces ${filename} in every field by the name of the file.
func (f *form) expandFileName() error {
	const variable = "${filename}"
	// Some browsers send a directory, with backslashes.
	name := f.file.FileName()
	name = name[strings.LastIndexByte(name, '\\')+1:]
	totalBytes := 0
	for _, values := range f.fields {
		totalBytes += len(values[0]) + strings.Count(values[0], variable)*(len(name)-len(variable))
		if totalBytes > maxFormFieldBytes {
			return s3error.MaxPostPreDataLengthExceeded.Errorf(
				"the form fields exceed %d bytes after the expansion of %s", maxFormFieldBytes, variable)
		}
		values[0] = strings.ReplaceAll(values[0], variable, name)
	}
	return nil
}
