package session

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

func formatPolicy(members string) string {
	return `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", ` + members + `}]}`
}

func TestPolicyThatIsNotUnderstoodIsRefused(t *testing.T) {
	const get, list = `"Action": "s3:GetObject", `, `"Action": "s3:ListBucket", "Resource": "*", "Condition": `
	for document, expected := range map[string]string{
		"":                  "not JSON",
		"null":              "expected a JSON object",
		`{"Statement": []}`: "missing or empty",
		`{"Statement": {"Effect": "Deny", "Action": "s3:*", "Resource": "*"}}`:                   `"Effect" is "Deny"`,
		`{"Statement": {"Action": "s3:*", "Resource": "*"}}`:                                     `"Effect" is missing`,
		formatPolicy(get + `"NotResource": "*"`):                                                 "unknown member",
		formatPolicy(get + `"Resource": "*", "Principal": "*"`):                                  "unknown member",
		formatPolicy(get + `"Resource": "*", "condition": {}`):                                   "unknown member",
		formatPolicy(get + `"Resource": "arn:aws:s3:::a/b", "Resource": "*"`):                    "twice",
		formatPolicy(get + `"Resource": null`):                                                   `"Resource" has`,
		formatPolicy(get + `"Resource": "photos/*"`):                                             `"Resource" has`,
		formatPolicy(get + `"Resource": "arn:aws:s3:::photos/*.jpg"`):                            `"Resource" has`,
		formatPolicy(get + `"Resource": "arn:aws:s3:::photos/a?/*"`):                             `"Resource" has`,
		formatPolicy(get + `"Resource": "arn:aws:s3:::photos/${aws:userid}*"`):                   `"Resource" has`,
		formatPolicy(`"Action": "s3:PutBucketPolicy", "Resource": "*"`):                          `"Action" has`,
		formatPolicy(`"Action": "s3:*Object", "Resource": "*"`):                                  `"Action" has`,
		formatPolicy(`"Action": null, "Resource": "*"`):                                          `"Action" has`,
		formatPolicy(list + `{}`):                                                                "0 operators",
		formatPolicy(list + `null`):                                                              "expected a JSON object",
		formatPolicy(list + `{"StringLike": {}}`):                                                "missing or empty",
		formatPolicy(list + `{"StringLike": {"s3:prefix": null}}`):                               "has null",
		formatPolicy(list + `{"StringLike": {"s3:delimiter": "/"}}`):                             "unknown member",
		formatPolicy(list + `{"StringEquals": {"s3:prefix": "a/*"}}`):                            "no wildcard",
		formatPolicy(list + `{"IpAddress": {"aws:SourceIp": "10.0.0.0/8"}}`):                     "unknown member",
		formatPolicy(get + `"Resource": "*", "Condition": {"StringLike": {"s3:prefix": "a/*"}}`): "no listing",
		formatPolicy(get + `"Resource": "*"` + strings.Repeat(" ", maxPolicyLength)):             "the limit is 2048",
	} {
		scope, err := ParsePolicy(document)
		require.ErrorContains(t, err, expected, document)
		require.Nil(t, scope)
	}
}

func TestScopeAllowsOnlyItsActionsAndKeys(t *testing.T) {
	scope, err := ParsePolicy("\ufeff" + `{"Statement": [
		{"Effect": "Allow", "Action": ["S3:GETOBJECT", "s3:Put*"],
			"Resource": ["arn:aws:s3:::photos/4/*", "arn:aws:s3:::logos/a"]},
		{"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::photos",
			"Condition": {"StringLike": {"s3:prefix": ["4/*", "5/"]}}}]}` + "\r\n")
	require.NoError(t, err)
	for _, request := range []struct {
		action      Actions
		bucket, key string
		expected    bool
	}{
		{GetObject, "photos", "4/a", true}, {PutObjectTagging, "photos", "4/", true}, {GetObject, "logos", "a", true},
		{GetObject, "photos", "42/a", false}, {GetObject, "photos2", "4/a", false}, {GetObject, "logos", "ab", false},
		{GetObjectVersion, "photos", "4/a", false}, {DeleteObject, "photos", "4/a", false}, {0, "photos", "4/a", false},
		{ListBucket, "photos", "4/a", true}, {ListBucket, "photos", "5/", true}, {ListBucket, "photos", "5/a", false},
		{ListBucket, "photos", "4", false}, {ListBucket, "photos", "", false}, {ListBucket, "logos", "4/", false},
		{ListBucketVersions, "photos", "4/", false},
	} {
		require.Equal(t, request.expected, scope.Allows(request.action, request.bucket, request.key), "%+v", request)
	}
	require.True(t, scope.AllowsInBucket(PutObject, "logos"))
	require.False(t, scope.AllowsInBucket(PutObject, "logo"))
	require.False(t, scope.AllowsInBucket(DeleteObject, "photos"))
}

func TestTokenIsValidOnlyWithItsKeyAndUntilItsExpiry(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	token := NewToken("ZKPARENT", Scope{{Actions: GetObject, Resources: []pattern{"photos/é*"}}}, now.Add(MaxDuration))
	text, err := token.Encode()
	require.NoError(t, err)
	for _, offset := range []time.Duration{-15 * time.Minute, MaxDuration - time.Second} {
		parsed, err := ParseToken(text, token.AccessKeyID, now.Add(offset))
		require.NoError(t, err)
		require.Equal(t, token, parsed)
	}
	for _, offset := range []time.Duration{-16 * time.Minute, MaxDuration} {
		_, err = ParseToken(text, token.AccessKeyID, now.Add(offset))
		require.ErrorIs(t, err, s3error.ExpiredToken)
	}
	_, err = ParseToken(text, token.ParentID, now)
	require.ErrorIs(t, err, s3error.InvalidToken)
	_, err = ParseToken(text[1:], token.AccessKeyID, now)
	require.ErrorIs(t, err, s3error.InvalidToken)
}

func TestLongestPolicyFitsAToken(t *testing.T) {
	const members = `"Action": "s3:*", "Resource": "arn:aws:s3:::%s"`
	length := maxPolicyLength - len(formatPolicy(members)) + len("%s")
	scope, err := ParsePolicy(formatPolicy(fmt.Sprintf(members, strings.Repeat("\U0001F600", length))))
	require.NoError(t, err)
	_, err = NewToken("ZKPARENT", scope, time.Now()).Encode()
	require.NoError(t, err)
}

// Gateways of different releases must derive the same secret. The value is from Python's hmac module.
func TestSecretDerivationIsFrozen(t *testing.T) {
	actual, err := DeriveSecret("parent secret", "token")
	require.NoError(t, err)
	require.Equal(t, "YhUYmxKCodUD5TrEKSicFdCFXGI758wyq-cmYYJL", actual)
}
