package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/base/async"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/routing"
	"github.com/zalvora/zalstore/internal/rpc"
)

const (
	waiverRenewalInterval = consensuspb.WaiverDuration / 10
	// witnessChangeTimeout exceeds the time for which the leader avoids a volume that has just returned.
	witnessChangeTimeout = 20 * time.Second
)

// Resumption is a plan to resume service without the witnesses (R17). Its JSON form is the preview of
// 'zalstore coordinator resume --json'.
type Resumption struct {
	// Abandoned holds the voters that will not return, and Survivors the others.
	Abandoned []string `json:"abandoned"`
	Survivors []string `json:"survivors"`
	// AssertedDisks holds the survivors that have restarted and count on the operator's word.
	AssertedDisks []string `json:"asserted_disks"`
	// LastIndex is the end of the most advanced log.
	LastIndex uint64 `json:"last_index"`

	startIDs map[string]uint64
}

// PlanResumption changes nothing. abandoned must name exactly the voters that do not answer. areDisksCurrent asserts
// that no survivor has restarted on an old copy of its disk.
func (c *Client) PlanResumption(ctx context.Context, abandoned []string, areDisksCurrent bool) (*Resumption, error) {
	state := c.diagnoseOutage(ctx, nil)
	if state.latest == nil {
		silence := fmt.Errorf("none of the coordinators %q answers", c.coordinators)
		return nil, errors.Join(append(slices.Collect(maps.Values(state.pinErrors)), silence)...)
	}
	missing := state.listMissingVoters()
	if err := state.checkAbandoned(abandoned); err != nil {
		return nil, err
	}
	plan := &Resumption{
		Abandoned: missing, AssertedDisks: []string{}, LastIndex: state.latest.Report.Last.GetIndex(),
		Survivors: slices.DeleteFunc(state.listVoters(), func(address string) bool {
			return slices.Contains(missing, address)
		}),
		startIDs: map[string]uint64{},
	}
	var restarted []string
	for _, address := range plan.Survivors {
		diagnosis, expectedID := state.diagnoses[address], state.latest.Report.Cluster.GetClusterId()
		if clusterID := diagnosis.Report.Cluster.GetClusterId(); clusterID != expectedID && clusterID != 0 {
			return nil, fmt.Errorf("coordinator %s belongs to cluster %016x, not to %016x",
				address, clusterID, expectedID)
		}
		if diagnosis.IsSuperseded {
			return nil, fmt.Errorf("a restored cluster has replaced that of coordinator %s", address)
		}
		plan.startIDs[address] = diagnosis.Report.StartId
		if !diagnosis.Report.HasJoined && !diagnosis.WasEmpty {
			restarted = append(restarted, address)
		}
	}
	isIntact := func(report *consensuspb.Report) bool {
		return report.HasJoined || slices.Contains(restarted, report.Address)
	}
	switch {
	case !state.holdsForVoterMajorities(isIntact):
		return nil, fmt.Errorf("no majority of the coordinators %q is running with the log that it started with; "+
			"use 'zalstore recover'", state.listVoters())
	case len(missing) == 0 || state.holdsForVoterMajorities((*consensuspb.Report).GetHasJoined):
		// R16 needs no assertion about disks when every voter answers.
	case areDisksCurrent:
		plan.AssertedDisks = restarted
	default:
		return nil, fmt.Errorf("the coordinators %q have restarted, so they may have lost acknowledged writes; "+
			"pass --disks-are-current if none of their disks is an old copy, and otherwise use 'zalstore recover'", restarted)
	}
	return plan, nil
}

// checkAbandoned ignores an address that is no voter, because an interrupted resumption may have removed it.
func (o outage) checkAbandoned(abandoned []string) error {
	for _, address := range abandoned {
		if o.diagnoses[address] != nil {
			return fmt.Errorf("coordinator %s is running, so it cannot be abandoned", address)
		}
	}
	for _, address := range o.listMissingVoters() {
		if !slices.Contains(abandoned, address) {
			return fmt.Errorf("coordinator %s does not answer; start it, or name it as one that will not return",
				address)
		}
	}
	return nil
}

