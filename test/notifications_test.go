package test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"mime/multipart"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/admin/recovery"
	"github.com/zalvora/zalstore/internal/testutil/webhooktest"
	"github.com/zalvora/zalstore/test/testcluster"
)

const thumbnailsARN = "arn:zalstore:webhook:::thumbnails"

// webhook is the target "thumbnails", which receives every event of the bucket "photos".
type webhook struct {
	webhooktest.Consumer
	t       *testing.T
	cluster *testcluster.Cluster
	sdk     testcluster.S3Client
	address string
	server  *http.Server
	// expected holds the ETags of each key's acknowledged puts.
	expected map[string][]string
}

func startWebhook(t *testing.T, cluster *testcluster.Cluster) *webhook {
	w := &webhook{
		t: t, cluster: cluster, sdk: testcluster.NewS3Client(cluster.Manifest.S3), expected: map[string][]string{},
		address: fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t, 1)),
	}
	w.startServer()
	t.Cleanup(func() { w.server.Close() })
	secretPath := writeFile(t, "webhook.secret", []byte("\ufeff"+webhooktest.FormatSecret()+"\r\n"))
	require.Equal(t, "TARGET_ARN="+thumbnailsARN+"\n", cluster.MustRun("target", "add", "thumbnails", "--url",
		"http://"+w.address+"/events?token=hidden-token", "--bucket", "photos", "--allow-network", "127.0.0.0/8",
		"--signing-secret-file", secretPath))
	require.NoError(t, w.configure(types.NotificationConfiguration{QueueConfigurations: []types.QueueConfiguration{{
		QueueArn: new(thumbnailsARN), Events: []types.Event{"s3:ObjectCreated:*", "s3:ObjectRemoved:*", "s3:ObjectTagging:*"},
	}}}))
	return w
}

func (w *webhook) startServer() {
	listener, err := net.Listen("tcp", w.address)
	require.NoError(w.t, err)
	server := &http.Server{Handler: w}
	w.server = server
	go func() { _ = server.Serve(listener) }()
}

func (w *webhook) configure(configuration types.NotificationConfiguration) error {
	_, err := w.sdk.PutBucketNotificationConfiguration(w.t.Context(),
		&s3.PutBucketNotificationConfigurationInput{Bucket: new("photos"), NotificationConfiguration: &configuration})
	return err
}

// putKeys overwrites 20 keys through the Go client, which needs no gateway.
func (w *webhook) putKeys() {
	store := w.cluster.NewClient()
	for index := range 20 {
		key := fmt.Sprint("key-", index)
		content := fmt.Append(nil, key, "-", len(w.expected[key]))
		_, err := store.Put(w.t.Context(), "photos", key, bytes.NewReader(content), nil)
		require.NoError(w.t, err)
		w.expected[key] = append(w.expected[key], fmt.Sprintf("%x", md5.Sum(content)))
	}
}

// waitForPuts requires an event for each put, with sequencers in the order of the puts.
func (w *webhook) waitForPuts() {
	testcluster.WaitUntil(w.t, func() error {
		for key, expected := range w.expected {
			if actual := w.ListETags(key); !slices.Equal(expected, actual) {
				return fmt.Errorf("the events of %s have the ETags %v, expected %v", key, actual, expected)
			}
		}
		return nil
	})
}

func (w *webhook) waitForEvent(expected string) {
	testcluster.WaitUntil(w.t, func() error {
		if actual := w.ListEvents(); !slices.Contains(actual, expected) {
			return fmt.Errorf("the events are %q, expected %q among them", actual, expected)
		}
		return nil
	})
}

// waitForError returns the gateway that has reported a failed delivery.
func (w *webhook) waitForError(text string) (gateway string) {
	testcluster.WaitUntil(w.t, func() error {
		cursors := getReport(w.cluster).Notifications
		if len(cursors) == 0 || !strings.Contains(cursors[0].Error, text) || cursors[0].Gateway == "" {
			return fmt.Errorf("status has %+v, expected the error %q", cursors, text)
		}
		gateway = cursors[0].Gateway
		return nil
	})
	return gateway
}

func (w *webhook) postForm(key string) {
	presigned, err := s3.NewPresignClient(w.sdk.Client).PresignPostObject(w.t.Context(),
		&s3.PutObjectInput{Bucket: new("photos"), Key: &key})
	require.NoError(w.t, err)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range presigned.Values {
		require.NoError(w.t, form.WriteField(name, value))
	}
	_, err = form.CreateFormFile("file", "empty")
	require.NoError(w.t, err)
	require.NoError(w.t, form.Close())
	response, err := http.Post(presigned.URL, form.FormDataContentType(), &body)
	require.NoError(w.t, err)
	require.NoError(w.t, response.Body.Close())
	require.Equal(w.t, http.StatusNoContent, response.StatusCode)
}

