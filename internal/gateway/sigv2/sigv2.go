// Package sigv2 verifies presigned URLs and forms with AWS Signature Version 2, which boto3 generates by default.
package sigv2

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// maxLifetime is the limit of Signature Version 4, plus the clock skew that it tolerates.
const maxLifetime = 7*24*time.Hour + 15*time.Minute

// signedParameters lists, in signing order, the query parameters that a signature covers.
var signedParameters = []string{
	"accelerate", "acl", "analytics", "cors", "delete", "inventory", "lifecycle", "location", "logging", "metrics",
	"notification", "object-lock", "partNumber", "policy", "replication", "requestPayment", "response-cache-control",
	"response-content-disposition", "response-content-encoding", "response-content-language", "response-content-type",
	"response-expires", "restore", "select", "select-type", "tagging", "torrent", "uploadId", "uploads", "versionId",
	"versioning", "versions", "website",
}

// CoversParameter reports whether a signature covers the query parameter name.
func CoversParameter(name string) bool {
	return slices.Contains(signedParameters, name)
}

// VerifyPresigned checks the expiry and signature of a presigned URL. resource is "/bucket/key", with the key encoded
// as in the URL. The signature covers every x-amz-* header; the caller first copies x-amz-* query
// parameters into the headers.
func VerifyPresigned(secret string, request *http.Request, query url.Values, resource string, now time.Time) error {
	expires := query.Get("Expires")
	expiryUnixSeconds, err := strconv.ParseInt(expires, 10, 64)
	if err != nil {
		return s3error.AccessDenied.Errorf("Expires is %q, expected seconds since the Unix epoch", expires)
	}
	if now.Unix() > expiryUnixSeconds {
		return s3error.AccessDenied.Errorf("Request has expired: it was valid until %s",
			time.Unix(expiryUnixSeconds, 0).UTC().Format(time.RFC3339))
	}
	if expiryUnixSeconds > now.Add(maxLifetime).Unix() {
		return s3error.AccessDenied.Errorf("Expires is %s, expected a time within the next 7 days", expires)
	}
	if err := cmp.Or(checkParameterBoundaries(query), checkQuotes(query)); err != nil {
		return err
	}
	lines := []string{
		request.Method, joinValues(request.Header, "Content-Md5"), joinValues(request.Header, "Content-Type"), expires,
	}
	lines = append(lines, formatAmzHeaders(request.Header)...)
	lines = append(lines, resource+formatSignedParameters(query))
	return verifySignature(secret, strings.Join(lines, "\n"), query.Get("Signature"))
}

// VerifyPolicy checks the signature of the base64-encoded policy of a form POST.
func VerifyPolicy(secret, encodedPolicy, signature string) error {
	return verifySignature(secret, encodedPolicy, signature)
}

// joinValues covers every line of a header, because all of them are stored. With only the first signed, a second
// Content-Type could make a browser render an uploaded image as HTML.
func joinValues(header http.Header, name string) string {
	return strings.Join(header.Values(name), ",")
}

func formatAmzHeaders(header http.Header) []string {
	var names []string
	for name := range header {
		if strings.HasPrefix(name, "X-Amz-") {
			names = append(names, strings.ToLower(name))
		}
	}
	slices.Sort(names)
	lines := make([]string, len(names))
	for index, name := range names {
		lines[index] = name + ":" + joinValues(header, name)
	}
	return lines
}

// checkParameterBoundaries refuses a value that is signed like several parameters, because values are signed without
// escaping. The holder of a URL could otherwise remove a parameter by appending it to the value before it.
func checkParameterBoundaries(query url.Values) error {
	for _, name := range signedParameters {
		for _, element := range strings.Split(query.Get(name), "&")[1:] {
			if innerName, _, _ := strings.Cut(element, "="); CoversParameter(innerName) {
				return s3error.AccessDenied.Errorf("the value of %s contains the parameter %s, which is ambiguous in "+
					"Signature Version 2", name, innerName)
			}
		}
	}
	return nil
}

// checkQuotes refuses a response-* value that ends inside a quoted string. Only such a string, typically a file name
// that a user chose, lets a valid header contain "&name=", at which the holder of a URL could split off a parameter.
func checkQuotes(query url.Values) error {
	var openName string
	for _, name := range signedParameters {
		if query.Has(name) && openName != "" {
			return s3error.AccessDenied.Errorf("the value of %s ends inside quotes before %s, which is ambiguous in "+
				"Signature Version 2", openName, name)
		}
		if !closedQuotesPattern.MatchString(query.Get(name)) {
			openName = name
		}
	}
	return nil
}

var closedQuotesPattern = regexp.MustCompile(`^(?:[^"]|"(?:[^"\\]|\\.)*")*$`)

func formatSignedParameters(query url.Values) string {
	var output strings.Builder
	separator := "?"
	for _, name := range signedParameters {
		for _, value := range query[name] {
			output.WriteString(separator + name)
			if value != "" {
				output.WriteString("=" + value)
			}
			separator = "&"
		}
	}
	return output.String()
}

func verifySignature(secret, message, signature string) error {
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write([]byte(message))
	if !hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(signature)) {
		return s3error.SignatureDoesNotMatch.Errorf(
			"the Signature Version 2 signature does not match: check the secret access key, and that the Content-Type header " +
				"is the one that was signed")
	}
	return nil
}
