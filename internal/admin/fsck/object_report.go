package fsck

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/protocol"
)

// Health is the result of checking a replica.
type Health string

// Values of Health.
const (
	HealthOK Health = "ok"
	// HealthDamaged means that the volume lacks the replica or that it is corrupt.
	HealthDamaged Health = "damaged"
	// HealthReplaced means that another disk has taken the volume's address, or that the volume was removed.
	HealthReplaced Health = "replaced"
	// HealthReadError means that the disk failed to read the replica, which may be intact.
	HealthReadError   Health = "read-error"
	HealthUnreachable Health = "unreachable"
)

// Availability says whether the content of a chunk or an object can be read.
type Availability string

// Values of Availability.
const (
	AvailabilityReadable Availability = "readable"
	// AvailabilityUnreachable means that no replica can be read now, but that some replica may be intact.
	AvailabilityUnreachable Availability = "unreachable"
	// AvailabilityRecoverable means that every named replica is damaged or replaced, but that a volume may retain
	// another from before a restore.
	AvailabilityRecoverable Availability = "recoverable"
	// AvailabilityLost means that every replica is damaged or replaced.
	AvailabilityLost Availability = "lost"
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
	Version
	// IsHealthy means that every chunk has all of its replicas or fragments, and no SharedDomain or StripeError.
	IsHealthy bool `json:"healthy"`
	// Availability is that of the worst chunk.
	Availability Availability  `json:"availability"`
	Chunks       []ChunkReport `json:"chunks"`
	// CompletionRecord counts for IsHealthy, but is no part of the content.
	CompletionRecord *ChunkReport `json:"completion_record,omitempty"`

	entry         *protocol.InventoryEntry
	mayBeRetained bool
}

// Version tells the versions of a key apart. It is the zero value in a bucket without versioning.
type Version struct {
	VersionID    string `json:"version_id,omitempty"`
	IsNoncurrent bool   `json:"noncurrent,omitempty"`
}

func (r *ObjectReport) getVersion() Version {
	return Version{VersionID: r.entry.Object.GetVersionId(), IsNoncurrent: r.entry.Object.GetNoncurrentUnixMs() != 0}
}

func (v Version) formatVersion() string {
	if v.IsNoncurrent {
		return v.VersionID + " (noncurrent)"
	}
	return v.VersionID
}

