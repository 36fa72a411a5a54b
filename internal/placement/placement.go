// Package placement ranks volumes for a key by weighted rendezvous hashing. Only Begin and repair compute a ranking;
// everything else uses the volumes that the metadata names (R1), so the hash function is not part of any format.
package placement

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/zalvora/zalstore/internal/protocol"
)

// Candidate describes a volume to NewTable.
type Candidate struct {
	VolumeID protocol.VolumeID
	// FailureDomain groups volumes that can fail together. A volume without one forms its own domain.
	FailureDomain string
	// Weight is the volume's relative share of keys. A volume whose weight is not positive is never selected.
	Weight float64
}

// Table is an immutable set of volumes. It is safe for concurrent use.
type Table struct {
	volumes        []volume
	domainByVolume map[protocol.VolumeID]int32
	totalWeight    float64
}

type volume struct {
	id            protocol.VolumeID
	domain        int32
	idHash        uint64
	inverseWeight float64
}

// NewTable returns a table of candidates. It should include ineligible volumes too, so that Select knows the failure
// domains of existing replicas.
func NewTable(candidates []Candidate) *Table {
	table := &Table{domainByVolume: make(map[protocol.VolumeID]int32, len(candidates))}
	domainByName := map[string]int32{}
	for index, candidate := range candidates {
		name := protocol.NormalizeFailureDomain(candidate.FailureDomain)
		domain, isKnown := domainByName[name]
		if !isKnown || name == "" {
			domain = int32(index)
			domainByName[name] = domain
		}
		table.domainByVolume[candidate.VolumeID] = domain
		if candidate.Weight > 0 {
			table.totalWeight += candidate.Weight
			table.volumes = append(table.volumes, volume{
				id:            candidate.VolumeID,
				domain:        domain,
				idHash:        mixBits(uint64(candidate.VolumeID)),
				inverseWeight: 1 / candidate.Weight,
			})
		}
	}
	return table
}

// Select returns up to count volumes for the key, best first, that are not in existing and that isEligible accepts.
// Each is the highest-ranked volume among the failure domains that hold the fewest replicas so far, existing ones
// included. A nil isEligible accepts every volume; otherwise it is called only for volumes that rank high enough,
// possibly several times for one volume.
func (t *Table) Select(
	bucket, key string, count int, existing []protocol.VolumeID, isEligible func(protocol.VolumeID) bool,
) []protocol.VolumeID {
	return t.selectInRounds(math.MaxInt, bucket, key, count, existing, isEligible)
}

// SelectInNewDomains is Select without the volumes that would share a failure domain. count may be negative.
func (t *Table) SelectInNewDomains(
	bucket, key string, count int, existing []protocol.VolumeID, isEligible func(protocol.VolumeID) bool,
) []protocol.VolumeID {
	return t.selectInRounds(1, bucket, key, max(count, 0), existing, isEligible)
}

func (t *Table) selectInRounds(
	roundCount int,
	bucket, key string,
	count int,
	existing []protocol.VolumeID,
	isEligible func(protocol.VolumeID) bool,
) []protocol.VolumeID {
	var domainBuffer [2 * protocol.PutShardCount]int32
	var rankingBuffer [protocol.PutShardCount]rankedVolume
	usedDomains := domainBuffer[:0]
	for _, id := range existing {
		if domain, isKnown := t.domainByVolume[id]; isKnown {
			usedDomains = append(usedDomains, domain)
		}
	}
	keyHash := xxh3.HashStringSeed(key, xxh3.HashString(bucket))
	selected := make([]protocol.VolumeID, 0, count)
	// Each round takes at most one volume from each domain that holds at most `round` replicas. With enough domains,
	// the first round is the only one.
	for round := 0; len(selected) < count && round < roundCount && round <= len(usedDomains); round++ {
		ranking := t.rankDomains(rankingBuffer[:0], keyHash, count-len(selected), func(candidate *volume) bool {
			return countOccurrences(usedDomains, candidate.domain) <= round &&
				!slices.Contains(existing, candidate.id) && !slices.Contains(selected, candidate.id) &&
				(isEligible == nil || isEligible(candidate.id))
		})
		for _, ranked := range ranking {
			selected = append(selected, ranked.id)
			usedDomains = append(usedDomains, ranked.domain)
		}
	}
	return selected
}

type rankedVolume struct {
	id     protocol.VolumeID
	domain int32
	// score is exponentially distributed with the volume's weight as its rate. The lowest score ranks first.
	score float64
}

// rankDomains fills ranking with the best accepted volume of each of the count best failure domains, best first.
func (t *Table) rankDomains(
	ranking []rankedVolume,
	keyHash uint64,
	count int,
	accepts func(*volume) bool,
) []rankedVolume {
	// About 4 volumes per domain that is needed score below this cutoff, which spares most calls of accepts.
	if best := t.rankBelowCutoff(ranking, keyHash, count, 4*float64(count)/t.totalWeight, accepts); len(best) == count {
		return best
	}
	return t.rankBelowCutoff(ranking, keyHash, count, math.Inf(1), accepts)
}

// rankBelowCutoff is rankDomains for the volumes whose score is below cutoff.
func (t *Table) rankBelowCutoff(
	ranking []rankedVolume, keyHash uint64, count int, cutoff float64, accepts func(*volume) bool,
) []rankedVolume {
	for index := range t.volumes {
		candidate := &t.volumes[index]
		uniform := float64(int64(mixBits(keyHash^candidate.idHash)>>11)) * 0x1p-53
		// -log(1 - u) >= u, which excludes most volumes without computing the logarithm.
		if uniform*candidate.inverseWeight >= cutoff {
			continue
		}
		score := -math.Log(1-uniform) * candidate.inverseWeight
		if score >= cutoff || !accepts(candidate) {
			continue
		}
		ranking = insertRanked(ranking, rankedVolume{id: candidate.id, domain: candidate.domain, score: score}, count)
		if len(ranking) == count {
			cutoff = ranking[count-1].score
		}
	}
	return ranking
}

// insertRanked adds entry to ranking, which stays sorted, with one entry per domain and at most count entries. If
// ranking is full, entry must rank above its last element.
func insertRanked(ranking []rankedVolume, entry rankedVolume, count int) []rankedVolume {
	index := slices.IndexFunc(ranking, func(other rankedVolume) bool { return other.domain == entry.domain })
	switch {
	case index >= 0 && ranking[index].score <= entry.score:
		return ranking
	case index < 0 && len(ranking) < count:
		index, ranking = len(ranking), append(ranking, entry)
	case index < 0:
		index = count - 1
	}
	for ; index > 0 && ranking[index-1].score > entry.score; index-- {
		ranking[index] = ranking[index-1]
	}
	ranking[index] = entry
	return ranking
}

func countOccurrences(domains []int32, domain int32) int {
	count := 0
	for _, other := range domains {
		if other == domain {
			count++
		}
	}
	return count
}

// mixBits is a bijection in which every input bit affects the high output bits.
func mixBits(value uint64) uint64 {
	value *= 0x9e3779b97f4a7c15
	return (value ^ value>>32) * 0xd6e8feb86659fd93
}