// FormatPreview explains the plan to the operator who must confirm it.
func (r *Resumption) FormatPreview() string {
	lines := []string{
		fmt.Sprintf("This resumes service on %s without the witnesses, from log index %d.",
			strings.Join(r.Survivors, ", "), r.LastIndex),
		"No acknowledged write is lost, provided that:",
		"  - 'zalstore restore' or 'zalstore recover' has not replaced this cluster",
	}
	for _, address := range r.Abandoned {
		lines = append(lines, "  - "+address+", which is removed from the group, never runs again on its data directory")
	}
	for _, address := range r.AssertedDisks {
		lines = append(lines, "  - the data directory of "+address+" is not an old copy")
	}
	return strings.Join(lines, "\n")
}

// ResumeService carries out plan, and returns once the abandoned voters have been removed. The survivors then are all
// the voters, so they need no witness and can log new ones, for which it waits too. Unless hasWitnesses, too few
// volumes run for that, and a restart needs another resumption. After an error it can be planned and run again.
func (c *Client) ResumeService(
	ctx context.Context, plan *Resumption, onProgress ProgressFunc,
) (hasWitnesses bool, err error) {
	if err := c.sendWaivers(ctx, plan); err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer async.StartPeriodic(ctx, waiverRenewalInterval, func(renewalContext context.Context) {
		if err := c.sendWaivers(renewalContext, plan); err != nil {
			cancel(err)
		}
	})()
	err = WaitUntil(ctx, func() error {
		err := c.removeAbandoned(ctx, plan)
		if err != nil && ctx.Err() == nil {
			onProgress("waiting for the surviving coordinators to catch up and elect a leader")
		}
		return err
	})
	if err != nil {
		return false, err
	}
	return c.waitForWitnesses(ctx, plan, onProgress), nil
}

// waitForWitnesses reports whether every survivor has come to reach most of the witnesses that its log names.
func (c *Client) waitForWitnesses(ctx context.Context, plan *Resumption, onProgress ProgressFunc) (hasWitnesses bool) {
	ctx, cancel := context.WithTimeout(ctx, witnessChangeTimeout)
	defer cancel()
	_ = WaitUntil(ctx, func() error { // hasWitnesses is the result.
		state := c.diagnoseOutage(ctx, plan.Abandoned)
		hasWitnesses = !slices.ContainsFunc(plan.Survivors, func(address string) bool {
			return !state.diagnoses[address].GetHasWitnessMajority()
		})
		if hasWitnesses || c.lacksVolumesForWitnesses(ctx) {
			return nil
		}
		onProgress("waiting for the leader to replace the witnesses")
		return errors.New("most witnesses are unreachable")
	})
	return hasWitnesses
}

// lacksVolumesForWitnesses reports whether the live volumes are too few to be a majority of any set of witnesses.
func (c *Client) lacksVolumesForWitnesses(ctx context.Context) bool {
	status, err := c.GetLeaderStatus(ctx)
	return err == nil &&
		quorum.Count(status.Volumes, (*protocol.VolumeStatus).GetIsLive) < witness.GetReadQuorum(protocol.MinLiveVolumeCount)
}

func (c *Client) removeAbandoned(ctx context.Context, plan *Resumption) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	for _, address := range plan.Abandoned {
		if err := c.RemoveCoordinator(ctx, address); err != nil {
			return err
		}
	}
	_, err := routing.CallLeader(ctx, c.Router, protocol.MethodGetStatus, &protocol.Empty{})
	return err
}

func (c *Client) sendWaivers(ctx context.Context, plan *Resumption) error {
	start := func(address string, callback func(*consensuspb.Empty, *buffer.Buffer, error)) rpc.Call {
		waiver := &consensuspb.Waiver{
			StartId: plan.startIDs[address], Abandoned: plan.Abandoned,
			IsDiskCurrent: slices.Contains(plan.AssertedDisks, address),
		}
		return consensuspb.MethodWaive.Start(c.RPC.GetPeer(address), waiver, nil, callback)
	}
	accepted, err := quorum.Gather(ctx, consensuspb.WaiverDuration/2, plan.Survivors, start, nil)
	if err == nil && len(accepted) < len(plan.Survivors) {
		err = fmt.Errorf("only %d of the coordinators %q answer", len(accepted), plan.Survivors)
	}
	return err
}
