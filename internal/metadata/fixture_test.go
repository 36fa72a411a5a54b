package metadata

import (
	"crypto/md5"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/disktest"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m)
}

const (
	testBucket         = "photos"
	testDirectory      = "/metadata"
	testVolumeCount    = 4
	testDeadlineMillis = 30_000
)

// testLimits make short tests seal generations and leave sweeps unfinished.
var testLimits = state.Limits{OutcomesPerGeneration: 4, RowsPerCommand: 4}

// testingT is the part of testing.T that rapid.T has too.
type testingT interface {
	require.TestingT
	Cleanup(func())
}

// fixture plays the leader of one store: it numbers entries, transactions and requests.
type fixture struct {
	*Store
	t          testingT
	fs         *disktest.FS
	limits     state.Limits
	cacheBytes int64

	log            []consensus.Entry
	term, sequence uint64
	// version is the cluster version of the next entry.
	version      protocol.ClusterVersion
	logTime      int64
	requestCount int
	// effects belongs to the last Apply or RestoreCheckpoint.
	effects *state.Effects
}

func newEmptyFixture(t testingT, limits state.Limits) *fixture {
	f := &fixture{t: t, fs: disktest.New(), limits: limits, cacheBytes: 1 << 20, term: 1}
	f.version = protocol.SupportedClusterVersion
	f.open()
	t.Cleanup(func() { _ = f.Close() })
	return f
}

// newFixture returns a store with testBucket and testVolumeCount volumes.
func newFixture(t testingT, limits state.Limits) *fixture {
	return newFixtureAtVersion(t, limits, protocol.SupportedClusterVersion)
}

func newFixtureAtVersion(t testingT, limits state.Limits, version protocol.ClusterVersion) *fixture {
	f := newEmptyFixture(t, limits)
	f.version = version
	f.applyEntries(f.appendEntry(f.newSetupCommands(testVolumeCount)...))
	return f
}

func (f *fixture) newSetupCommands(volumeCount int) []*protocol.Command {
	creation := &protocol.CreateBucket{Bucket: testBucket}
	commands := []*protocol.Command{
		f.newMutationCommand(&protocol.Mutation{Operation: &protocol.Mutation_CreateBucket{CreateBucket: creation}}),
	}
	for index := range volumeCount {
		commands = append(commands, newRegistration(index+1))
	}
	return commands
}

func (f *fixture) getOptions() Options {
	return Options{
		FS: f.fs, Directory: testDirectory, CacheBytes: f.cacheBytes, limits: f.limits,
		OnEffects: func(effects *state.Effects) { f.effects = effects },
	}
}

func (f *fixture) open() {
	store, err := Open(f.getOptions())
	require.NoError(f.t, err)
	f.Store = store
}

// reopenOn continues on the disk image that a crash has left.
func (f *fixture) reopenOn(image *disktest.FS) {
	_ = f.Close() // The old disk may refuse writes.
	f.fs = image
	f.open()
}

// restart rebuilds all of the store's memory from its rows.
func (f *fixture) restart() {
	require.NoError(f.t, f.Flush())
	f.reopenOn(f.fs.Crash(nil))
}

func (f *fixture) tryApplyEntries(entries []consensus.Entry) ([]any, error) {
	return f.startEntries(entries)()
}

func (f *fixture) startEntries(entries []consensus.Entry) (finish func() ([]any, error)) {
	last := entries[len(entries)-1]
	return f.StartApply(entries, consensus.AppliedState{
		Index: last.Index, Term: last.Term, ClusterVersion: last.ClusterVersion, Group: fmt.Append(nil, last.LogTime),
	})
}

func (f *fixture) applyEntries(entries []consensus.Entry) []any {
	results, err := f.tryApplyEntries(entries)
	require.NoError(f.t, err)
	return results
}

// applyOverlapped applies entries in batches of batchSize, each of which starts while its predecessor finishes.
func (f *fixture) applyOverlapped(entries []consensus.Entry, batchSize int) (results []any) {
	var finishing errgroup.Group
	for batch := range slices.Chunk(entries, batchSize) {
		finish := f.startEntries(batch)
		require.NoError(f.t, finishing.Wait())
		finishing.Go(func() error {
			added, err := finish()
			results = append(results, added...)
			return err
		})
	}
	require.NoError(f.t, finishing.Wait())
	return results
}

func (f *fixture) appendEntry(commands ...*protocol.Command) []consensus.Entry {
	entry := consensus.Entry{Index: uint64(len(f.log) + 1), Term: f.term, LogTime: f.logTime, UnixMillis: f.logTime}
	entry.ClusterVersion = f.version
	for _, command := range commands {
		encoded, err := command.MarshalVT()
		require.NoError(f.t, err)
		entry.Commands = append(entry.Commands, encoded)
	}
	f.log = append(f.log, entry)
	return f.log[len(f.log)-1:]
}

func (f *fixture) apply(command *protocol.Command) *protocol.Outcome {
	return f.applyEntries(f.appendEntry(command))[0].(*protocol.Outcome)
}

func (f *fixture) mustSucceed(outcome *protocol.Outcome) *protocol.Outcome {
	require.Equal(f.t, protocol.Code_OK, outcome.Code, outcome.Message)
	return outcome
}

func (f *fixture) startTerm() {
	f.term, f.sequence = f.term+1, 0
	f.applyEntries(f.appendEntry())
}

func makeRequestID(name string) []byte {
	id := md5.Sum([]byte(name))
	return id[:]
}

// getSenderVersion returns the supported version of the requests and votes that the fixture creates.
func (f *fixture) getSenderVersion() protocol.ClusterVersion {
	return f.version
}

