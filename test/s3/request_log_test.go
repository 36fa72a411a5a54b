package s3_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/base/manifest"
	"github.com/zalvora/zalstore/internal/gateway"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
	"github.com/zalvora/zalstore/test/testcluster"
)

type logRecord struct {
	Message             string `json:"msg"`
	RequestID           string `json:"request_id"`
	Operation           string
	Bucket, Key, Error  string
	VersionID           string `json:"version_id"`
	AccessKey           string `json:"access_key"`
	UnverifiedAccessKey string `json:"unverified_access_key"`
	RemoteAddress       string `json:"remote_address"`
	Status              int
	SentBytes           int              `json:"sent_bytes"`
	DurationMicros      int64            `json:"duration_us"`
	StageMicros         map[string]int64 `json:"stage_us"`
}

// readLogRecords returns the records with one of messages, from nodes that log JSON.
func readLogRecords(t *testing.T, messages []string, nodes ...*testcluster.Node) (records []logRecord) {
	for _, node := range nodes {
		for line := range strings.Lines(node.ReadLog()) {
			var record logRecord
			if slices.ContainsFunc(messages, func(message string) bool {
				return strings.Contains(line, `"msg":"`+message+`"`)
			}) {
				require.NoError(t, json.Unmarshal([]byte(line), &record), line)
				records = append(records, record)
			}
		}
	}
	return records
}

// recordGatewayLog returns the request log of a new gateway process, after send has used it through s.plain.
func (s *s3Suite) recordGatewayLog(send func(), arguments ...string) []logRecord {
	node := s.cluster.DescribeNewNode(manifest.RoleGateway)
	node.Argv = append(append(node.Argv, "--log-format=json"), arguments...)
	node.Start()
	node.WaitUntilReady()
	plain, sdk := s.plain, s.sdk
	defer func() { s.plain, s.sdk = plain, sdk }()
	s.plain = &testGateway{address: node.Address, url: "http://" + node.Address}
	s.sdk = s.newSDKClient(s.plain.url)
	send()
	node.Stop()
	s.NotContains(node.ReadLog(), "X-Amz-Signature")
	return readLogRecords(s.T(), []string{"request", "bulk delete"}, node)
}

func (s *s3Suite) TestLogHasWritesAndDenials() {
	const forgedKey = "a\n\"msg\":\x1b"
	var put response
	records := s.recordGatewayLog(func() {
		put = s.sendSigned(http.MethodPut, sigv4.EncodePath(forgedKey), "content", nil)
		s.requireContent(forgedKey, []byte("content"))
		s.requireAbsent("absent")
		s.sendUnsigned(http.MethodGet, s.getURL(s.plain, "anonymous"), "", nil)
		s.sendUnsigned(http.MethodDelete, s.presignGet("presigned"), "", nil)
		s.sendForm(s.presignForm(s.sdk, "form"), nil, "content")
		_, err := s.sdk.DeleteObjects(s.ctx, &s3.DeleteObjectsInput{Bucket: &s.bucket, Delete: &types.Delete{
			Objects: []types.ObjectIdentifier{{Key: new("form")}},
		}})
		s.NoError(err)
		s.allowPublicReads("*")
	}, "--slow-request-threshold=1h")

	var actual []string
	for _, record := range records {
		line := fmt.Sprint(record.Operation, " ", record.Key, " ", record.Status, " ", record.Error, " signed:",
			record.AccessKey,
			" claimed:", record.UnverifiedAccessKey)
		actual = append(actual, strings.ReplaceAll(line, s.cluster.Manifest.S3.AccessKeyID, "dev"))
		s.Equal(s.bucket, record.Bucket)
		s.Contains(record.RemoteAddress, "127.0.0.1:")
	}
	s.ElementsMatch([]string{
		"PutObject " + forgedKey + " 200  signed:dev claimed:",
		"GetObject anonymous 403 AccessDenied signed: claimed:",
		"DeleteObject presigned 403 SignatureDoesNotMatch signed: claimed:dev",
		"PostObject form 204  signed:dev claimed:",
		"DeleteObjects form 0  signed:dev claimed:",
		"DeleteObjects  200  signed:dev claimed:",
		"PutBucketPolicy  204  signed:dev claimed:",
	}, actual)
	s.Equal(put.header.Get("X-Amz-Request-Id"), records[0].RequestID)
	s.requireStages(records[0], "authorize", "receive", "begin", "stage", "commit")
}

