// Package notifications is a coordinator's part in bucket notifications (R35). Any coordinator encodes and signs the
// batches, so that no gateway needs a target's secret. The leader assigns the cursors to gateways, and logs their
// progress.
package notifications

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"time"

	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// fullBodyBytes is the size after which a body takes no further record. The largest one then keeps it below 1 MiB,
	// which is nginx's default limit.
	fullBodyBytes  = 1<<20 - 16<<10
	maxRegionBytes = 128
)

// ReadBatch answers protocol.MethodReadNotifications from the applied state.
func ReadBatch(store *metadata.Store, request *protocol.ReadNotificationsRequest) (*protocol.NotificationBatch, error) {
	if len(request.Region) > maxRegionBytes {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "region has %d bytes, expected at most %d",
			len(request.Region), maxRegionBytes)
	}
	page, err := store.ReadNotifications(request)
	if err != nil {
		return nil, err
	}
	return encodeBatch(request, page)
}

// encodeBatch puts the checkpoint after the last event of page that it has encoded, or that is not for the target.
func encodeBatch(
	request *protocol.ReadNotificationsRequest, page *metadata.NotificationPage,
) (*protocol.NotificationBatch, error) {
	batch := &protocol.NotificationBatch{Checkpoint: page.Start.CloneVT(), Loss: page.Loss}
	body := newBodyEncoder()
	if page.Loss != nil {
		body.addRecord(newLossRecord(request, page.Loss))
	}
	position := batch.Checkpoint.Position
	maxRecordCount := int(cmp.Or(request.MaxRecordCount, protocol.MaxBatchRecordCount))
	for _, event := range page.Events {
		if rule := event.Notification.FindRule(request.Target); rule != nil {
			if body.recordCount >= maxRecordCount || body.Len() >= fullBodyBytes {
				break
			}
			body.addRecord(newEventRecord(request, event, position.Sequence+1, rule.Id))
			batch.EventUnixMs = append(batch.EventUnixMs, event.UnixMs)
		}
		position.Sequence, position.Digest = position.Sequence+1, event.Digest
	}
	if batch.HasMore = position.Sequence < page.EndSequence; body.recordCount > 0 {
		batch.Message = signMessage(page.Target, append(body.Bytes(), "]}"...))
	}
	return batch, body.err
}

// bodyEncoder holds an event message without its last two characters.
type bodyEncoder struct {
	bytes.Buffer
	encoder     *json.Encoder
	recordCount int
	err         error
}

func newBodyEncoder() *bodyEncoder {
	body := &bodyEncoder{}
	body.encoder = json.NewEncoder(body)
	body.WriteString(`{"Records":[`)
	return body
}

func (b *bodyEncoder) addRecord(added *record) {
	if b.recordCount++; b.recordCount > 1 {
		b.WriteByte(',')
	}
	b.err = cmp.Or(b.err, b.encoder.Encode(added))
}

// signMessage follows the Standard Webhooks specification. A repetition of a body has the same ID.
func signMessage(target *protocol.NotificationTarget, body []byte) *protocol.WebhookMessage {
	digest := sha256.Sum256(body)
	message := &protocol.WebhookMessage{
		Target: &protocol.NotificationTarget{Name: target.Name, Url: target.Url, AllowedNetworks: target.AllowedNetworks},
		Id:     fmt.Sprintf("msg_%x", digest[:16]), UnixSeconds: time.Now().Unix(), Body: body,
	}
	mac := hmac.New(sha256.New, target.Secret)
	fmt.Fprintf(mac, "%s.%d.", message.Id, message.UnixSeconds)
	mac.Write(body)
	message.Signature = "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
	return message
}