func (f *fixture) newRequest() *protocol.Request {
	f.requestCount++
	return &protocol.Request{
		Id: makeRequestID(fmt.Sprint(f.requestCount)), DeadlineLogTime: f.logTime + testDeadlineMillis,
		SupportedVersion: f.getSenderVersion(),
	}
}

// newMutationCommand gives mutation a new request unless it has one.
func (f *fixture) newMutationCommand(mutation *protocol.Mutation) *protocol.Command {
	if mutation.Request == nil {
		mutation.Request = f.newRequest()
	}
	return &protocol.Command{Operation: &protocol.Command_Mutation{Mutation: mutation}}
}

func (f *fixture) mutate(mutation *protocol.Mutation) *protocol.Outcome {
	return f.apply(f.newMutationCommand(mutation))
}

// newPrepare returns the next transaction, which writes key to volumes 1 to 3. Its MD5 is its sequence number.
func (f *fixture) newPrepare(key string) *protocol.Prepare {
	f.sequence++
	return &protocol.Prepare{
		TransactionId: protocol.NewTransactionID(f.term, f.sequence),
		VolumeIds:     []protocol.VolumeID{1, 2, 3},
		Write: &protocol.ChunkWrite{
			Request: f.newRequest(), Owner: &protocol.Owner{Bucket: testBucket, Key: key}, Size: 10, Checksum: 7,
			Digests: &protocol.Digests{Md5: []byte{byte(f.sequence)}},
		},
	}
}

// newCommit returns a commit with the votes that the volumes would cast now. Their log position is the sequence number.
func (f *fixture) newCommit(prepare *protocol.Prepare) *protocol.Commit {
	commit := &protocol.Commit{TransactionId: prepare.TransactionId, Request: prepare.Write.Request}
	for _, id := range prepare.VolumeIds {
		commit.Votes = append(commit.Votes, &protocol.Vote{
			VolumeId: id, Epoch: f.GetVolume(id).GetEpoch(), Checksum: prepare.Write.Checksum,
			LogPosition: uint64(prepare.TransactionId & protocol.MaxSequence), SupportedVersion: f.getSenderVersion(),
		})
	}
	return commit
}

func (f *fixture) putObject(key string) *protocol.Prepare {
	prepare := f.newPrepare(key)
	f.mustSucceed(f.apply(wrapPrepare(prepare)))
	f.mustSucceed(f.apply(wrapCommit(f.newCommit(prepare))))
	return prepare
}

// mutateAll applies one mutation for each of keys, in one entry.
func (f *fixture) mutateAll(keys []string, newMutation func(key string) *protocol.Mutation) {
	var commands []*protocol.Command
	for _, key := range keys {
		commands = append(commands, f.newMutationCommand(newMutation(key)))
	}
	for _, result := range f.applyEntries(f.appendEntry(commands...)) {
		f.mustSucceed(result.(*protocol.Outcome))
	}
}

func makeKeys(prefix string, count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%08d", prefix, index)
	}
	return keys
}

// getVersion returns 0 for an absent key.
func (f *fixture) getVersion(key string) uint64 {
	response, err := f.Lookup(&protocol.LookupRequest{Bucket: testBucket, Key: key})
	if protocol.GetCode(err) != protocol.Code_KEY_NOT_FOUND {
		require.NoError(f.t, err)
	}
	return response.GetObject().GetVersion()
}

func (f *fixture) getDigest() Digest {
	digest, err := f.ComputeDigest()
	require.NoError(f.t, err)
	return digest
}

// countRows returns the number of rows in each table, by the name that Dump gives it.
func (f *fixture) countRows() map[string]int {
	counts, err := readStore(f.Store, func(_ *database, r *reader) (map[string]int, error) {
		counts := map[string]int{}
		r.describeRows(func(row dumpedRow) { counts[row.Table]++ })
		return counts, nil
	})
	require.NoError(f.t, err)
	return counts
}

func wrapPrepare(prepare *protocol.Prepare) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_Prepare{Prepare: prepare}}
}

func wrapCommit(commit *protocol.Commit) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}}
}

func newAbort(id protocol.TransactionID) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_Abort{Abort: &protocol.Abort{TransactionId: id}}}
}

func newExpire() *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_Expire{Expire: &protocol.Expire{}}}
}

func newDeletionsDone(id protocol.VolumeID, cursor []byte) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_DeletionsDone{
		DeletionsDone: &protocol.DeletionsDone{VolumeId: id, Cursor: cursor},
	}}
}

func newRegistration(number int) *protocol.Command {
	registration := &protocol.RegisterVolume{
		DiskId: fmt.Appendf(nil, "d%d", number), Address: fmt.Sprintf("v%d", number),
		SupportedVersion: protocol.SupportedClusterVersion,
	}
	return &protocol.Command{Operation: &protocol.Command_RegisterVolume{RegisterVolume: registration}}
}

func newPutEmpty(key string) *protocol.Mutation {
	return &protocol.Mutation{Operation: &protocol.Mutation_PutEmptyObject{
		PutEmptyObject: &protocol.PutEmptyObject{Bucket: testBucket, Key: key},
	}}
}

func newDelete(key string) *protocol.Mutation {
	return &protocol.Mutation{
		Operation: &protocol.Mutation_DeleteObject{DeleteObject: &protocol.DeleteObject{Bucket: testBucket, Key: key}},
	}
}

func newCreateUpload(key string, isMultipart bool) *protocol.Mutation {
	upload := &protocol.Upload{Bucket: testBucket, Key: key, IsMultipart: isMultipart}
	return &protocol.Mutation{
		Operation: &protocol.Mutation_CreateUpload{CreateUpload: &protocol.CreateUpload{Upload: upload}},
	}
}

func wrapListObjects(query *protocol.ListObjects) *protocol.Query {
	return &protocol.Query{Operation: &protocol.Query_ListObjects{ListObjects: query}}
}