func TestSDKRequestsCauseTheirEvents(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	w, ctx, bucket := startWebhook(t, cluster), t.Context(), new("photos")
	const key = "users/1/a b+ü%.jpg"
	require.NoError(t, w.sdk.PutBytes(ctx, "photos", key, []byte("content")))
	require.NoError(t, w.sdk.PutBytes(ctx, "photos", "large", testcluster.GenerateContent(9<<20)))
	for _, name := range []string{"large-copy", "large"} {
		_, err := w.sdk.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: bucket, Key: &name, CopySource: new("photos/large"), MetadataDirective: "REPLACE",
		})
		require.NoError(t, err)
	}
	w.postForm("form")
	upload, err := w.sdk.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("parts")})
	require.NoError(t, err)
	part, err := w.sdk.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		CopySource: new("photos/large"),
	})
	require.NoError(t, err)
	completed, err := w.sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{
			Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}},
		},
	})
	require.NoError(t, err)
	_, err = w.sdk.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: new("large")})
	require.NoError(t, err)

	w.waitForEvent("ObjectRemoved:Delete large")
	require.Equal(t, []string{
		"ObjectCreated:Put " + key, "ObjectCreated:Put large", "ObjectCreated:Copy large-copy", "ObjectCreated:Copy large",
		"ObjectCreated:Post form", "ObjectCreated:CompleteMultipartUpload parts", "ObjectRemoved:Delete large",
	}, w.ListEvents())
	first := w.ListRecords()[0]
	require.Equal(t, "users/1/a+b%2B%C3%BC%25.jpg", first.S3.Object.Key)
	require.Equal(t, []any{"us-east-1", "photos", "rule-1", len("content")},
		[]any{first.AWSRegion, first.S3.Bucket.Name, first.S3.ConfigurationID, first.S3.Object.Size})
	require.Equal(t, []string{strings.Trim(*completed.ETag, `"`)}, w.ListETags("parts"))

	configuration := types.NotificationConfiguration{TopicConfigurations: []types.TopicConfiguration{{
		Id: new("jpeg"), TopicArn: new(thumbnailsARN), Events: []types.Event{"s3:ObjectCreated:Put"},
		Filter: &types.NotificationConfigurationFilter{Key: &types.S3KeyFilter{FilterRules: []types.FilterRule{
			{Name: "Prefix", Value: new("users/")}, {Name: "Suffix", Value: new(".jpg")},
		}}},
	}}}
	require.NoError(t, w.configure(configuration))
	stored, err := w.sdk.GetBucketNotificationConfiguration(ctx,
		&s3.GetBucketNotificationConfigurationInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, configuration.TopicConfigurations, stored.TopicConfigurations)
	require.Empty(t, stored.QueueConfigurations)
}

func TestTargetCommandsKeepTheSecret(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{CellCount: 2, CoordinatorCount: 1, VolumeCount: 3})
	w := startWebhook(t, cluster)
	require.Contains(t, cluster.MustRun("target", "test", thumbnailsARN), "accepted a test event")
	require.Equal(t, 1, w.CountTests())

	// The name resolves to the test's own listener, whose address no network of the target contains.
	_, port, _ := net.SplitHostPort(w.address)
	arguments := []string{"target", "add", "other", "--url", "http://localhost:" + port, "--bucket", "*"}
	require.Contains(t, cluster.MustRun(arguments...), "\nWEBHOOK_SECRET=whsec_")
	requireFailure(t, cluster.Run(arguments...), exitFailure, "already exists")
	requireFailure(t, cluster.Run("target", "test", "other"), exitFailure, "is not public")
	cluster.MustRun(append(arguments, "--allow-network", "127.0.0.0/8,::1/128", "--replace")...)
	requireFailure(t, cluster.Run("target", "test", "other"), exitFailure, "answered 401")
	cluster.MustRun("target", "remove", "other")
	requireFailure(t, cluster.Run("target", "remove", "other"), exitNotFound, "does not exist")
	requireFailure(t, cluster.Run("target", "remove", "thumbnails"), exitFailure, `bucket "photos" sends`)
	requireFailure(t, cluster.Run("target", "add", "other", "--url", "http://"+w.address, "--bucket", "*"), exitUsage,
		"--allow-network")
	requireFailure(t, cluster.Run("bucket", "feed", "disable", "photos"), exitFailure, "notifications")
	clientSecret := filepath.Join(filepath.Dir(cluster.Manifest.SecretFile), "client.secret")
	requireFailure(t, cluster.Run("target", "list", "--secret-file", clientSecret), exitFailure, "client")

	require.NoError(t, w.server.Close())
	w.putKeys()
	w.waitForError("connection refused")
	outputs := []string{cluster.MustRun("status", "--json")}
	for _, node := range cluster.GetNodes() {
		outputs = append(outputs, node.ReadLog())
	}
	require.NotContains(t, strings.Join(outputs, ""), "hidden-token")
	outputs = append(outputs, cluster.MustRun("target", "list", "--json"))
	directory := t.TempDir()
	cluster.MustRun("backup", "--dir", directory)
	for cell, node := range cluster.Coordinators {
		node.Stop()
		rows := cluster.MustRun("dump", "backup", listBackups(t, directory, cell)[0])
		require.Contains(t, rows, `"table":"target"`)
		entries := cluster.MustRun("dump", "raft-log", node.DataDirectory)
		require.NotContains(t, rows+entries, "hidden-token")
		outputs = append(outputs, rows, entries)
	}
	for _, secret := range []string{webhooktest.Secret, cluster.Manifest.S3.SecretAccessKey} {
		require.NotContains(t, strings.Join(outputs, ""), secret)
		for offset := range 3 { // Inside a record, the secret has any alignment.
			require.NotContains(t, strings.Join(outputs, ""), base64.StdEncoding.EncodeToString([]byte(secret[offset:][:18])))
		}
	}
}

