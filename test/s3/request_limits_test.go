package s3_test

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/gateway"
)

// Each request is incomplete, so only a refusal ends the wait for its response.
func (s *s3Suite) TestUnsignedRequestWithManyShortFieldsIsRefusedAtOnce() {
	repeatFormat := func(format string, count int) string {
		var text strings.Builder
		for index := range count {
			fmt.Fprintf(&text, format, index)
		}
		return text.String()
	}
	const formHeader = " HTTP/1.1\r\nHost: h\r\nContent-Type: multipart/form-data; boundary=b\r\n" +
		"Content-Length: 999999\r\n"
	const field = "--b\r\nContent-Disposition: form-data; name=f%d\r\n\r\n\r\n"
	for request, expectedStatus := range map[string]int{
		formHeader + repeatFormat("%x:\r\n", 3000):                 431,
		formHeader + repeatFormat("%x:\r\n", 500) + "\r\n":         400,
		"?" + repeatFormat("x-%x&", 3000) + formHeader + "\r\n":    400,
		formHeader + "\r\n--b\r\n" + repeatFormat("%x:\r\n", 3000): 400,
		formHeader + "\r\n" + repeatFormat(field, 1000):            400,
	} {
		conn, err := net.Dial("tcp", s.plain.address)
		s.NoError(err)
		defer conn.Close()
		s.NoError(conn.SetDeadline(time.Now().Add(gateway.DefaultIdleTimeout / 2)))
		raw := rawConnection{TCPConn: conn.(*net.TCPConn), reader: bufio.NewReader(conn)}
		s.sendBytes(raw, []byte("POST /"+s.bucket+request))
		s.requireStatus(expectedStatus, s.receiveResponse(raw), request[:150])
	}
}
