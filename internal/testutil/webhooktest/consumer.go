// Package webhooktest receives bucket notifications as docs/notifications.md describes them. It shares no code with the
// sender.
package webhooktest

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// Secret is the signing secret of every Consumer.
const Secret = "0123456789abcdef0123456789abcdef"

// LossEventName is the name of the record that reports lost events.
const LossEventName = "zalstore:EventsLost"

// FormatSecret returns Secret as 'zalstore target add' reads it.
func FormatSecret() string {
	return "whsec_" + base64.StdEncoding.EncodeToString([]byte(Secret))
}

// Record is an element of a message's Records.
type Record struct {
	EventName string
	EventTime time.Time
	AWSRegion string
	S3        struct {
		ConfigurationID string
		Bucket          struct{ Name string }
		Object          struct {
			Key, ETag, VersionID, Sequencer string
			Size                            int
		}
	}
	EventsLost struct {
		Reason      string
		Count       int
		From, Until time.Time
	}
	// ArrivalTime is when the consumer accepted the record.
	ArrivalTime time.Time `json:"-"`
}

// GetKey returns the decoded key.
func (r *Record) GetKey() string {
	key, _ := url.QueryUnescape(r.S3.Object.Key) // An invalid one matches no expected key.
	return key
}

// Consumer is a handler that keeps the records of the messages with a valid signature. It is safe for concurrent use.
type Consumer struct {
	mutex     sync.Mutex
	records   []Record
	testCount int
	intercept func(*http.Request, []Record) (status int)
}

// SetInterceptor makes intercept, unless nil, choose the status of each valid message. Only 200 keeps its records.
func (c *Consumer) SetInterceptor(intercept func(*http.Request, []Record) (status int)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.intercept = intercept
}

// ServeHTTP implements http.Handler.
func (c *Consumer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	mac := hmac.New(sha256.New, []byte(Secret))
	fmt.Fprintf(mac, "%s.%s.%s", request.Header.Get("Webhook-Id"), request.Header.Get("Webhook-Timestamp"), body)
	var message struct {
		Event   string
		Records []Record
	}
	if err != nil || request.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) ||
		json.Unmarshal(body, &message) != nil {
		writer.WriteHeader(http.StatusUnauthorized)
		return
	}
	c.mutex.Lock()
	intercept := c.intercept
	c.mutex.Unlock()
	if intercept != nil {
		if status := intercept(request, message.Records); status != http.StatusOK {
			writer.WriteHeader(status)
			return
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if message.Event == "s3:TestEvent" {
		c.testCount++
	}
	for _, record := range message.Records {
		record.ArrivalTime = time.Now()
		c.records = append(c.records, record)
	}
}

// CountTests returns the number of accepted test events.
func (c *Consumer) CountTests() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.testCount
}

// ListRecords returns the accepted records in order of arrival, with their duplicates.
func (c *Consumer) ListRecords() []Record {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.records)
}

// ListEvents returns "NAME KEY" for the first arrival of each event, and "NAME REASON" for each loss.
func (c *Consumer) ListEvents() (events []string) {
	isSeen := map[[2]string]bool{}
	for _, record := range c.ListRecords() {
		if identity := [2]string{record.GetKey(), record.S3.Object.Sequencer}; !isSeen[identity] {
			isSeen[identity] = record.EventName != LossEventName
			events = append(events, record.EventName+" "+record.GetKey()+record.EventsLost.Reason)
		}
	}
	return events
}

// ListETags returns the ETags of the distinct events of key, in the order of their sequencers.
func (c *Consumer) ListETags(key string) (etags []string) {
	records := slices.DeleteFunc(c.ListRecords(), func(record Record) bool { return record.GetKey() != key })
	slices.SortFunc(records, func(a, b Record) int {
		return strings.Compare(a.S3.Object.Sequencer, b.S3.Object.Sequencer)
	})
	for _, record := range slices.CompactFunc(records, func(a, b Record) bool { return a.S3.Object == b.S3.Object }) {
		etags = append(etags, record.S3.Object.ETag)
	}
	return etags
}