func (s *s3Suite) requireStages(record logRecord, names ...string) {
	var totalMicros int64
	for _, micros := range record.StageMicros {
		totalMicros += micros
	}
	s.InDelta(record.DurationMicros, totalMicros, float64(len(record.StageMicros)), "each stage is rounded down")
	for _, name := range names {
		s.Contains(record.StageMicros, name)
	}
}

func (s *s3Suite) TestLogHasSlowOrAllReads() {
	content := testcluster.GenerateContent(20 << 20)
	s.putObject("video", content)
	for _, arguments := range [][]string{{"--slow-request-threshold=1ms"},
		{"--slow-request-threshold=1h", "--log-all-requests"}} {
		records := s.recordGatewayLog(func() { s.requireContent("video", content) }, arguments...)
		s.Len(records, 1)
		s.Equal(len(content), records[0].SentBytes)
		s.requireStages(records[0], "lookup", "read", "respond")
	}
}

func TestLeaderLogsAdministrativeChangesAndDirectDeletes(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{VolumeCount: 3, Environment: []string{"ZALSTORE_LOG_FORMAT=json"}})
	cluster.MustRun("bucket", "create", "photos")
	var key struct {
		Secret string `json:"secret_access_key"`
	}
	cluster.RunJSON(&key, "key", "create", "app", "--read", "photos")
	cluster.MustRun("rotate-data-key")
	cluster.MustRun("status")
	require.NoError(t, cluster.NewClient().Delete(t.Context(), "photos", "direct", nil))
	_, err := testcluster.NewS3Client(cluster.Manifest.S3).DeleteObject(t.Context(),
		&s3.DeleteObjectInput{Bucket: new("photos"), Key: new("gateway")})
	require.NoError(t, err)
	require.Error(t, cluster.NewClient().DeleteBucket(t.Context(), "absent"))
	cluster.MustRun("bucket", "create", "records", "--object-lock")
	store := cluster.NewClient()
	held, err := store.Put(t.Context(), "records", "held", strings.NewReader("photo"), nil)
	require.NoError(t, err)
	_, err = store.SetLegalHold(t.Context(), "records", "held", "", true)
	require.NoError(t, err)
	cluster.StopDev()

	var actual []string
	for _, record := range readLogRecords(t, []string{"change"}, cluster.Coordinators...) {
		fields := fmt.Sprintln(record.Operation, record.Bucket, record.Key, record.VersionID, record.Error)
		actual = append(actual, strings.Join(strings.Fields(fields), " "))
		require.Contains(t, record.RemoteAddress, "127.0.0.1:")
	}
	require.Subset(t, actual, []string{
		"CreateBucket photos", "CreateAccessKey", "RotateDataKey", "DeleteObject photos direct",
		"DeleteBucket absent BUCKET_NOT_FOUND", "SetObjectLock records " + string(held.VersionID),
	})
	require.NotContains(t, actual, "DeleteObject photos gateway")
	require.NotContains(t, actual, "GetStatus")
	for _, node := range cluster.Coordinators {
		require.NotContains(t, node.ReadLog(), key.Secret)
	}
}

func TestEveryDeleteIsLoggedBeforeItReturns(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{VolumeCount: 3, Environment: []string{"ZALSTORE_LOG_FORMAT=json"}})
	cluster.MustRun("bucket", "create", "photos")
	store, sdk := cluster.NewClient(), testcluster.NewS3Client(cluster.Manifest.S3)
	requireRecord := func(key string, nodes []*testcluster.Node) {
		records := readLogRecords(t, []string{"delete begins"}, nodes...)
		require.True(t, slices.ContainsFunc(records, func(record logRecord) bool { return record.Key == key }), key)
	}
	_, err := sdk.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("photos"), Key: new("single")})
	require.NoError(t, err)
	requireRecord("single", cluster.Gateways)
	_, err = sdk.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: new("photos"), Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: new("bulk")}},
	}})
	require.NoError(t, err)
	requireRecord("bulk", cluster.Gateways)
	require.NoError(t, store.Delete(t.Context(), "photos", "direct", nil))
	requireRecord("direct", cluster.Coordinators)
}

func (s *s3Suite) TestDeleteThatCannotBeLoggedHasNoEffect() {
	s.putObject("key", []byte("photo"))
	plain := s.plain
	defer func() { s.plain = plain }()
	s.plain = s.startGateway(gateway.Config{
		RequestLogger:   slog.New(slog.NewTextHandler(new(strings.Builder), nil)),
		WriteThroughLog: func(func()) error { return os.ErrDeadlineExceeded },
	})
	s.requireFailure("503 SlowDown", s.sendSigned(http.MethodDelete, "key", "", nil))
	s.requireContent("key", []byte("photo"))
}
