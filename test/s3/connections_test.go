package s3_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/zalvora/zalstore/internal/gateway"
	"github.com/zalvora/zalstore/test/fixture"
	"github.com/zalvora/zalstore/test/testcluster"
)

// rawConnection lets a test control when each byte of a request is sent and each byte of a response is read.
type rawConnection struct {
	*net.TCPConn
	reader *bufio.Reader
}

// sendHeaders opens a connection and sends the headers of a signed request. A negative contentLength is omitted.
func (s *s3Suite) sendHeaders(
	via *testGateway, method, target string, contentLength int, header headers,
) rawConnection {
	conn, err := net.Dial("tcp", via.address)
	s.NoError(err)
	s.T().Cleanup(func() { conn.Close() })
	raw := rawConnection{TCPConn: conn.(*net.TCPConn), reader: bufio.NewReader(conn)}
	s.NoError(raw.SetDeadline(time.Now().Add(testcluster.CommandTimeout)))

	request := s.signRequest(s.newRequest(method, s.getURL(via, target), "", header))
	var head bytes.Buffer
	fmt.Fprintf(&head, "%s %s HTTP/1.1\r\nHost: %s\r\n", method, request.URL.RequestURI(), via.address)
	if contentLength >= 0 {
		request.Header.Set("Content-Length", fmt.Sprint(contentLength))
	}
	s.NoError(request.Header.Write(&head))
	s.sendBytes(raw, append(head.Bytes(), "\r\n"...))
	return raw
}

func (s *s3Suite) sendBytes(conn rawConnection, data []byte) {
	_, err := conn.Write(data)
	s.NoError(err)
}

func (s *s3Suite) receiveResponse(conn rawConnection) response {
	received, err := http.ReadResponse(conn.reader, nil)
	s.NoError(err)
	defer received.Body.Close()
	return s.readResponse(received)
}

func (s *s3Suite) gatherMetrics(via *testGateway, name string) []*dto.Metric {
	families, err := via.registry.Gather()
	s.NoError(err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()
		}
	}
	return nil
}

func (s *s3Suite) waitForActiveRequests(via *testGateway, expected int) {
	s.waitUntil(fmt.Sprint(expected, " requests are active"), func() bool {
		return int(s.gatherMetrics(via, "zalstore_gateway_active_requests")[0].GetGauge().GetValue()) == expected
	})
}

func (s *s3Suite) TestExpectContinue() {
	expectContinue := headers{"Expect": "100-continue"}
	for _, content := range []string{"", "content"} {
		conn := s.sendHeaders(s.plain, http.MethodPut, "key", len(content), expectContinue)
		s.requireStatus(100, s.receiveResponse(conn))
		s.sendBytes(conn, []byte(content))
		s.requireStatus(200, s.receiveResponse(conn))
	}
	s.requireFailure("400 EntityTooLarge",
		s.receiveResponse(s.sendHeaders(s.plain, http.MethodPut, "key", 5<<30+1, expectContinue)))
	s.requireFailure("400 MaxMessageLengthExceeded",
		s.receiveResponse(s.sendHeaders(s.plain, http.MethodPost, "?delete", 9<<20, expectContinue)))
	s.requireFailure("404 NoSuchUpload",
		s.receiveResponse(s.sendHeaders(s.plain, http.MethodPut, "key?partNumber=1&uploadId=0", 1, expectContinue)))
	s.requireFailure("400 InvalidArgument",
		s.receiveResponse(s.sendHeaders(s.plain, http.MethodPut, "key?AWSAccessKeyId=second", 1, expectContinue)))
}

func (s *s3Suite) TestTruncatedBodyChangesNothing() {
	s.putObject("key", []byte("original"))
	for _, sentBytes := range []int{0, 1000, 8 << 20, 9 << 20} {
		conn := s.sendHeaders(s.plain, http.MethodPut, "key", sentBytes+1, nil)
		s.sendBytes(conn, make([]byte, sentBytes))
		s.NoError(conn.CloseWrite())
		s.requireFailure("400 IncompleteBody", s.receiveResponse(conn), sentBytes)
	}
	s.requireFailure("411 MissingContentLength", s.receiveResponse(s.sendHeaders(s.plain, http.MethodPut, "key", -1, nil)))
	s.requireContent("key", []byte("original"))
}

func (s *s3Suite) TestIdleTransfersTimeOutAndSlowOnesDoNot() {
	s.skipWithCells()
	const idleTimeout = 2 * time.Second
	video := testcluster.GenerateContent(32 << 20)
	s.putObject("video", video)
	via := s.startGateway(gateway.Config{IdleTimeout: idleTimeout})
	idleDownload := s.sendHeaders(via, http.MethodGet, "video", 0, nil)
	idleUpload := s.sendHeaders(via, http.MethodPut, "idle", 100, nil)
	s.sendBytes(idleUpload, video[:50])

	slowUpload := s.sendHeaders(via, http.MethodPut, "slow", 100, nil)
	slowChunkedUpload := s.sendHeaders(via, http.MethodPut, "slow-chunked", -1, headers{"Transfer-Encoding": "chunked"})
	s.sendBytes(slowChunkedUpload, fmt.Appendf(nil, "%x\r\n", 100))
	for index := range 100 {
		time.Sleep(2 * idleTimeout / 100)
		s.sendBytes(slowUpload, video[index:index+1])
		s.sendBytes(slowChunkedUpload, video[index:index+1])
	}
	s.sendBytes(slowChunkedUpload, []byte("\r\n0\r\n\r\n"))
	s.requireStatus(200, s.receiveResponse(slowChunkedUpload))
	s.requireContent("slow-chunked", video[:100])
	s.requireStatus(200, s.receiveResponse(slowUpload))
	s.requireContent("slow", video[:100])

	s.requireFailure("400 RequestTimeout", s.receiveResponse(idleUpload))
	s.requireAbsent("idle")
	s.waitForActiveRequests(via, 0)
	receivedBytes, _ := io.Copy(io.Discard, idleDownload.reader)
	s.Less(int(receivedBytes), len(video))
}

