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

// ObjectReport describes one version of a key, or one part of an open upload. Its JSON form is the output of
// 'zalstore stat --json'.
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

	entry *protocol.InventoryEntry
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

	volume        *volumeHandle
	transactionID protocol.TransactionID
	owner         *protocol.Owner
	size          uint32
}

func (c ChunkReport) countIntactVolumes() int {
	volumeIDs := make([]protocol.VolumeID, 0, protocol.ReplicaCount)
	for _, replica := range c.Replicas {
		if replica.Health == HealthOK && !slices.Contains(volumeIDs, replica.VolumeID) {
			volumeIDs = append(volumeIDs, replica.VolumeID)
		}
	}
	return len(volumeIDs)
}

func (r *ObjectReport) isPart() bool {
	return r.entry.Object == nil
}

// isLostKey reports whether all volumes of some chunk of an object have answered that they lack an intact replica.
func (r *ObjectReport) isLostKey() bool {
	return !r.isPart() && slices.ContainsFunc(r.Chunks, func(chunk ChunkReport) bool {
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

// addDescription sets the fields that only output needs.
func (r *ObjectReport) addDescription() {
	object := r.entry.Object
	r.Bucket, r.Key, r.Size = r.entry.Owner.Bucket, r.entry.Owner.Key, object.Size
	r.ETag, r.Modified = protocol.FormatETag(object.Digests.GetMd5(), object.PartCount), time.UnixMilli(object.ModifiedUnixMs).UTC()
	r.Headers = map[string]string{}
	for _, header := range object.Headers {
		r.Headers[header.Name] = header.Value
	}
	for _, replica := range r.listReplicas() {
		replica.Transaction = protocol.FormatTransactionID(replica.transactionID)
	}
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
