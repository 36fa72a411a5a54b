package fsck

import (
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/slot"
)

const maxListedProblems = 1000

// Errors of Result.GetError.
var (
	ErrContentLost        = errors.New("content is lost")
	ErrContentUnreachable = errors.New("content is unreachable")
)

// ProblemKind classifies a Problem.
type ProblemKind string

// Values of ProblemKind.
const (
	ProblemDamaged     = ProblemKind(HealthDamaged)
	ProblemReplaced    = ProblemKind(HealthReplaced)
	ProblemReadError   = ProblemKind(HealthReadError)
	ProblemUnreachable = ProblemKind(HealthUnreachable)
	// ProblemTooFewReplicas means that the metadata itself names fewer than 3 volumes for a chunk.
	ProblemTooFewReplicas ProblemKind = "too-few-replicas"
	ProblemOrphan         ProblemKind = "orphan"
	// ProblemUncheckedVolume means that a volume could not be searched for orphans.
	ProblemUncheckedVolume ProblemKind = "unchecked-volume"
	// ProblemSeveralOwners means that several cells serve the same slots, so a key can have two histories.
	ProblemSeveralOwners ProblemKind = "several-owners"
)

// Problem is one finding.
type Problem struct {
	Kind ProblemKind `json:"kind"`
	// Cell is nil unless several cells were checked.
	Cell   *uint32 `json:"cell,omitempty"`
	Bucket string  `json:"bucket,omitempty"`
	Key    string  `json:"key,omitempty"`
	Version
	// UploadID is set if the problem is in a part of an open multipart upload.
	UploadID string `json:"upload_id,omitempty"`
	Volume   string `json:"volume,omitempty"`
	Detail   string `json:"detail"`
}

// Result is the outcome of CheckCluster. Its JSON form is the output of 'zalstore fsck --json'.
type Result struct {
	IsDeep      bool   `json:"deep"`
	KeyCount    int    `json:"key_count"`
	ChunkCount  int    `json:"chunk_count"`
	ObjectBytes uint64 `json:"object_bytes"`
	// NoncurrentCount and NoncurrentBytes describe the noncurrent versions, which KeyCount and ObjectBytes omit. Each
	// counts as a key in the numbers of lost, recoverable and unreachable keys.
	NoncurrentCount int    `json:"noncurrent_version_count"`
	NoncurrentBytes uint64 `json:"noncurrent_version_bytes"`
	// OpenPartCount is the number of finished parts of open multipart uploads. ChunkCount includes their chunks,
	// and the completion records.
	OpenPartCount int `json:"open_part_count"`
	// StoredReplicaCount is the number of replicas that the search for orphans found on the volumes.
	StoredReplicaCount int `json:"stored_replica_count"`
	// RetainedReplicaCount is the number of those that no key refers to, but that are kept since a restore.
	RetainedReplicaCount int `json:"retained_replica_count"`
	// IsRetaining means that volumes retain replicas since a restore, so the metadata may not know every volume.
	IsRetaining bool `json:"is_retaining"`
	// LostKeyCount is the number of keys with a chunk of which every replica is missing, corrupt or on a replaced disk.
	LostKeyCount int `json:"lost_key_count"`
	// RecoverableKeyCount is the number of keys that would be lost, but of which a volume may retain a replica.
	RecoverableKeyCount int `json:"recoverable_key_count"`
	// UnreachableKeyCount is the number of other keys that cannot be read now.
	UnreachableKeyCount int `json:"unreachable_key_count"`
	// UnreadableChunkCount is the number of chunks of which no replica is both reachable and intact, and
	// LostChunkCount the number of those that are lost. Both include the parts of open uploads.
	UnreadableChunkCount int `json:"unreadable_chunk_count"`
	LostChunkCount       int `json:"lost_chunk_count"`
	// CopiedSlotCount is the number of slots of which a cell has rows without owning them. Those rows are not checked.
	CopiedSlotCount int `json:"copied_slot_count,omitempty"`
	// SkippedSlots holds the slots that the cell has not owned throughout the check.
	SkippedSlots slot.Set `json:"-"`
	// SharedDomainCount is the number of chunks with ProblemSharedDomain.
	SharedDomainCount int `json:"shared_domain_count"`
	ProblemCount      int `json:"problem_count"`
	// Problems holds the first 1,000 problems.
	Problems []Problem `json:"problems"`

	// unreadableRecordCount is the number of completion records without a readable replica.
	unreadableRecordCount int
}

