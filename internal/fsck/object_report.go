package fsck

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Health is the result of checking a replica.
type Health string

// Values of Health.
const (
	HealthOK Health = "ok"
	// HealthDamaged means that the volume lacks the replica or that it is corrupt.
	HealthDamaged     Health = "damaged"
	HealthUnreachable Health = "unreachable"
)

// ObjectReport describes one version of a key. Its JSON form is the output of 'zalstore stat --json'.
type ObjectReport struct {
	Bucket   string            `json:"bucket"`
	Key      string            `json:"key"`
	Size     uint64            `json:"size"`
	ETag     string            `json:"etag"`
	Modified time.Time         `json:"modified"`
	Headers  map[string]string `json:"headers"`
	// IsHealthy means that every chunk has intact replicas on 3 volumes.
	IsHealthy bool          `json:"healthy"`
	Chunks    []ChunkReport `json:"chunks"`
}

// ChunkReport describes one chunk of an object.
type ChunkReport struct {
	Size     uint32           `json:"size"`
	Replicas []*ReplicaReport `json:"replicas"`
}

// ReplicaReport describes one replica of a chunk.
type ReplicaReport struct {
	VolumeID      protocol.VolumeID `json:"volume_id"`
	VolumeName    string            `json:"volume"`
	Address       string            `json:"address"`
	FailureDomain string            `json:"failure_domain"`
	Transaction   string            `json:"transaction"`
	Health        Health            `json:"health"`

	volume *volumeHandle
	name   *protocol.OwnedReplica
	size   uint32
}

func (c ChunkReport) countIntactVolumes() int {
	var volumeIDs []protocol.VolumeID
	for _, replica := range c.Replicas {
		if replica.Health == HealthOK && !slices.Contains(volumeIDs, replica.VolumeID) {
			volumeIDs = append(volumeIDs, replica.VolumeID)
		}
	}
	return len(volumeIDs)
}

// isLost reports whether all volumes of some chunk have answered that they lack an intact replica.
func (r *ObjectReport) isLost() bool {
	return slices.ContainsFunc(r.Chunks, func(chunk ChunkReport) bool {
		return !slices.ContainsFunc(chunk.Replicas, func(replica *ReplicaReport) bool { return replica.Health != HealthDamaged })
	})
}

func (r *ObjectReport) listReplicas() []*ReplicaReport {
	var replicas []*ReplicaReport
	for _, chunk := range r.Chunks {
		replicas = append(replicas, chunk.Replicas...)
	}
	return replicas
}

// removeAbsent returns a copy of reports without the nil elements.
func removeAbsent(reports []*ObjectReport) []*ObjectReport {
	return slices.DeleteFunc(slices.Clone(reports), func(report *ObjectReport) bool { return report == nil })
}

func groupReplicasByVolume(reports []*ObjectReport) map[*volumeHandle][]*ReplicaReport {
	groups := make(map[*volumeHandle][]*ReplicaReport)
	for _, report := range reports {
		for _, replica := range report.listReplicas() {
			groups[replica.volume] = append(groups[replica.volume], replica)
		}
	}
	return groups
}

func (r *ObjectReport) hasSameReplicas(other *ObjectReport) bool {
	return slices.EqualFunc(r.listReplicas(), other.listReplicas(), func(a, b *ReplicaReport) bool {
		return a.VolumeID == b.VolumeID && a.Transaction == b.Transaction
	})
}

// WriteText writes the report with tab-separated columns.
func (r *ObjectReport) WriteText(table io.Writer) {
	fmt.Fprintf(table, "Object\t%q\nSize\t%s (%d bytes)\nETag\t%s\nModified\t%s\n",
		r.Bucket+"/"+r.Key, humanize.IBytes(r.Size), r.Size, r.ETag, r.Modified.Format(time.RFC3339))
	for _, name := range slices.Sorted(maps.Keys(r.Headers)) {
		fmt.Fprintf(table, "Header\t%q\n", name+": "+r.Headers[name])
	}
	fmt.Fprintf(table, "Healthy\t%t\n", r.IsHealthy)
	if len(r.Chunks) > 0 {
		fmt.Fprintln(table, "\nCHUNK\tBYTES\tVOLUME\tADDRESS\tDOMAIN\tTRANSACTION\tHEALTH")
	}
	for index, chunk := range r.Chunks {
		for _, replica := range chunk.Replicas {
			fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\t%s\t%s\n",
				index, chunk.Size, replica.VolumeName, replica.Address, replica.FailureDomain, replica.Transaction, replica.Health)
		}
	}
}
