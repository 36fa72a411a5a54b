package http1

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNoRequestFollowsOneWhoseEndIsAmbiguous(t *testing.T) {
	const (
		start, chunks = "PUT /echo HTTP/1.1\r\nHost: h\r\n", "3\r\nabc\r\n0\r\n\r\n"
		next          = "GET /header?value=next HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n"
		echo          = `200 "" "abc" <nil>`
	)
	padding := "Padding: " + strings.Repeat("a", 6000) + "\r\n"
	for _, test := range []struct {
		input    string
		expected []string
	}{
		{start + "Transfer-Encoding: chunked\r\n\r\n" + chunks, []string{echo, `200 "next" "" <nil>`}},
		{start + "Transfer-Encoding: chunked\r\nContent-Length: 99\r\n\r\n" + chunks, []string{echo}},
		{start + "content-length: 99\r\n" + padding + "TRANSFER-ENCODING: chunked\r\n\r\n" + chunks, []string{echo}},
		{start + "A: 1\nContent-Length: 3\r\n\r\nabc", []string{echo}},
		{start + "Content-Length: 3\r\nA: 1\r\n Transfer-Encoding: chunked\r\n\r\nabc", []string{echo}},
		{"PUT /echo HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks, []string{`400 "" "" <nil>`}},
	} {
		synctest.Test(t, func(t *testing.T) {
			actual := sendInput(t.Context(), t, serveWithPackage, test.input+next)
			require.Equal(t, test.expected, actual, "%.200q", test.input)
		})
	}
}
