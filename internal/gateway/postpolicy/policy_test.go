package postpolicy

import (
	"encoding/base64"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const photoConditions = `{"bucket": "photos"}, ["starts-with", "$key", "user/"],
	["Starts-With", "$content-type", "image/"],
	["eq", "$x-amz-meta-album", "1"], ["content-length-range", 1, "10485760"], ["content-length-range", 0, 20000000]`

var expiration = time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)

func parseConditions(conditions string) (*Policy, error) {
	return Parse(base64.StdEncoding.EncodeToString([]byte(`{"expiration": "2026-01-02T03:04:05.000Z", "conditions": [` +
		conditions + `]}`)))
}

func newFields() http.Header {
	return http.Header{
		"Bucket": {"photos"}, "Key": {"user/a"}, "Content-Type": {"image/png"}, "X-Amz-Meta-Album": {"1"},
		"Policy": {"a"}, "X-Amz-Signature": {"a"}, "X-Ignore-Note": {"a"},
	}
}

func TestCheckFieldsEnforcesEveryCondition(t *testing.T) {
	policy, err := parseConditions(photoConditions)
	require.NoError(t, err)
	require.Equal(t, []int64{1, 10 << 20}, []int64{policy.MinBytes, policy.MaxBytes})
	require.NoError(t, policy.CheckFields(newFields(), expiration))
	require.ErrorIs(t, policy.CheckFields(newFields(), expiration.Add(time.Second)), s3error.AccessDenied)
	for name, value := range map[string]string{
		"Bucket": "videos", "Key": "other/user/a", "Content-Type": "image/png, text/html", "X-Amz-Meta-Album": "12",
		"Cache-Control": "no-cache",
	} {
		fields := newFields()
		fields.Set(name, value)
		require.ErrorIs(t, policy.CheckFields(fields, expiration), s3error.AccessDenied, name)
	}
	fields := newFields()
	fields.Del("X-Amz-Meta-Album")
	require.ErrorIs(t, policy.CheckFields(fields, expiration), s3error.AccessDenied)
}

func TestParseRejectsMalformedPolicies(t *testing.T) {
	for _, conditions := range []string{
		`{`, `{}`, `[]`, `null`, `"key"`, `{"key": null}`, `["eq", "key", "a"]`, `["eq", "$key"]`,
		`["ends-with", "$key", "a"]`,
		`["content-length-range", -1, 5]`, `["content-length-range", 0, 1.5]`,
	} {
		_, err := parseConditions(conditions)
		require.ErrorIs(t, err, s3error.InvalidPolicyDocument, conditions)
	}
	for _, encoded := range []string{"!", base64.StdEncoding.EncodeToString([]byte(`{"conditions": []}`))} {
		_, err := Parse(encoded)
		require.ErrorIs(t, err, s3error.InvalidPolicyDocument, encoded)
	}
}

func FuzzPolicyRejectsUnlistedField(f *testing.F) {
	f.Add(photoConditions)
	f.Fuzz(func(t *testing.T, conditions string) {
		policy, err := parseConditions(conditions)
		if err != nil {
			require.ErrorIs(t, err, s3error.InvalidPolicyDocument)
			return
		}
		fields := newFields()
		fields.Set("Unlisted"+conditions, "a")
		require.ErrorIs(t, policy.CheckFields(fields, expiration), s3error.AccessDenied)
	})
}

func TestTrailingCommaIsIgnoredOutsideStrings(t *testing.T) {
	policy, err := parseConditions(`["eq", "$key", "a\",]",], {"bucket": "b, }", },`)
	require.NoError(t, err)
	require.NoError(t, policy.CheckFields(http.Header{"Key": {`a",]`}, "Bucket": {"b, }"}}, expiration))
}