func TestNotificationsSurviveTheConsumerTheGatewayAndTheLeader(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{VolumeCount: 3, GatewayCount: 2})
	w := startWebhook(t, cluster)
	w.putKeys()
	w.waitForPuts()

	// Each process dies with events that it has not delivered.
	require.NoError(t, w.server.Close())
	w.putKeys()
	name := w.waitForError("connection refused")
	address, _, _ := strings.Cut(name, " ")
	cluster.FindNode(address).Kill()
	w.putKeys()
	cluster.WaitForLeader().Kill()
	cluster.WaitForLeader()
	w.putKeys()
	w.startServer()
	w.waitForPuts()
	require.NotContains(t, strings.Join(w.ListEvents(), " "), webhooktest.LossEventName)
}

// restoreWithoutFence replaces the only coordinator of a cell, and returns its new cluster ID.
func restoreWithoutFence(
	cluster *testcluster.Cluster, backupPath string, coordinator *testcluster.Node, flags ...string,
) string {
	var plan recovery.Plan
	coordinator.WipeData()
	flags = append(flags, "--yes", "--skip-fence")
	cluster.RunJSON(&plan, getRecoveryArguments("restore", backupPath, coordinator, flags...)...)
	coordinator.Start()
	return plan.ClusterID
}

func TestRestoreReportsLostEventsAndKeepsSequencersRising(t *testing.T) {
	cluster := startCluster(t, smallCluster)
	w := startWebhook(t, cluster)
	backupPath, _ := createBackup(t, cluster)
	w.putKeys()
	w.putKeys()
	w.waitForPuts()

	moveVolumes(t, cluster, restoreWithoutFence(cluster, backupPath, cluster.Coordinators[0]))
	w.waitForEvent("zalstore:EventsLost Restore")
	w.putKeys()
	w.waitForPuts()
}

func TestNotificationsSpanAMoveAndTheRestoreOfACell(t *testing.T) {
	cluster := startCluster(t, testcluster.Options{CellCount: 2, CoordinatorCount: 1, VolumeCount: 3})
	w, directory := startWebhook(t, cluster), t.TempDir()
	require.NoError(t, w.server.Close())
	w.putKeys()
	cluster.MustRun("cell", "move", "--slots", "0-2047", "--to", "1", "--backup-dir", directory, "--yes")
	w.putKeys()
	w.startServer()
	w.waitForPuts()
	require.Len(t, w.ListEvents(), 40, "an import or a drop has an event")

	coordinator := testcluster.SelectCell(cluster.Coordinators, 1)[0]
	clusterID := restoreWithoutFence(cluster, slices.Max(listBackups(t, directory, 1)), coordinator, "--cell", "1")
	for _, node := range testcluster.SelectCell(cluster.Volumes, 1) {
		node.Kill()
		node.Environment = []string{"ZALSTORE_MOVE_TO_CLUSTER=" + clusterID}
		node.Start()
	}
	admin := cluster.NewCellOperator(1)
	testcluster.WaitUntil(t, func() error { return admin.CheckWritable(t.Context(), 3) })
	cluster.MustRun("cell", "reconcile", "--yes")
	w.waitForEvent("zalstore:EventsLost Restore")
	w.putKeys()
	w.waitForPuts()
}
