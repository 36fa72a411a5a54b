// Package witness serves and calls the register of R17: a term and a log position that let a coordinator with an old or
// empty disk start while another coordinator is down.
package witness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/rpc"
)

const maxQueuedRequests = 256

type registerReply = rpc.Reply[*consensuspb.WitnessRegister]

type request struct {
	mutate func(*register) error
	reply  registerReply
}

// Witness is one copy of the register.
type Witness struct {
	// CheckEnrollment, if set before Serve, can refuse to hand the register to a cluster. It must not block.
	CheckEnrollment func(clusterID protocol.ClusterID) error
	// RequiresNonce, if set before Serve, reports whether the cluster claimantID needs the nonce to take the register
	// from the cluster holderID. It must not block.
	RequiresNonce func(claimantID, holderID protocol.ClusterID) bool
	// DescribeVolume, if set before Run, fills in the fields of each reply that name the volume. It must not block.
	DescribeVolume func(reply *consensuspb.WitnessRegister)

	fs        vfs.FS
	directory string
	requests  chan request
	// clusterID is that of the durable register.
	clusterID atomic.Uint64

	// Run owns the remaining fields.
	link     disk.Link
	sequence uint64
	state    register
	// enrollmentNonce changes at each start and each enrollment.
	enrollmentNonce uint64
}

// Open loads the register from directory, which must exist. A missing or damaged register is empty, and so gets a new
// ID: its other slot may predate an acknowledged update.
func Open(fs vfs.FS, directory string) (*Witness, error) {
	witness := &Witness{fs: fs, directory: directory, requests: make(chan request, maxQueuedRequests)}
	witness.enrollmentNonce = consensuspb.GenerateID()
	err := witness.loadState()
	if disk.IsDamaged(err) {
		// A write to a part of an unreadable page would fail.
		witness.sequence, witness.state, err = 0, register{}, fs.Remove(witness.getPath())
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("read witness register %s: %w", witness.getPath(), err)
	}
	witness.clusterID.Store(uint64(witness.state.clusterID))
	return witness, nil
}

// GetClusterID returns the cluster that has enrolled the register, or 0.
func (w *Witness) GetClusterID() protocol.ClusterID {
	return protocol.ClusterID(w.clusterID.Load())
}

func (w *Witness) getPath() string {
	return w.fs.PathJoin(w.directory, fileName)
}

func (w *Witness) loadState() error {
	file, err := w.fs.Open(w.getPath())
	if err != nil {
		return err
	}
	defer file.Close()
	for _, offset := range []int64{0, slotSpacing} {
		var slot [slotBytes]byte
		if _, err := file.ReadAt(slot[:], offset); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		sequence, state, err := decodeSlot(slot)
		if err != nil {
			return err
		}
		if sequence == 0 {
			return fmt.Errorf("%w: slot at offset %d fails its checksum", disk.ErrCorrupt, offset)
		} else if sequence > w.sequence {
			w.sequence, w.state = sequence, state
		}
	}
	return nil
}

// Serve registers the witness's methods. Calls are answered while Run is running.
func (w *Witness) Serve(server *rpc.Server) {
	consensuspb.MethodEnrollWitness.HandleInline(server,
		func(_ context.Context, message *consensuspb.EnrollWitnessRequest, _ *buffer.Buffer, reply registerReply) {
			if w.CheckEnrollment != nil {
				if err := w.CheckEnrollment(message.ClusterId); err != nil {
					reply.Fail(err)
					return
				}
			}
			w.enqueueRequest(request{reply: reply, mutate: func(state *register) error {
				keepsFence := message.KeepsFence ||
					message.ExpectedNonce == 0 && w.RequiresNonce != nil && w.RequiresNonce(message.ClusterId, state.clusterID)
				if keepsFence && state.clusterID != 0 && state.clusterID != message.ClusterId {
					return protocol.Errorf(protocol.Code_WRONG_CLUSTER, "the register belongs to cluster %016x", state.clusterID)
				}
				if message.ExpectedNonce != 0 && message.ExpectedNonce != w.enrollmentNonce {
					return protocol.Errorf(protocol.Code_WRONG_CLUSTER, "the register was enrolled after the caller's read")
				}
				state.enroll(message.ClusterId)
				w.enrollmentNonce = consensuspb.GenerateID()
				return nil
			}})
		})
	consensuspb.MethodUpdateWitness.HandleInline(server,
		func(_ context.Context, message *consensuspb.WitnessRegister, _ *buffer.Buffer, reply registerReply) {
			w.enqueueRequest(request{mutate: func(state *register) error { return state.update(message) }, reply: reply})
		})
}

func (w *Witness) enqueueRequest(request request) {
	select {
	case w.requests <- request:
	default:
		request.reply.Fail(rpc.ErrOverloaded)
	}
}

// Run answers calls, with one sync per batch, until ctx is done. It returns an error only if a write fails (R11), or
// one that wraps disk.ErrUnlinked.
func (w *Witness) Run(ctx context.Context) error {
	if err := w.serveRequests(ctx); err != nil {
		return fmt.Errorf("write witness register %s: %w", w.getPath(), err)
	}
	return nil
}

func (w *Witness) serveRequests(ctx context.Context) error {
	file, err := w.fs.OpenReadWrite(w.getPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if w.link, err = disk.NewLink(w.fs, w.getPath()); err != nil {
		return err
	}
	// The state may have come from the page cache (R11). Writing both slots also allocates them, so that a full disk
	// cannot fail an update.
	for range 2 {
		if err := w.writeState(file); err != nil {
			return err
		}
	}
	if err := disk.SyncDirectory(w.fs, w.directory); err != nil {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case first := <-w.requests:
			if err := w.serveBatch(file, first); err != nil {
				return err
			}
		}
	}
}

func (w *Witness) serveBatch(file vfs.File, first request) error {
	batch := []request{first}
	for range len(w.requests) {
		batch = append(batch, <-w.requests)
	}
	previous := w.state
	batch = slices.DeleteFunc(batch, func(request request) bool {
		err := request.mutate(&w.state)
		if err != nil {
			request.reply.Fail(err)
		}
		return err != nil
	})
	if w.state != previous {
		if err := w.writeState(file); err != nil {
			return err
		}
	}
	for _, request := range batch {
		response := w.state.toMessage()
		response.EnrollmentNonce = w.enrollmentNonce
		if w.DescribeVolume != nil {
			w.DescribeVolume(response)
		}
		request.reply.Send(response, nil)
	}
	return nil
}

func (w *Witness) writeState(file vfs.File) error {
	w.sequence++
	if _, err := file.WriteAt(encodeSlot(w.sequence, w.state), int64(w.sequence%2)*slotSpacing); err != nil {
		return err
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	w.clusterID.Store(uint64(w.state.clusterID))
	return w.link.Check()
}
