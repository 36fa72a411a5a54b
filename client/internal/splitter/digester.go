package splitter

import (
	"crypto/md5"
	"hash"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/scheduling"
)

const maxQueuedSegments = 16

// segment is received bytes, with a reference to the buffer that holds them.
type segment struct {
	data  []byte
	owner *buffer.Buffer
}

// digester passes a body to MD5 and to the caller's writer: inline at first, and after startWorkers on one goroutine
// each, so that they overlap with each other and with receiving.
type digester struct {
	md5     hash.Hash
	writers []io.Writer
	queues  []chan segment
	workers errgroup.Group
}

func newDigester(tee io.Writer) *digester {
	d := &digester{md5: md5.New()}
	d.writers = append(make([]io.Writer, 0, 2), d.md5)
	if tee != nil {
		d.writers = append(d.writers, tee)
	}
	return d
}

func (d *digester) startWorkers() {
	if d.queues != nil {
		return
	}
	for _, writer := range d.writers {
		queue := make(chan segment, maxQueuedSegments)
		d.queues = append(d.queues, queue)
		d.workers.Go(func() (err error) {
			for next := range queue {
				if err == nil {
					err = writeInSlices(writer, next.data)
				}
				next.owner.Release()
			}
			return err
		})
	}
}

// write digests data, a part of owner that is no longer modified.
func (d *digester) write(owner *buffer.Buffer, data []byte) error {
	for index, writer := range d.writers {
		if d.queues != nil {
			d.queues[index] <- segment{data: data, owner: owner.Retain()}
		} else if err := writeInSlices(writer, data); err != nil {
			return err
		}
	}
	return nil
}

// close waits for the workers and returns their first error. It may be called repeatedly.
func (d *digester) close() error {
	for _, queue := range d.queues {
		close(queue)
	}
	d.queues = nil
	return d.workers.Wait()
}

// writeInSlices lets gets pass between two slices of data.
func writeInSlices(writer io.Writer, data []byte) error {
	for slice := range slices.Chunk(data, scheduling.SliceBytes) {
		scheduling.YieldBefore(len(slice))
		if _, err := writer.Write(slice); err != nil {
			return err
		}
	}
	return nil
}
