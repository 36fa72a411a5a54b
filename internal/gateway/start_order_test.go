package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindClaimedAccessKey(t *testing.T) {
	for input, expected := range map[string]string{
		"GET /b/k HTTP/1.1\r\nAuthorization: AWS4-HMAC-SHA256 Credential=KEY1/20270110/us-east-1": "KEY1",
		"GET /b/k?X-Amz-Credential=KEY2%2F20270110 HTTP/1.1\r\n":                                  "KEY2",
		"GET /b/k?Expires=1&AWSAccessKeyId=KEY3 HTTP/1.1\r\n":                                     "KEY3",
		"GET /b/k HTTP/1.1\r\nAuthorization: AWS KEY4:signature\r\n":                              "KEY4",
		"GET /b/k HTTP/1.1\r\nHost: localhost\r\n\r\n":                                            "",
		"GET /b/k?X-Amz-Credential=TRUNC":                                                         "",
		"":                                                                                        "",
	} {
		require.Equal(t, expected, string(findClaimedAccessKey([]byte(input))), "input %q", input)
	}
}
