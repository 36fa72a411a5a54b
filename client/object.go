package client

import (
	"io"

	"github.com/zalvora/zalstore/internal/base/admission"
	"github.com/zalvora/zalstore/internal/base/requesttrace"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Object is the content of one version of a key, or of a range of it. It yields only verified bytes of that version,
// also if the key is overwritten or deleted meanwhile. It is not safe for concurrent use: to interrupt a read, cancel
// the context that was given to Get.
type Object struct {
	ObjectInfo
	// Offset and Length are the selected range.
	Offset, Length int64
	// Parts holds all parts of a multipart object, in order, if GetOptions.IncludeParts is set.
	Parts []Part
	// PartChecksum is that of the part of a multipart object that GetOptions.PartNumber selects, if it has one.
	PartChecksum Checksum
	// IsEncrypted means that the object has content, all of which is encrypted on the volumes.
	IsEncrypted bool

	version uint64
	// lookup, if not nil, returns to its pool when the download ends. Only download may refer to its memory.
	lookup *protocol.LookupResponse
	// download is the zero value if there is nothing to read.
	download download
	current  segment
	// err is returned by every read once it is set.
	err error
}

// Read implements [io.Reader].
func (o *Object) Read(destination []byte) (int, error) {
	if err := o.advance(); err != nil {
		return 0, err
	}
	count := copy(destination, o.current.data)
	o.current.data = o.current.data[count:]
	return count, nil
}

// WriteTo implements [io.WriterTo]. It passes the client's buffers to writer without copying them.
func (o *Object) WriteTo(writer io.Writer) (int64, error) {
	var writtenBytes int64
	for {
		if err := o.advance(); err == io.EOF { //nolint:errorlint // Only io.EOF itself is the end of the content.
			return writtenBytes, nil
		} else if err != nil {
			return writtenBytes, err
		}
		count, err := o.writeCurrent(writer)
		if writtenBytes += int64(count); err != nil {
			return writtenBytes, err
		}
	}
}

// Close frees the object's buffers. It may be called repeatedly, and always returns nil.
func (o *Object) Close() error {
	o.stop(ErrClosed)
	return nil
}

// advance makes o.current.data non-empty, or returns io.EOF or an exported error.
func (o *Object) advance() error {
	if o.err != nil || len(o.current.data) > 0 {
		return o.err
	}
	if o.download.isComplete() {
		o.stop(io.EOF)
		return o.err
	}
	o.current.release()
	if o.download.returnedCount > 0 {
		requesttrace.End(o.download.ctx, requesttrace.Respond)
	}
	defer requesttrace.End(o.download.ctx, requesttrace.Read)
	var err error
	if o.current, err = o.download.readNext(); err != nil {
		o.stop(exportError(err))
	}
	return o.err
}

func (o *Object) stop(err error) {
	o.current.release()
	if o.download.close(); o.download.isServedLater {
		o.download.cell.admission.StartActivity(o.download.ctx, admission.Read).End(true)
	}
	o.download.chunkListReservation.Release()
	o.lookup.ReturnToVTPool()
	o.lookup, o.download, o.current, o.err = nil, download{}, segment{}, err
}
