package sigv4

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
)

// ParseQuery decodes a raw query string. Unlike url.ParseQuery, it treats ';' as data, as S3 does.
func ParseQuery(rawQuery string) (url.Values, error) {
	if rawQuery == "" {
		return nil, nil
	}
	return url.ParseQuery(strings.ReplaceAll(rawQuery, ";", "%3B"))
}

// EncodePath percent-encodes every byte of path except '/' and the unreserved characters of RFC 3986.
func EncodePath(path string) string {
	return string(appendEncoded(make([]byte, 0, len(path)), path, true))
}

func appendEncoded(output []byte, text string, keepsSlash bool) []byte {
	const hexDigits = "0123456789ABCDEF"
	for _, c := range []byte(text) {
		switch {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9',
			c == '-', c == '_', c == '.', c == '~', c == '/' && keepsSlash:
			output = append(output, c)
		default:
			output = append(output, '%', hexDigits[c>>4], hexDigits[c&0xf])
		}
	}
	return output
}

// canonicalRequest selects the parts of an HTTP request that a signature covers.
type canonicalRequest struct {
	request       *http.Request
	query         url.Values
	signedHeaders string
	payloadHash   string
	// usesRawPath selects the path as the client encoded it instead of its canonical encoding.
	usesRawPath bool
	spaces      spaceRule
}

// spaceRule selects the characters of a header value that count as spaces, on which the AWS SDKs differ.
type spaceRule int

const (
	spacesAndTabs spaceRule = iota
	// spacesOnly is the rule of the SDK for Go, which also trims Unicode white space from both ends.
	spacesOnly
	// unicodeSpaces is the rule of botocore.
	unicodeSpaces
	spaceRuleCount
)

func (s spaceRule) isSpace(r rune) bool {
	return r == ' ' || r == '\t' && s != spacesOnly || s == unicodeSpaces && unicode.IsSpace(r)
}

func (c *canonicalRequest) appendTo(output []byte) []byte {
	output = appendLines(output, c.request.Method)
	if c.usesRawPath {
		output = append(output, c.request.URL.EscapedPath()...)
	} else {
		output = appendEncoded(output, cmp.Or(c.request.URL.Path, "/"), true)
	}
	output = append(appendCanonicalQuery(append(output, '\n'), c.query), '\n')
	for name := range strings.SplitSeq(c.signedHeaders, ";") {
		output = append(appendHeaderValues(appendStrings(output, name, ":"), c.request, name, c.spaces), '\n')
	}
	return appendStrings(output, "\n", c.signedHeaders, "\n", c.payloadHash)
}

func appendCanonicalQuery(output []byte, query url.Values) []byte {
	type parameter struct{ name, value string }
	parameters := make([]parameter, 0, len(query))
	for name, values := range query {
		if name == signatureParameter {
			continue
		}
		encodedName := string(appendEncoded(output[len(output):], name, false))
		for _, value := range values {
			parameters = append(parameters, parameter{encodedName, string(appendEncoded(output[len(output):], value, false))})
		}
	}
	slices.SortFunc(parameters, func(a, b parameter) int {
		return cmp.Or(strings.Compare(a.name, b.name), strings.Compare(a.value, b.value))
	})
	separator := ""
	for _, parameter := range parameters {
		output = appendStrings(output, separator, parameter.name, "=", parameter.value)
		separator = "&"
	}
	return output
}

// appendHeaderValues appends the comma-separated values of a header, with each run of spaces reduced to one.
func appendHeaderValues(output []byte, request *http.Request, lowerCaseName string, spaces spaceRule) []byte {
	var values []string
	// net/http moves the first two headers out of the map. The next two avoid an allocation in Header.Values.
	switch lowerCaseName {
	case "host":
		return append(output, cmp.Or(request.Host, request.URL.Host)...)
	case "transfer-encoding":
		values = request.TransferEncoding
	case "x-amz-date":
		values = request.Header[dateHeader]
	case "x-amz-content-sha256":
		values = request.Header[payloadHashHeader]
	default:
		values = request.Header.Values(lowerCaseName)
	}
	for index, value := range values {
		if index > 0 {
			output = append(output, ',')
		}
		if spaces == spacesOnly {
			value = strings.TrimSpace(value)
		}
		separator := ""
		for field := range strings.FieldsFuncSeq(value, spaces.isSpace) {
			output = appendStrings(output, separator, field)
			separator = " "
		}
	}
	return output
}
