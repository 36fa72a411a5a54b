package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateBucketName(t *testing.T) {
	for _, name := range []string{"abc", "my-photos.2024", "1.2.3", strings.Repeat("a", 63)} {
		require.NoError(t, ValidateBucketName(name))
	}
	for _, name := range []string{"", "ab", "Photos", "-ab", "ab.", "a..b", "a_b", "a/b", "a\x00b", "192.168.0.1",
		strings.Repeat("a", 64)} {
		require.Equal(t, Code_INVALID_ARGUMENT, GetCode(ValidateBucketName(name)), name)
	}
}

func TestValidateKey(t *testing.T) {
	for _, key := range []string{"a", "../a", "a\x00b", "é", strings.Repeat("a", MaxKeyBytes)} {
		require.NoError(t, ValidateKey(key))
	}
	for _, key := range []string{"", "\xff", strings.Repeat("a", MaxKeyBytes+1)} {
		require.Equal(t, Code_INVALID_ARGUMENT, GetCode(ValidateKey(key)), key)
	}
}

func TestValidateHeaders(t *testing.T) {
	largest := &Header{Name: "a", Value: strings.Repeat("v", MaxHeaderBytes-1)}
	for _, headers := range [][]*Header{nil, {largest},
		{{Name: "x-amz-meta-title", Value: "café\tbar"}, {Name: "expires"}}} {
		require.NoError(t, ValidateHeaders(headers))
	}
	for _, headers := range [][]*Header{
		{nil}, {largest, {Name: "b"}}, {{Name: "Content-Type"}}, {{Name: "a b"}}, {{Name: "a", Value: "b\r\nc: d"}},
		{{Name: "a", Value: "\xff"}},
	} {
		require.Equal(t, Code_INVALID_ARGUMENT, GetCode(ValidateHeaders(headers)))
	}
}

func TestTagsHaveTheirOwnLimitFromClusterVersion2(t *testing.T) {
	tags := &Header{Name: TagsHeader, Value: "a=b"}
	headers := []*Header{{Name: "a", Value: strings.Repeat("v", MaxHeaderBytes-1)}, tags}
	require.ErrorContains(t, ValidateHeadersAtVersion(headers, ClusterVersion1), "headers exceed the limit of 8192 bytes")
	tags.Value = strings.Repeat("t", MaxTagBytes-len(TagsHeader))
	require.NoError(t, ValidateHeadersAtVersion(headers, ClusterVersion2))
	tags.Value += "t"
	require.ErrorContains(t, ValidateHeadersAtVersion(headers, ClusterVersion2), "tags exceed")
}
