package coordinator

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/base/disk"
	"github.com/zalvora/zalstore/internal/coordinator/links"
	"github.com/zalvora/zalstore/internal/protocol"
)

// readRetryDelay lets a transient error end, and a leader step down if it has no majority without this coordinator.
const readRetryDelay = 3 * time.Second

// findRepairableFile returns the path of the file whose read has caused err, or "" unless a rebuild is the remedy. The
// error may be transient and affect several coordinators, so it must repeat, and the others must have a leader.
func (c *coordinator) findRepairableFile(err error) string {
	pathErr, hasPath := errors.AsType[*fs.PathError](err)
	if !hasPath || pathErr.Op != "read" || !disk.IsDamaged(pathErr) {
		return ""
	}
	time.Sleep(readRetryDelay)
	if !c.isUnreadable(pathErr.Path) || !slices.ContainsFunc(c.config.Peers, c.knowsOtherLeader) {
		return ""
	}
	return pathErr.Path
}

func (c *coordinator) isUnreadable(path string) bool {
	file, err := c.config.FS.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, file)
	return disk.IsDamaged(err)
}

// knowsOtherLeader reports whether the coordinator at address names a leader of this group other than this one.
func (c *coordinator) knowsOtherLeader(address string) bool {
	ownAddress := c.config.AdvertiseAddress
	if address == ownAddress {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), links.ViewTimeout)
	defer cancel()
	view, err := protocol.MethodGetView.Call(ctx, c.client.GetPeer(address), &protocol.ViewRequest{})
	return err == nil && view.LeaderAddress != "" && view.LeaderAddress != ownAddress &&
		slices.Contains(view.CoordinatorAddresses, ownAddress)
}
