package coordinator

import (
	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// checkIsServing refuses clients below protocol.MinServingClusterVersion (R18), and in place of a cell (R33).
func checkIsServing(config *Config, store *metadata.Store) error {
	version := store.GetClusterVersion()
	if version >= protocol.MinServingClusterVersion || config.ServesBeforeRaise {
		return config.checkIsListedCell()
	}
	return protocol.Errorf(protocol.Code_RAISE_REQUIRED,
		"the cluster has version %d, and serves clients only from version %d: run 'zalstore cluster-version raise'",
		version, protocol.MinServingClusterVersion)
}

// checkIsRaisedForPuts is checkIsServing that also requires a root key, so that no put is stored as plaintext (R25). A
// new cluster gets its key before its first volume.
func (l *leadership) checkIsRaisedForPuts() error {
	if err := checkIsServing(l.config, l.store); err != nil || l.config.ServesBeforeRaise {
		return err
	}
	// The volumes are read first, because the key precedes them in the log.
	if len(l.liveness.GetSnapshot().Volumes) == 0 || l.store.GetCurrentKeyID().RootKeyHash != 0 {
		return nil
	}
	return protocol.Errorf(protocol.Code_RAISE_REQUIRED,
		"the cluster has no root key to encrypt puts with: run 'zalstore cluster-version raise'")
}

// checkIsRaisedFor selects the check for a client's request to the leader.
func (l *leadership) checkIsRaisedFor(request rpc.Message) error {
	mutation := getMutation(request)
	_, isBegin := request.(*protocol.BeginRequest)
	if isBegin || mutation.GetPutEmptyObject() != nil || mutation.GetCreateUpload() != nil {
		return l.checkIsRaisedForPuts()
	}
	return checkIsServing(l.config, l.store)
}
