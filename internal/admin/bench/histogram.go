package bench

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const maxRecordedLatency = 10 * time.Minute

// Histogram holds latencies with an error of under 1%. Its text form is HdrHistogram's compressed encoding, in
// microseconds. The zero value is empty.
type Histogram struct {
	microseconds *hdrhistogram.Histogram
}

func (h *Histogram) getCounts() *hdrhistogram.Histogram {
	const significantDigits = 2
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, maxRecordedLatency.Microseconds(), significantDigits)
	}
	return h.microseconds
}

func (h *Histogram) recordLatency(latency time.Duration) {
	_ = h.getCounts().RecordValue(min(latency, maxRecordedLatency).Microseconds()) // It fails only out of range.
}

func (h *Histogram) getPercentileMillis(percentile float64) float64 {
	return float64(h.getCounts().ValueAtPercentile(percentile)) / 1000
}

// MarshalText implements encoding.TextMarshaler.
func (h *Histogram) MarshalText() ([]byte, error) {
	return h.getCounts().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.microseconds, err = hdrhistogram.Decode(text)
	return err
}
