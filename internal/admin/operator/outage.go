package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/admin/health"
	"github.com/zalvora/zalstore/internal/base/buffer"
	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol/consensuspb"
	"github.com/zalvora/zalstore/internal/quorum"
	"github.com/zalvora/zalstore/internal/rpc"
)

const diagnosisTimeout = 2 * time.Second

// outage is what the coordinators that answer say of their cluster. It needs no leader.
type outage struct {
	diagnoses map[string]*consensuspb.Diagnosis
	// latest is the diagnosis with the most advanced log, or nil.
	latest *consensuspb.Diagnosis
	// pinErrors replaces the diagnoses of the coordinators that belong to another cluster than the configured one.
	pinErrors map[string]error
}

// diagnoseOutage asks the configured coordinators, and then the voters that the most advanced log names, except for
// those at downAddresses.
func (c *Client) diagnoseOutage(ctx context.Context, downAddresses []string) outage {
	start := func(address string, callback func(*consensuspb.Diagnosis, *buffer.Buffer, error)) rpc.Call {
		return consensuspb.MethodDiagnose.Start(c.RPC.GetPeer(address).WithAlias(), &consensuspb.Empty{}, nil, callback)
	}
	result := outage{diagnoses: map[string]*consensuspb.Diagnosis{}, pinErrors: map[string]error{}}
	skipped := slices.Clone(downAddresses)
	for addresses := slices.Clone(c.coordinators); ; addresses = result.listMissingVoters() {
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(skipped, address) })
		if len(addresses) == 0 {
			return result
		}
		received, _ := quorum.Gather(ctx, diagnosisTimeout, addresses, start, nil)
		for _, address := range addresses {
			report := received[address].GetReport()
			if err := c.Router.CheckPin(address, report.GetCluster()); err != nil {
				result.pinErrors[address] = err
			} else if report != nil {
				result.diagnoses[report.Address] = received[address]
				if result.latest == nil || result.latest.Report.Last.IsBehind(report.Last) {
					result.latest = received[address]
				}
			}
		}
		skipped = append(skipped, addresses...)
	}
}

func (o outage) listVoters() []string {
	var voters []string
	for _, configuration := range o.latest.GetConfigurations() {
		voters = append(voters, configuration.Voters...)
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

func (o outage) listMissingVoters() []string {
	return slices.DeleteFunc(o.listVoters(), func(address string) bool { return o.diagnoses[address] != nil })
}

func (o outage) holdsForVoterMajorities(predicate func(*consensuspb.Report) bool) bool {
	return quorum.HoldsForAll(o.latest.Configurations, func(configuration *consensuspb.Configuration) bool {
		return quorum.HoldsForMajority(configuration.Voters, func(address string) bool {
			return o.diagnoses[address] != nil && predicate(o.diagnoses[address].Report)
		})
	})
}

func hasLog(report *consensuspb.Report) bool {
	return report.Last.GetIndex() > 0
}

// describeLostWitnesses returns why a running majority has no leader, or "" if the witnesses are not the reason.
func (o outage) describeLostWitnesses() string {
	switch {
	case o.latest.GetIsSuperseded():
		return "a restored cluster has replaced this one"
	case o.latest == nil || !o.holdsForVoterMajorities(hasLog):
		return ""
	}
	witnessNames, missingVoters := witness.FormatList(o.latest.MissingWitnesses), o.listMissingVoters()
	switch {
	case !o.latest.HasWitnessMajority:
		return health.FormatLostWitnesses(witnessNames, missingVoters)
	case len(missingVoters) > 0 && !o.holdsForVoterMajorities((*consensuspb.Report).GetHasJoined) &&
		!witness.Quorum(witness.GetStartQuorum).IsMet(o.latest.Configurations, o.latest.MissingWitnesses):
		return fmt.Sprintf("a coordinator has restarted, and too few witnesses answer (missing: %s) to stand in for "+
			"coordinator %s; start them or, if they will not return, run 'zalstore coordinator resume %s'",
			witnessNames, strings.Join(missingVoters, " and "), strings.Join(missingVoters, " "))
	}
	return ""
}