// ChunkReport describes one chunk of an object.
type ChunkReport struct {
	Size uint32 `json:"size"`
	// Stripe is a shape such as "8+3" if Replicas holds fragments, by index.
	Stripe string `json:"stripe,omitempty"`
	// StripeError says why a deep check has not confirmed that intact fragments are the encoding of the chunk.
	StripeError string           `json:"stripe_error,omitempty"`
	Replicas    []*ReplicaReport `json:"replicas"`
	// FormerReplicas is set only for a stripe that has some, and fewer intact fragments than a read needs.
	FormerReplicas []*ReplicaReport `json:"former_replicas,omitempty"`
	// SharedDomain names a failure domain that holds several of the replicas or too many fragments, in a cluster of 3 or
	// more domains.
	SharedDomain string `json:"shared_domain,omitempty"`

	layout protocol.Layout
	chunk  *protocol.Chunk
	// uncheckedFormerReplicas becomes FormerReplicas if the fragments do not suffice.
	uncheckedFormerReplicas []*ReplicaReport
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
	volumeIDs := make([]protocol.VolumeID, 0, protocol.MaxShardCount)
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

// listContentChunks omits the completion records of an open upload, which are the chunks of its part 0.
func (r *ObjectReport) listContentChunks() []ChunkReport {
	if r.entry.Owner.IsCompletionRecord() {
		return nil
	}
	return r.Chunks
}

// getAvailability returns the better of the availabilities of Replicas and FormerReplicas.
func (c ChunkReport) getAvailability() Availability {
	availability := computeAvailability(c.layout, c.Replicas)
	if former := computeAvailability(protocol.PutLayout, c.FormerReplicas); former == AvailabilityReadable ||
		availability == AvailabilityLost {
		return former
	}
	return availability
}

func computeAvailability(layout protocol.Layout, shards []*ReplicaReport) Availability {
	var intactCount, unreachableCount int
	for _, replica := range shards {
		switch replica.Health {
		case HealthOK:
			intactCount++
		case HealthDamaged, HealthReplaced:
		default:
			unreachableCount++
		}
	}
	switch {
	case layout.ComputeMargin(intactCount).IsReadable():
		return AvailabilityReadable
	case layout.ComputeMargin(intactCount + unreachableCount).IsReadable():
		return AvailabilityUnreachable
	default:
		return AvailabilityLost
	}
}

// getChunkAvailability also takes the replicas into account that the metadata does not name.
func (r *ObjectReport) getChunkAvailability(chunk ChunkReport) Availability {
	availability := chunk.getAvailability()
	if availability == AvailabilityLost && r.mayBeRetained {
		return AvailabilityRecoverable
	}
	return availability
}

// summarizeHealth derives IsHealthy and Availability from the replicas.
func (r *ObjectReport) summarizeHealth(mayBeRetained bool) {
	r.IsHealthy, r.Availability, r.mayBeRetained = true, AvailabilityReadable, mayBeRetained
	for _, chunk := range r.listChunks() {
		r.IsHealthy = r.IsHealthy && !isUnderreplicated(chunk) && chunk.StripeError == ""
	}
	for _, chunk := range r.listContentChunks() {
		availability := r.getChunkAvailability(chunk)
		if availability != AvailabilityReadable && r.Availability != AvailabilityLost {
			r.Availability = availability
		}
	}
}

// IsFullyReadable reports whether the content and any completion record have a readable replica.
func (r *ObjectReport) IsFullyReadable() bool {
	return r.Availability == AvailabilityReadable &&
		(r.CompletionRecord == nil || r.CompletionRecord.getAvailability() == AvailabilityReadable)
}

// FindWriteID returns a transaction ID that does not follow the write of the version, unless that is a null version of
// several chunks of which repair has replaced every replica.
func (r *ObjectReport) FindWriteID() protocol.TransactionID {
	if id, isNumeric := schema.ParseVersionID(r.entry.Owner.VersionId); isNumeric && id.TransactionID != 0 {
		return id.TransactionID
	}
	if len(r.Chunks) == 0 {
		return 0
	}
	if r.entry.Chunks[0].Owner.GetUploadId() == 0 {
		return protocol.TransactionID(r.entry.Object.Version)
	}
	firstID := slices.MinFunc(r.listReplicas(), func(a, b *ReplicaReport) int {
		return cmp.Compare(a.transactionID, b.transactionID)
	}).transactionID
	for _, chunk := range r.entry.Chunks {
		firstID = min(firstID, cmp.Or(chunk.Stripe.GetWriteTransactionId(), firstID))
	}
	return firstID
}

// listChunks returns Chunks, followed by any completion record.
func (r *ObjectReport) listChunks() []ChunkReport {
	if r.CompletionRecord == nil {
		return r.Chunks
	}
	return append(slices.Clip(r.Chunks), *r.CompletionRecord)
}

// formatChunkIndex names an element of listChunks.
func (r *ObjectReport) formatChunkIndex(index int) string {
	if index >= len(r.listContentChunks()) {
		return "completion-record"
	}
	return strconv.Itoa(index)
}

func (r *ObjectReport) listReplicas() []*ReplicaReport {
	var replicas []*ReplicaReport
	for _, chunk := range r.listChunks() {
		replicas = append(replicas, chunk.Replicas...)
	}
	return replicas
}

// addDescription sets the fields that only output needs.
func (r *ObjectReport) addDescription() {
	object := r.entry.Object
	r.Bucket, r.Key, r.Size = r.entry.Owner.Bucket, r.entry.Owner.Key, object.Size
	r.ETag = protocol.FormatETag(object.Digests.GetMd5(), object.PartCount)
	r.Modified = time.UnixMilli(object.ModifiedUnixMs).UTC()
	r.Headers, r.Version = map[string]string{}, r.getVersion()
	for _, header := range object.Headers {
		r.Headers[header.Name] = header.Value
	}
	for _, chunk := range r.listChunks() {
		for _, replica := range slices.Concat(chunk.Replicas, chunk.FormerReplicas) {
			replica.Transaction = protocol.FormatTransactionID(replica.transactionID)
		}
	}
}

// groupReplicasByVolume returns the replicas of the chunks that isSelected accepts.
func groupReplicasByVolume(
	reports []*ObjectReport, isSelected func(ChunkReport) bool,
) map[*volumeHandle][]*ReplicaReport {
	groups := make(map[*volumeHandle][]*ReplicaReport)
	for _, report := range reports {
		for _, chunk := range report.listChunks() {
			if !isSelected(chunk) {
				continue
			}
			for _, replica := range chunk.Replicas {
				groups[replica.volume] = append(groups[replica.volume], replica)
			}
		}
	}
	return groups
}

func selectEveryChunk(ChunkReport) bool {
	return true
}

// WriteText writes the report with tab-separated columns.
func (r *ObjectReport) WriteText(table io.Writer) {
	fmt.Fprintf(table, "Object\t%q\nSize\t%s (%d bytes)\nETag\t%s\nModified\t%s\n",
		r.Bucket+"/"+r.Key, humanize.IBytes(r.Size), r.Size, r.ETag, r.Modified.Format(time.RFC3339))
	if r.VersionID != "" {
		fmt.Fprintf(table, "Version\t%s\n", r.formatVersion())
	}
	if lock := r.entry.Object.GetLock(); lock.GetMode().HasRetention() {
		fmt.Fprintf(table, "Retention\t%s until %s\n", lock.Mode.FormatName(), protocol.FormatDate(lock.RetainUntilUnixMs))
	}
	if r.entry.Object.GetLock().GetHasLegalHold() {
		fmt.Fprintln(table, "Legal hold\ton")
	}
	for _, name := range slices.Sorted(maps.Keys(r.Headers)) {
		fmt.Fprintf(table, "Header\t%q\n", name+": "+r.Headers[name])
	}
	fmt.Fprintf(table, "Healthy\t%t\nContent\t%s\n", r.IsHealthy, r.Availability)
	if index := slices.IndexFunc(r.Chunks, func(chunk ChunkReport) bool { return chunk.Stripe != "" }); index >= 0 {
		fmt.Fprintf(table, "Stripes\t%s\n", r.Chunks[index].Stripe)
	}
	if len(r.Chunks) > 0 {
		fmt.Fprintln(table, "\nCHUNK\tBYTES\tVOLUME\tADDRESS\tDOMAIN\tTRANSACTION\tHEALTH")
	}
	for index, chunk := range r.listChunks() {
		for shardIndex, replica := range slices.Concat(chunk.Replicas, chunk.FormerReplicas) {
			label := r.formatChunkIndex(index)
			if shardIndex >= len(chunk.Replicas) {
				label += " (former replica)"
			}
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n", label, chunk.Size,
				replica.VolumeName, replica.Address, replica.FailureDomain, replica.Transaction, replica.Health)
		}
	}
}