func (r *Result) addProblem(problem Problem) {
	if r.ProblemCount++; len(r.Problems) < maxListedProblems {
		r.Problems = append(r.Problems, problem)
	}
}

func (r *Result) addObject(report *ObjectReport) {
	switch {
	case report.entry.Owner.IsCompletionRecord():
	case report.isPart():
		r.OpenPartCount++
	case report.getVersion().IsNoncurrent:
		r.NoncurrentCount++
		r.NoncurrentBytes += report.entry.Object.Size
	default:
		r.KeyCount++
		r.ObjectBytes += report.entry.Object.Size
	}
	if r.ChunkCount += len(report.listChunks()); report.IsHealthy {
		return
	}
	r.addSharedDomains(report)
	switch {
	case report.isPart():
	case report.Availability == AvailabilityLost:
		r.LostKeyCount++
	case report.Availability == AvailabilityRecoverable:
		r.RecoverableKeyCount++
	case report.Availability == AvailabilityUnreachable:
		r.UnreachableKeyCount++
	}
	for index := range report.listChunks() {
		r.addChunkProblems(report, index)
	}
}

func (r *Result) addChunkProblems(report *ObjectReport, chunkIndex int) {
	chunk, owner := report.listChunks()[chunkIndex], report.entry.Owner
	intactCount, earlierCount := chunk.countIntactVolumes(), r.ProblemCount
	if chunk.StripeError != "" {
		r.addProblem(Problem{
			Kind: ProblemUnverifiedStripe, Bucket: owner.Bucket, Key: owner.Key, Version: report.getVersion(),
			Detail: fmt.Sprintf("chunk %d: %s", chunkIndex, chunk.StripeError),
		})
	}
	if intactCount >= chunk.layout.CountShards() {
		return
	}
	problem := Problem{
		Kind: ProblemTooFewReplicas, Bucket: owner.Bucket, Key: owner.Key, Version: report.getVersion(),
		Detail: fmt.Sprintf("chunk %s has %d of %d %s",
			report.formatChunkIndex(chunkIndex), intactCount, chunk.layout.CountShards(), chunk.getShardNoun()),
	}
	switch availability := report.getChunkAvailability(chunk); {
	case availability == AvailabilityReadable && len(chunk.FormerReplicas) > 0:
		problem.Detail += ", and is read from a former replica"
	case availability == AvailabilityReadable:
	case owner.IsCompletionRecord():
		problem.Detail += "; it is no content, and completing or aborting the upload frees it"
	case chunkIndex == len(report.Chunks):
		r.unreadableRecordCount++
		problem.Detail += "; it is no content, and a copy of the key onto itself replaces it"
	default:
		problem.Detail += ", and is " + string(availability)
		if r.UnreadableChunkCount++; availability == AvailabilityLost {
			r.LostChunkCount++
		}
	}
	if report.isPart() {
		problem.UploadID = protocol.FormatUploadID(owner.UploadId)
		problem.Detail = fmt.Sprintf("open upload %s: %s", problem.UploadID, problem.Detail)
		if !owner.IsCompletionRecord() {
			problem.Detail = fmt.Sprintf("part %d of %s", report.entry.PartNumber, problem.Detail)
		}
	}
	for _, replica := range chunk.Replicas {
		if replica.Health != HealthOK {
			problem.Kind, problem.Volume = ProblemKind(replica.Health), replica.VolumeName
			r.addProblem(problem)
		}
	}
	if r.ProblemCount == earlierCount {
		r.addProblem(problem)
	}
}

