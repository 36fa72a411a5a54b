package protocol

// Size and count limits.
const (
	RequestIDBytes = 16
	MaxChunkBytes  = 8 << 20
	// StreamUnitBytes is the aligned unit in which a client reads the chunks of a large object, and in which volumes cache
	// them. It delays other reads on its connection little.
	StreamUnitBytes = 1 << 20
	MaxKeyBytes     = 1024
	// MaxHeaderBytes bounds the names and values of all headers of an object together.
	MaxHeaderBytes = 8 << 10
	// MaxTagBytes bounds TagsHeader instead, from cluster version 2. It holds 10 tags of 384 characters that take 12
	// bytes each when percent-encoded.
	MaxTagBytes = 46 << 10
	// MaxPolicyBytes bounds the document of a bucket policy, and separately its prefixes together.
	MaxPolicyBytes = 20 << 10
	// MaxChecksumBytes and MaxChecksumAlgorithmBytes bound the value and the name of an application's checksum.
	MaxChecksumBytes          = 64
	MaxChecksumAlgorithmBytes = 512
	// MinPartBytes applies to every part of a multipart upload except the last.
	MinPartBytes = 5 << 20
	// MaxPartBytes also bounds a single put.
	MaxPartBytes   = 5 << 30
	MaxPartCount   = 10_000
	MaxObjectBytes = 100 << 30
	MaxListEntries = 1000
	// DeletionQueueCount is the number of deletion queues per volume.
	DeletionQueueCount = 2
)

// MinReadingFollowerCount is the number of trusted coordinators that spare the leader all lookups. Its CPU limits puts,
// repair and every ReadIndex round, and each follower's share then grows by at most a third
// (journal/lookup-routing.md).
const MinReadingFollowerCount = 3

// MaxScanProgressBytes bounds a ScanProgress, which is part of the row that every batch of commands writes.
const MaxScanProgressBytes = 64 << 10