// The stalled requests declare many times the gateway's buffer budget.
func (s *s3Suite) TestStalledTransfersDoNotStarveOthers() {
	s.skipWithCells()
	const connectionCount, sentBytes = 2000, 1000
	video := testcluster.GenerateContent(24 << 20)
	s.putObject("video", video)
	via := s.startGateway(gateway.Config{IdleTimeout: time.Hour})
	var upload, download rawConnection
	for index := range connectionCount {
		upload = s.sendHeaders(via, http.MethodPut, fmt.Sprint("stalled-", index), len(video), nil)
		s.sendBytes(upload, video[:sentBytes])
		download = s.sendHeaders(via, http.MethodGet, "video", 0, nil)
		statusLine, err := download.reader.Peek(len("HTTP/1.1 200"))
		s.NoError(err)
		s.Equal("HTTP/1.1 200", string(statusLine), "download %d", index)
	}
	s.waitForActiveRequests(via, 2*connectionCount)

	sdk := testcluster.S3Client{Client: s.newSDKClient(via.url)}
	for _, size := range []int{4000, 400_000, 5 << 20, len(video)} {
		s.NoError(sdk.PutBytes(s.ctx, s.bucket, "fast", video[:size]))
		actual, err := sdk.GetBytes(s.ctx, s.bucket, "fast")
		s.NoError(err)
		fixture.RequireSameContent(s.T(), video[:size], actual)
	}

	s.sendBytes(upload, video[sentBytes:])
	s.Equal(computeETag(video), s.requireStatus(200, s.receiveResponse(upload)).header.Get("ETag"))
	fixture.RequireSameContent(s.T(), video, []byte(s.receiveResponse(download).body))
}

func (s *s3Suite) TestOneAccessKeyCannotHoldAllConnections() {
	const maxConnections, shareCount = 34, 32
	via := s.startGateway(gateway.Config{MaxConnections: maxConnections})
	for range shareCount {
		conn := s.sendHeaders(via, http.MethodPut, "stalled", 1, headers{"Expect": "100-continue"})
		s.requireStatus(100, s.receiveResponse(conn))
	}
	s.requireFailure("503 SlowDown", s.receiveResponse(s.sendHeaders(via, http.MethodGet, "absent", 0, nil)))
}

func (s *s3Suite) TestIdleConnectionsMakeRoomForRequests() {
	const maxConnections = 34
	via := s.startGateway(gateway.Config{MaxConnections: maxConnections})
	startUpload := func() rawConnection {
		upload := s.sendHeaders(via, http.MethodPut, "key", 1, headers{"Expect": "100-continue"})
		s.requireStatus(100, s.receiveResponse(upload))
		return upload
	}
	oldest := startUpload()
	for range maxConnections / 2 {
		s.requireStatus(404, s.receiveResponse(s.sendHeaders(via, http.MethodGet, "absent", 0, nil)))
	}
	for index := range 4 * maxConnections {
		conn, err := net.Dial("tcp", via.address)
		s.NoError(err)
		defer conn.Close()
		if index%2 == 0 {
			_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost:") // The gateway may have closed it already.
		}
	}
	for range maxConnections - 4 {
		startUpload()
	}
	s.sendBytes(oldest, []byte("x"))
	s.requireStatus(200, s.receiveResponse(oldest))
}

// A video player closes its connection at every seek, which must not raise the alert on server errors.
func (s *s3Suite) TestAbandonedDownloadIsNotAServerError() {
	s.putObject("video", testcluster.GenerateContent(24<<20))
	via := s.startGateway(gateway.Config{})
	download := s.sendHeaders(via, http.MethodGet, "video", 0, nil)
	_, err := download.reader.Peek(1)
	s.NoError(err)
	s.NoError(download.Close())
	s.waitForActiveRequests(via, 0)
	counters := s.gatherMetrics(via, "zalstore_gateway_errors_total")
	s.Len(counters, 1)
	s.Contains(counters[0].String(), "ClientDisconnected")
}

func (s *s3Suite) TestStopFinishesRequestsInProgress() {
	via := s.startGateway(gateway.Config{})
	upload := s.sendHeaders(via, http.MethodPut, "key", len("content"), nil)
	s.waitForActiveRequests(via, 1)
	stopResult := make(chan error, 1)
	go func() { stopResult <- via.stop() }()
	s.waitUntil("the listener is closed", func() bool {
		conn, err := net.Dial("tcp", via.address)
		if err == nil {
			conn.Close()
		}
		return err != nil
	})
	s.sendBytes(upload, []byte("content"))
	s.requireStatus(200, s.receiveResponse(upload))
	s.NoError(<-stopResult)
	s.requireContent("key", []byte("content"))
}

func (s *s3Suite) TestStartupErrorsNameTheirCause() {
	s.ErrorContains(gateway.Run(s.ctx, gateway.Config{Client: s.store, ListenAddress: s.plain.address}),
		"address already in use")
	s.ErrorContains(gateway.Run(s.ctx,
		gateway.Config{Client: s.store, ListenAddress: "127.0.0.1:0", TLSCertificateFile: "absent.crt"}), "absent.crt")
}
