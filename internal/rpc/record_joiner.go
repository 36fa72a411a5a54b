package rpc

import (
	"net"

	"github.com/zalvora/zalstore/internal/base/buffer"
)

// maxRecordBytes is the content of one TLS record.
const maxRecordBytes = 16 << 10

// recordJoiner joins frames and their small payloads into full TLS records, because a further record costs each side
// more than a copy of these bytes.
type recordJoiner struct {
	writer     *frameWriter
	connection net.Conn
	// storage has maxRecordBytes, of which the first usedBytes are unwritten.
	storage   *buffer.Buffer
	usedBytes int
	// err is the first failure, after which nothing is written.
	err error
}

func (j *recordJoiner) add(data []byte) {
	if j.usedBytes+len(data) > maxRecordBytes {
		_ = j.flush() // The last flush repeats the error.
	}
	if len(data) < maxRecordBytes {
		j.usedBytes += copy(j.storage.Bytes()[j.usedBytes:], data)
	} else {
		j.write(data)
	}
}

func (j *recordJoiner) flush() error {
	j.write(j.storage.Bytes()[:j.usedBytes])
	j.usedBytes = 0
	return j.err
}

func (j *recordJoiner) write(data []byte) {
	if j.err == nil {
		j.err = j.writer.writeBytes(j.connection, j.connection.Write, data)
	}
}