// GetError returns nil if the check found no problem. The error wraps ErrContentLost or else ErrContentUnreachable if
// some chunk is in that state.
func (r *Result) GetError() error {
	problems := english.Plural(r.ProblemCount, "problem", "")
	switch {
	case r.LostChunkCount > 0:
		return fmt.Errorf("found %s; %w: %s", problems, ErrContentLost, english.Plural(r.LostChunkCount, "chunk", ""))
	case r.UnreadableChunkCount > 0:
		return fmt.Errorf("found %s; %w: %s",
			problems, ErrContentUnreachable, english.Plural(r.UnreadableChunkCount, "chunk", ""))
	case r.ProblemCount > 0:
		return fmt.Errorf("found %s", problems)
	default:
		return nil
	}
}

func (r *Result) formatSummary() string {
	checked := fmt.Sprintf("%d %s (%s)",
		r.KeyCount, english.PluralWord(r.KeyCount, "key", ""), humanize.IBytes(r.ObjectBytes))
	if count := r.NoncurrentCount; count > 0 {
		checked += fmt.Sprintf(", %d noncurrent %s (%s)",
			count, english.PluralWord(count, "version", ""), humanize.IBytes(r.NoncurrentBytes))
	}
	return fmt.Sprintf("%s and %d stored replicas checked, problems: %d", checked, r.StoredReplicaCount, r.ProblemCount)
}

// WriteText writes the result with tab-separated columns.
func (r *Result) WriteText(table io.Writer) {
	if r.ProblemCount > 0 {
		fmt.Fprintln(table, "PROBLEM\tVOLUME\tOBJECT\tDETAIL")
	}
	for _, problem := range r.Problems {
		object := "-"
		if problem.Key != "" {
			object = fmt.Sprintf("%q", problem.Bucket+"/"+problem.Key)
		}
		if problem.VersionID != "" {
			object += " version " + problem.formatVersion()
		}
		if problem.Cell != nil {
			problem.Detail = fmt.Sprintf("cell %d: %s", *problem.Cell, problem.Detail)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", problem.Kind, problem.Volume, object, problem.Detail)
	}
	if omittedCount := r.ProblemCount - len(r.Problems); omittedCount > 0 {
		fmt.Fprintf(table, "... and %d more\n", omittedCount)
	}
	if r.UnreadableChunkCount > 0 {
		fmt.Fprintf(table, "Chunks without a readable replica: %d lost, %d unreachable\n",
			r.LostChunkCount, r.UnreadableChunkCount-r.LostChunkCount)
	}
	if r.UnreachableKeyCount > 0 {
		fmt.Fprintf(table, "Keys that are unreachable and may be intact: %d (--unreachable-keys lists them)\n",
			r.UnreachableKeyCount)
	}
	if r.RecoverableKeyCount > 0 {
		fmt.Fprintf(table, "Keys that 'zalstore retained recover' may restore: %d (--unreachable-keys lists them)\n",
			r.RecoverableKeyCount)
	}
	if r.SharedDomainCount > 0 {
		fmt.Fprintf(table, "Chunks with several replicas in one failure domain: %d\n", r.SharedDomainCount)
	}
	if r.LostKeyCount > 0 {
		fmt.Fprintf(table, "Keys whose content is lost: %d (--lost-keys lists them)\n", r.LostKeyCount)
	}
	if r.LostKeyCount > 0 && r.IsRetaining {
		fmt.Fprintln(table, "A volume that was added after the backup may still hold them. The restored cluster does not "+
			"know such a volume until it starts with --move-to-cluster.")
	}
	if r.RetainedReplicaCount > 0 {
		fmt.Fprintf(table, "Replicas retained since a restore: %d ('zalstore retained list' lists them)\n",
			r.RetainedReplicaCount)
	}
	if r.CopiedSlotCount > 0 {
		fmt.Fprintf(table, "Copies of slots in other cells than their owner, which were not checked: %d\n", r.CopiedSlotCount)
	}
	if r.OpenPartCount > 0 {
		fmt.Fprintf(table, "Parts of open uploads checked: %d\n", r.OpenPartCount)
	}
	fmt.Fprintln(table, r.formatSummary())
}
