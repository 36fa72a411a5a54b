package health

import (
	"fmt"
	"strings"

	"github.com/zalvora/zalstore/internal/consensus/witness"
	"github.com/zalvora/zalstore/internal/protocol"
)

// describeLostWitnesses reports that the loss of a coordinator stops the cluster, or that it has. It also
// reports a set whose majority depends on one failure domain or machine although a better set exists.
func describeLostWitnesses(r *Report) string {
	var lostNames, missingVoters []string
	witnessCount := 0
	for _, volume := range r.Volumes {
		if !volume.IsWitness {
			continue
		}
		witnessCount++
		if volume.State == StateDown || volume.State == StateLost || volume.State == StateUnreachable {
			lostNames = append(lostNames, volume.Name)
		}
	}
	if len(lostNames) == 0 || witnessCount-len(lostNames) >= witness.GetWriteQuorum(witnessCount) {
		return describeLocationWithoutWitness(r)
	}
	for _, coordinator := range r.Coordinators {
		if coordinator.IsVoter && coordinator.State == StateDown {
			missingVoters = append(missingVoters, coordinator.Address)
		}
	}
	share := "most"
	if 2*len(lostNames) == witnessCount {
		share = "half of the"
	}
	subject := share + " witnesses are gone (" + strings.Join(lostNames, ", ") + ")"
	if len(missingVoters) == 0 {
		return subject + ", so every coordinator must keep running"
	}
	return "nothing commits: " + appendResumeAdvice(subject, missingVoters)
}

// FormatLostWitnesses explains why a cluster without those witnesses and voters has stopped, and names the remedy.
func FormatLostWitnesses(witnessNames string, missingVoters []string) string {
	return appendResumeAdvice("most witnesses are gone ("+witnessNames+")", missingVoters)
}

func appendResumeAdvice(subject string, missingVoters []string) string {
	if len(missingVoters) > 0 {
		subject += ", and so is coordinator " + strings.Join(missingVoters, " and ")
	}
	return fmt.Sprintf("%s; start them or, if they will not return, run '%s'",
		subject, strings.Join(append([]string{"zalstore coordinator resume"}, missingVoters...), " "))
}

func describeLocationWithoutWitness(r *Report) string {
	var witnesses, candidates []protocol.VolumeLocation
	for _, volume := range r.Volumes {
		location := protocol.NewVolumeLocation(volume.FailureDomain, volume.Address)
		if volume.IsWitness {
			witnesses = append(witnesses, location)
		} else if volume.State == StateWritable && volume.SlowReason == "" {
			candidates = append(candidates, location)
		}
	}
	if domain := protocol.FindDomainWithoutWitness(witnesses, candidates); domain != "" {
		return "failure domain " + domain + " has no witness yet, so the witnesses' majority depends on one other domain"
	}
	// A leader that supports only cluster version 2 never corrects this, so a rolling upgrade would wait forever.
	machine := protocol.FindMachineWithoutWitness(witnesses, candidates)
	if machine != "" && r.ClusterVersion > protocol.ClusterVersion2 {
		return "machine " + machine + " has no witness yet, so the witnesses' majority depends on one other machine"
	}
	return ""
}
