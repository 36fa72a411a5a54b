package bench

import (
	"errors"
	"sync"
	"time"
)

const sampleBatchSize = 64

type sample struct {
	operation Operation
	// scheduled and ended count from the end of the warmup.
	scheduled, ended time.Duration
	size             int64
	err              error
}

// recorder accumulates the samples of one measurement in a report.
type recorder struct {
	mutex  sync.Mutex
	report *Report
	// onSuccess is Load.OnSuccess.
	onSuccess func(operation Operation, scheduled, latency time.Duration)
}

func newRecorder(startTime time.Time) *recorder {
	return &recorder{report: newReport(startTime)}
}

func (r *recorder) recordSamples(samples []sample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, sample := range samples {
		switch {
		case sample.err != nil:
			r.report.countErrorMessage(sample.err.Error(), 1)
		case sample.scheduled < 0:
			continue
		case r.onSuccess != nil:
			r.onSuccess(sample.operation, sample.scheduled, sample.ended-sample.scheduled)
		}
		r.report.Total.getStatistics(sample.operation).addSample(sample)
		r.report.getSecond(int(max(sample.ended, 0) / time.Second)).getStatistics(sample.operation).addSample(sample)
	}
}

func (s *Statistics) addSample(sample sample) {
	switch {
	case errors.Is(sample.err, errWrongAnswer):
		s.WrongCount++
	case sample.err != nil:
		s.ErrorCount++
	default:
		s.Count++
		s.Bytes += sample.size
		s.Histogram.recordLatency(sample.ended - sample.scheduled)
	}
}

// sampleBuffer batches one goroutine's samples, so that workers rarely take the recorder's lock.
type sampleBuffer struct {
	recorder *recorder
	samples  []sample
}

func (b *sampleBuffer) addSample(operation Operation, scheduledTime time.Time, size int64, err error) {
	startTime := b.recorder.report.StartTime
	b.samples = append(b.samples, sample{
		operation: operation, scheduled: scheduledTime.Sub(startTime), ended: time.Since(startTime), size: size, err: err,
	})
	if len(b.samples) == sampleBatchSize {
		b.flushSamples()
	}
}

func (b *sampleBuffer) flushSamples() {
	b.recorder.recordSamples(b.samples)
	b.samples = b.samples[:0]
}
