package retained

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListAsEditorsSaveItEqualsCleanList(t *testing.T) {
	entries, err := ReadList(
		strings.NewReader("\ufeff" + `{"bucket":"photos","key":"a","etag":"\"AB-2\""}` + "\r\n\r\n"))
	require.NoError(t, err)
	require.Equal(t, []Entry{{Bucket: "photos", Key: "a", ETag: "ab-2"}}, entries)
}

func TestInvalidListIsRefusedWithItsLine(t *testing.T) {
	for line, expected := range map[string]string{
		`photos/cat.jpg`:                                   "line 2: invalid character",
		`{"bucket":"photos","key":"a"}`:                    `line 2: "photos/a" has no etag`,
		`{"bucket":"photos","key":"a","state":"unproven"}`: `line 2: "photos/a" is unproven`,
		`{"bucket":"photos","etag":"ab"}`:                  "line 2: key has 0 bytes",
		strings.Repeat(" ", maxLineBytes):                  "line 2: bufio.Scanner: token too long",
	} {
		_, err := ReadList(strings.NewReader("\n" + line))
		require.ErrorContains(t, err, expected)
	}
}
