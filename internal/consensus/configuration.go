package consensus

import (
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
)

// getMemberID derives a Raft node ID from an address, so that a member with an empty disk knows its ID. The result
// avoids 0 and the highest values, which etcd/raft reserves. It is part of the log format.
func getMemberID(address string) uint64 {
	return xxh3.HashString(address)>>1 + 1
}

func getMemberIDs(addresses []string) []uint64 {
	ids := make([]uint64, len(addresses))
	for i, address := range addresses {
		ids[i] = getMemberID(address)
	}
	return ids
}

// configurations holds the active configurations of a log: the applied one, then every later one, committed or not.
// Any of them may be in effect on another member, so R16 and R17 must be satisfied for each. It is immutable.
type configurations []*consensuspb.Configuration

func (c configurations) getApplied() *consensuspb.Configuration {
	return c[0]
}

func (c configurations) getLatest() *consensuspb.Configuration {
	return c[len(c)-1]
}

// withEntries returns the configurations after entries have been appended to the log or have replaced its suffix.
func (c configurations) withEntries(entries []*raftpb.Entry) (configurations, error) {
	for len(entries) > 0 && c[len(c)-1].Index >= entries[0].GetIndex() {
		c = c[:len(c)-1]
	}
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			_, configuration, err := decodeConfigurationEntry(entry)
			if err != nil {
				return nil, err
			}
			c = append(slices.Clip(c), configuration)
		}
	}
	return c, nil
}

func (c configurations) isEqual(other configurations) bool {
	return slices.EqualFunc(c, other, (*consensuspb.Configuration).EqualVT)
}

func (c configurations) listMembers() []string {
	var addresses []string
	for _, configuration := range c {
		addresses = mergeAddresses(addresses, configuration.Voters, configuration.Learners)
	}
	return addresses
}

func (c configurations) isNonVoting(address string) bool {
	return slices.Contains(c.getLatest().NonVoting, address)
}

func (c configurations) listWitnessAddresses() []string {
	var addresses []string
	for _, configuration := range c {
		for _, logged := range configuration.Witnesses {
			addresses = append(addresses, logged.Address)
		}
	}
	return mergeAddresses(addresses)
}

func mergeAddresses(lists ...[]string) []string {
	addresses := slices.Concat(lists...)
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func removeAddress(addresses []string, removed string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == removed })
}

// hasWitnesses reports whether R17 applies. Without witnesses, a starting member waits for all others instead.
func (c configurations) hasWitnesses() bool {
	return slices.ContainsFunc(c, func(configuration *consensuspb.Configuration) bool {
		return len(configuration.Witnesses) > 0
	})
}

func (c configurations) holdsForAllVoters(predicate func(address string) bool) bool {
	return quorum.HoldsForAll(c, func(configuration *consensuspb.Configuration) bool {
		return quorum.HoldsForAll(configuration.Voters, predicate)
	})
}

func (c configurations) holdsForVoterMajorities(predicate func(address string) bool) bool {
	return quorum.HoldsForAll(c, func(configuration *consensuspb.Configuration) bool {
		return quorum.HoldsForMajority(configuration.Voters, predicate)
	})
}

func (s *storage) getAppliedConfiguration() *consensuspb.Configuration {
	if configuration := s.applier.getState().configuration; configuration != nil {
		return configuration
	}
	cluster := s.cluster.Load()
	return &consensuspb.Configuration{Voters: cluster.InitialMembers, ClusterVersion: cluster.InitialClusterVersion}
}

// loadConfigurations reads the active configurations from the log. No Raft loop may be running.
func (s *storage) loadConfigurations() (configurations, error) {
	active := configurations{s.getAppliedConfiguration()}
	err := s.scanLog(s.applier.getState().index+1, s.log.GetState().LastIndex,
		func(entries []*raftpb.Entry) (err error) {
			active, err = active.withEntries(entries)
			return err
		})
	return active, err
}
