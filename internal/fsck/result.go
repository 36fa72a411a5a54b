package fsck

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"github.com/zalvora/zalstore/internal/protocol"
)

const maxListedProblems = 1000

// ProblemKind classifies a Problem.
type ProblemKind string

// Values of ProblemKind.
const (
	ProblemDamaged     = ProblemKind(HealthDamaged)
	ProblemUnreachable = ProblemKind(HealthUnreachable)
	// ProblemTooFewReplicas means that the metadata itself names fewer than 3 volumes for a chunk.
	ProblemTooFewReplicas ProblemKind = "too-few-replicas"
	ProblemOrphan         ProblemKind = "orphan"
	// ProblemUncheckedVolume means that a volume could not be searched for orphans.
	ProblemUncheckedVolume ProblemKind = "unchecked-volume"
)

// Problem is one finding.
type Problem struct {
	Kind   ProblemKind `json:"kind"`
	Bucket string      `json:"bucket,omitempty"`
	Key    string      `json:"key,omitempty"`
	Volume string      `json:"volume,omitempty"`
	Detail string      `json:"detail"`
}

// Result is the outcome of CheckCluster. Its JSON form is the output of 'zalstore fsck --json'.
type Result struct {
	IsDeep      bool   `json:"deep"`
	KeyCount    int    `json:"key_count"`
	ChunkCount  int    `json:"chunk_count"`
	ObjectBytes uint64 `json:"object_bytes"`
	// StoredReplicaCount is the number of replicas that the search for orphans found on the volumes.
	StoredReplicaCount int `json:"stored_replica_count"`
	// RetainedReplicaCount is the number of those that no key refers to, but that are kept since a restore.
	RetainedReplicaCount int `json:"retained_replica_count"`
	// LostKeyCount is the number of keys with a chunk that is missing or corrupt on all of its volumes.
	LostKeyCount int `json:"lost_key_count"`
	// UnreadableChunkCount is the number of chunks of which no replica is both reachable and intact.
	UnreadableChunkCount int `json:"unreadable_chunk_count"`
	ProblemCount         int `json:"problem_count"`
	// Problems holds the first 1,000 problems.
	Problems []Problem `json:"problems"`
}

func (r *Result) addProblem(problem Problem) {
	if r.ProblemCount++; r.ProblemCount <= maxListedProblems {
		r.Problems = append(r.Problems, problem)
	}
}

func (r *Result) addObject(report *ObjectReport) {
	r.KeyCount++
	r.ChunkCount += len(report.Chunks)
	r.ObjectBytes += report.Size
	if report.isLost() {
		r.LostKeyCount++
	}
	for index, chunk := range report.Chunks {
		intactCount, earlierCount := chunk.countIntactVolumes(), r.ProblemCount
		if intactCount >= protocol.ReplicaCount {
			continue
		}
		if intactCount == 0 {
			r.UnreadableChunkCount++
		}
		detail := fmt.Sprintf("chunk %d has %d of %d replicas", index, intactCount, protocol.ReplicaCount)
		for _, replica := range chunk.Replicas {
			if replica.Health != HealthOK {
				r.addProblem(Problem{Kind: ProblemKind(replica.Health), Bucket: report.Bucket, Key: report.Key, Volume: replica.VolumeName, Detail: detail})
			}
		}
		if r.ProblemCount == earlierCount {
			r.addProblem(Problem{Kind: ProblemTooFewReplicas, Bucket: report.Bucket, Key: report.Key, Detail: detail})
		}
	}
}

func (r *Result) formatSummary() string {
	return fmt.Sprintf("%d keys (%s) and %d stored replicas checked, problems: %d",
		r.KeyCount, humanize.IBytes(r.ObjectBytes), r.StoredReplicaCount, r.ProblemCount)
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
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", problem.Kind, problem.Volume, object, problem.Detail)
	}
	if omittedCount := r.ProblemCount - len(r.Problems); omittedCount > 0 {
		fmt.Fprintf(table, "... and %d more\n", omittedCount)
	}
	if r.UnreadableChunkCount > 0 {
		fmt.Fprintf(table, "Chunks without a readable replica: %d\n", r.UnreadableChunkCount)
	}
	if r.LostKeyCount > 0 {
		fmt.Fprintf(table, "Keys whose content is lost: %d (--lost-keys lists them)\n", r.LostKeyCount)
	}
	if r.RetainedReplicaCount > 0 {
		fmt.Fprintf(table, "Replicas retained since a restore: %d ('zalstore retained list' lists them)\n", r.RetainedReplicaCount)
	}
	fmt.Fprintln(table, r.formatSummary())
}
