package notifications

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	eventTimeLayout = "2006-01-02T15:04:05.000Z"
	lossEventName   = "zalstore:EventsLost"
)

// record is an element of Records in S3's event message. It omits the fields about the request, which no event stores.
type record struct {
	EventVersion string `json:"eventVersion"`
	EventSource  string `json:"eventSource"`
	Region       string `json:"awsRegion"`
	EventTime    string `json:"eventTime"`
	EventName    string `json:"eventName"`
	S3           struct {
		SchemaVersion   string `json:"s3SchemaVersion"`
		ConfigurationID string `json:"configurationId,omitempty"`
		Bucket          struct {
			Name string `json:"name"`
			ARN  string `json:"arn"`
		} `json:"bucket"`
		Object *objectEntity `json:"object,omitempty"`
	} `json:"s3"`
	Loss *lossEntity `json:"eventsLost,omitempty"`
}

type objectEntity struct {
	Key       string  `json:"key"`
	Size      *uint64 `json:"size,omitempty"`
	ETag      string  `json:"eTag,omitempty"`
	VersionID string  `json:"versionId,omitempty"`
	Sequencer string  `json:"sequencer"`
}

type lossEntity struct {
	// Reason is "FeedLimit" or "Restore". Only the former has Count and From.
	Reason string `json:"reason"`
	Count  uint64 `json:"count,omitempty"`
	From   string `json:"from,omitempty"`
	Until  string `json:"until"`
}

func formatEventTime(unixMillis int64) string {
	return time.UnixMilli(unixMillis).UTC().Format(eventTimeLayout)
}

func newRecord(request *protocol.ReadNotificationsRequest, name string, unixMillis int64) *record {
	result := &record{
		EventVersion: "2.1", EventSource: "aws:s3", Region: request.Region, EventTime: formatEventTime(unixMillis),
		EventName: name,
	}
	result.S3.SchemaVersion = "1.0"
	result.S3.Bucket.Name, result.S3.Bucket.ARN = request.Bucket, "arn:aws:s3:::"+request.Bucket
	return result
}

func newLossRecord(request *protocol.ReadNotificationsRequest, loss *protocol.EventLoss) *record {
	result := newRecord(request, lossEventName, loss.LastUnixMs)
	result.Loss = &lossEntity{Reason: "Restore", Until: result.EventTime}
	if !loss.IsHistoryLost {
		result.Loss.Reason, result.Loss.Count = "FeedLimit", loss.EventCount
		result.Loss.From = formatEventTime(loss.FirstUnixMs)
	}
	return result
}

// newEventRecord takes an event that has a notification, and its sequence in the feed.
func newEventRecord(
	request *protocol.ReadNotificationsRequest, event *protocol.FeedEvent, sequence uint64, ruleID string,
) *record {
	notification, object := event.Notification, event.Object
	result := newRecord(request, strings.TrimPrefix(notification.Type.GetS3Name(), "s3:"), event.UnixMs)
	entity := &objectEntity{
		// S3 encodes a key as a form value, but keeps its slashes.
		Key: strings.ReplaceAll(url.QueryEscape(object.Key), "%2F", "/"), VersionID: object.VersionId,
		Sequencer: fmt.Sprintf("%016X%016X%016X", notification.SettingsRevision, notification.Epoch, sequence),
	}
	if event.Kind != protocol.FeedEventKind_FEED_DELETE && event.Kind != protocol.FeedEventKind_FEED_DELETE_VERSION {
		entity.Size, entity.ETag = &object.Size, protocol.FormatETag(object.Digests.GetMd5(), object.PartCount)
	}
	result.S3.ConfigurationID, result.S3.Object = ruleID, entity
	return result
}
