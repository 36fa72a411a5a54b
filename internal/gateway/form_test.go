package gateway

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func readFormFile(body io.Reader) (string, error) {
	formRequest := &request{
		Request: &http.Request{Header: http.Header{"Content-Type": {"multipart/form-data; boundary=BB"}}},
		body:    bodyReader{source: body},
	}
	upload, err := formRequest.openForm()
	if err != nil {
		return "", err
	}
	upload.checkDelivery = func() error { return nil }
	content, err := io.ReadAll(upload)
	return string(content), err
}

// The test appends every sequence of up to 5 tokens to a file's first delimiter, and compares with a grammar.
func TestFormIsAcceptedOnlyIfItIsWellFormed(t *testing.T) {
	const (
		header = "Content-Disposition: form-data; name=submit\r\n\r\n"
		prefix = "--BB\r\nContent-Disposition: form-data; name=file\r\n\r\nstart\r\n--BB"
	)
	tokens := []string{"--", " ", "text", "\r\n", "\n", "\r\n--BB", "\r\n" + header}
	delimiter := regexp.MustCompile(`\r\n--BB`)
	field := regexp.MustCompile(`(?s)^ *\r\n` + header)
	lastDelimiter := regexp.MustCompile(`(?s)^-- *(\r?\n.*)?$`)
	var checkEndings func(ending string, tokenCount int)
	checkEndings = func(ending string, tokenCount int) {
		// The CRLF of an empty line after a header can also begin a delimiter.
		segments := delimiter.Split(strings.ReplaceAll(ending, header+"--BB", header+"\r\n--BB"), -1)
		isWellFormed := lastDelimiter.MatchString(segments[len(segments)-1])
		for _, segment := range segments[:len(segments)-1] {
			isWellFormed = isWellFormed && field.MatchString(segment)
		}
		// A boundary that other text follows is content, which this grammar omits.
		if !strings.Contains(prefix+ending, "--BBtext") {
			for _, wrapReader := range []func(io.Reader) io.Reader{iotest.DataErrReader, iotest.OneByteReader} {
				content, err := readFormFile(wrapReader(strings.NewReader(prefix + ending)))
				require.Equal(t, isWellFormed, err == nil, "ending %q: %v", ending, err)
				require.Equal(t, "start", content)
			}
		}
		for _, token := range tokens {
			if tokenCount > 0 {
				checkEndings(ending+token, tokenCount-1)
			}
		}
	}
	checkEndings("", 5)
}
