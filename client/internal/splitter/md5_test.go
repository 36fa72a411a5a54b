package splitter

import (
	"crypto/md5"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	md5simd "github.com/minio/md5-simd"
	"github.com/stretchr/testify/require"
)

// BenchmarkMD5AtPutRate digests photos that arrive at random times, and reports CPU time and latency per photo.
func BenchmarkMD5AtPutRate(b *testing.B) {
	server := md5simd.NewServer()
	defer server.Close()
	for _, rate := range []float64{500, 2000} {
		b.Run(fmt.Sprint("standard/", rate), func(b *testing.B) {
			measureDigests(b, rate, func(photo []byte) { md5.Sum(photo) })
		})
		b.Run(fmt.Sprint("multibuffer/", rate), func(b *testing.B) {
			measureDigests(b, rate, func(photo []byte) {
				hasher := server.NewHash()
				defer hasher.Close()
				_, _ = hasher.Write(photo)
				hasher.Sum(nil)
			})
		})
	}
}

func measureDigests(b *testing.B, rate float64, digest func(photo []byte)) {
	content, random := make([]byte, 8e6), rand.New(rand.NewPCG(1, 2))
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	latencies := make([]time.Duration, b.N)
	var digests sync.WaitGroup
	arrivalTime, startCPUTime := time.Now(), readCPUTime(b)
	for index := range latencies {
		arrivalTime = arrivalTime.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(arrivalTime))
		startTime, size := time.Now(), min(int(400e3*math.Exp(random.NormFloat64()-0.5)), len(content))
		digests.Go(func() {
			digest(content[:size])
			latencies[index] = time.Since(startTime)
		})
	}
	digests.Wait()
	slices.Sort(latencies)
	b.ReportMetric(float64((readCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
