//go:build scale

package scale

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/zalvora/zalstore/internal/metadata"
	"github.com/zalvora/zalstore/internal/protocol"
)

const (
	// userCount is odd, so that multiplying by it loses no random bits.
	userCount = 39_999_999
	// photosPerRun gives table files of about the size that compactions write.
	photosPerRun = 400_000

	firstUploadUnixMillis = 1_500_000_000_000
	uploadPeriodMillis    = 300_000_000_000
)

// encryptionPrefix is the algorithm and the key ID of an ingested photo's chunkcipher.Header, which a salt completes.
var encryptionPrefix = []byte("\x01root-key\x00\x00\x00\x01")

// photoRange is a range of photo numbers whose keys ascend with the number and cover the whole key space.
type photoRange struct {
	firstNumber, count uint64
}

// library derives every photo's key and attributes from its number, so any answer can be verified without stored state.
type library struct {
	// ingested holds the photos that were loaded in bulk. All others are committed, and have random keys.
	ingested []photoRange
	// repeated replaces ingested in a store of repeated tables.
	repeated repeatedPhotos
}

// photo is a put. TransactionId, VolumeIds and modifiedUnixMillis are set only for an ingested photo.
type photo struct {
	*protocol.Prepare
	modifiedUnixMillis int64
}

// describePhoto returns a photo with a 51-byte key, a content type, an MD5 and a CRC32, as an AWS SDK uploads it.
func (l *library) describePhoto(number uint64) photo {
	if l.repeated.count > 0 {
		return l.repeated.describePhoto(number)
	}
	random := rand.NewPCG(number, 0)
	position := random.Uint64()
	rangeIndex := slices.IndexFunc(l.ingested, func(r photoRange) bool { return number-r.firstNumber < r.count })
	if rangeIndex >= 0 {
		stride := math.MaxUint64 / l.ingested[rangeIndex].count
		position = (number-l.ingested[rangeIndex].firstNumber)*stride + position%stride
	}
	user, name := bits.Mul64(position, userCount)
	result := newPhoto(fmt.Sprintf("users/%08d/%016x%016x.jpg", user, name, random.Uint64()), random)
	if rangeIndex >= 0 {
		result.setIngested(number, random)
	}
	return result
}

func newPhoto(key string, random *rand.PCG) photo {
	digests := make([]byte, 0, 24)
	for range 3 {
		digests = binary.LittleEndian.AppendUint64(digests, random.Uint64())
	}
	return photo{Prepare: &protocol.Prepare{Write: &protocol.ChunkWrite{
		Owner: &protocol.Owner{Bucket: bucketName, Key: key},
		Size:  uint32(1 + random.Uint64()%800_000), Checksum: uint32(random.Uint64()),
		Headers: []*protocol.Header{{Name: "content-type", Value: "image/jpeg"}},
		Digests: &protocol.Digests{Md5: digests[:16], ChecksumAlgorithm: "CRC32", Checksum: digests[16:20]},
	}}}
}

// setIngested sets what a commit would have chosen.
func (p *photo) setIngested(number uint64, random *rand.PCG) {
	// No leader has term 0. The odd factor permutes the IDs, which would otherwise compress better than real ones.
	p.TransactionId = protocol.NewTransactionID(0, 1+uint64(uint32(number)*2654435761))
	p.modifiedUnixMillis = int64(firstUploadUnixMillis + random.Uint64()%uploadPeriodMillis)
	p.Write.Encryption = binary.LittleEndian.AppendUint64(
		binary.LittleEndian.AppendUint64(slices.Clip(encryptionPrefix), random.Uint64()), random.Uint64())
	const groupSize = volumeCount / protocol.ReplicaCount
	p.VolumeIds = make([]protocol.VolumeID, protocol.ReplicaCount)
	for index := range p.VolumeIds {
		p.VolumeIds[index] = protocol.VolumeID(1 + uint64(index)*groupSize + random.Uint64()%groupSize)
	}
}

// addIngestedRange returns the photos of added in the form that a store ingests.
func (l *library) addIngestedRange(added photoRange) (runs []metadata.ObjectRun) {
	l.ingested = append(l.ingested, added)
	for offset := uint64(0); offset < added.count; offset += photosPerRun {
		runs = append(runs, func(yield func(*protocol.Prepare, int64) bool) {
			for index := offset; index < min(offset+photosPerRun, added.count); index++ {
				if p := l.describePhoto(added.firstNumber + index); !yield(p.Prepare, p.modifiedUnixMillis) {
					return
				}
			}
		})
	}
	return runs
}

func (p photo) verifyLookup(actual *protocol.LookupResponse, volumes []*stubVolume) error {
	if len(actual.Chunks) != 1 || len(actual.Chunks[0].Replicas) != protocol.ReplicaCount {
		return fmt.Errorf("lookup of %s returned %v, expected 1 chunk with 3 replicas", p.Write.Owner.Key, actual)
	}
	object, chunk := actual.Object, actual.Chunks[0]
	actualWrite := &protocol.ChunkWrite{
		Owner: p.Write.Owner, Size: chunk.Size, Checksum: chunk.Checksum, Headers: object.Headers, Digests: object.Digests,
	}
	if p.Write.Encryption != nil { // A committed photo has a random salt.
		actualWrite.Encryption = chunk.Encryption
	}
	isCorrect := p.Write.EqualVT(actualWrite)
	for index, id := range p.VolumeIds {
		replica := chunk.Replicas[index]
		isRepaired := volumes[id-1].isStopped.Load() && replica.VolumeId != id && replica.TransactionId > p.TransactionId
		isCorrect = isCorrect && object.ModifiedUnixMs == p.modifiedUnixMillis &&
			(isRepaired || replica.VolumeId == id && replica.TransactionId == p.TransactionId)
	}
	if !isCorrect {
		return fmt.Errorf("lookup returned %v, expected %v", actual, p.Prepare)
	}
	return nil
}
