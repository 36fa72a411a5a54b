package metadata

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/testutil/longtest"
)

// TestScripts runs testdata/scripts. Each file starts with the bucket "photos" and volumes 1 to 4 (disks d1 to d4 at
// addresses v1 to v4), in term 1 at log time 0. Each input line of a "run" directive is one step; see runStep.
// Transaction IDs are written term.sequence, part IDs number#sequence, and version IDs term.sequence+counter.
//
// Each file runs a second time with a restart after every step, and must give the same output. From version 3,
// its log up to each directive must give the same rows in one batch. It runs at the
// cluster versions of its directory. A file in versionN replaces those of the same name from version N on.
func TestScripts(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	versionsByDirectory := map[string][]protocol.ClusterVersion{
		"scripts": {0, 1, 2, 3}, "version0": {0}, "version1": {1, 2, 3}, "version2": {2, 3}, "version3": {3},
	}
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		t.Parallel()
		versions := versionsByDirectory[filepath.Base(filepath.Dir(path))]
		require.NotEmpty(t, versions)
		for index, version := range versions {
			replacement := fmt.Sprintf("testdata/scripts/version%d/%s", version, filepath.Base(path))
			if _, err := os.Stat(replacement); err == nil && index > 0 {
				break
			}
			newScript(t, testLimits, version).runFile(path, false)
			newScript(t, testLimits, version).runFile(path, true)
		}
	})
}

func newScript(t *testing.T, limits state.Limits, version protocol.ClusterVersion) *script {
	return &script{fixture: newFixtureAtVersion(t, limits, version), t: t, commits: map[string]*protocol.Commit{}}
}

func (s *script) runFile(path string, restarts bool) {
	datadriven.RunTest(s.t, path, func(_ *testing.T, data *datadriven.TestData) string {
		var output strings.Builder
		for line := range strings.Lines(data.Input) {
			s.effects = &state.Effects{}
			result := s.runStep(strings.TrimSpace(line))
			fmt.Fprintln(&output, shortenVersionIDs(result)+formatDecisions(s.effects))
			if restarts {
				s.restart()
			}
		}
		if !restarts && s.version >= protocol.ClusterVersion3 {
			replayed := newEmptyFixture(s.t, s.limits)
			replayed.applyEntries(s.log)
			require.Equal(s.t, s.getDigest(), replayed.getDigest(), "the rows depend on how the log is batched")
		}
		return output.String()
	})
}

type script struct {
	*fixture
	t *testing.T
	// commits holds, by transaction ID, the votes that were cast when the transaction was prepared.
	commits map[string]*protocol.Commit
	// deletionsDone acknowledges the result of the last "deletions" step that listed anything.
	deletionsDone *protocol.Command
	markedFeed    *protocol.Feed
	// expiries is the result of the last "lifecycle scan".
	expiries []*protocol.ExpireByRule
}

// runStep handles the steps whose argument is a message in text format.
func (s *script) runStep(line string) string {
	switch verb, text, _ := strings.Cut(line, " "); verb {
	case "command":
		command := parseMessage(s.t, text, &protocol.Command{})
		if registration := command.GetRegisterVolume(); registration != nil {
			registration.SupportedVersion = s.getSenderVersion()
		}
		return formatOutcome(s.apply(command))
	case "mutate":
		mutation := parseMessage(s.t, text, &protocol.Mutation{})
		if request := mutation.Request; request != nil {
			request.Id, request.SupportedVersion = makeRequestID(string(request.Id)), s.getSenderVersion()
		}
		return formatOutcome(s.mutate(mutation))
	case "lookup":
		return formatResult(s.Lookup(parseMessage(s.t, text, &protocol.LookupRequest{})))
	case "feed":
		return s.runFeedRead(text)
	case "cursors":
		return s.runCursorStep(text)
	case "lifecycle":
		return s.runLifecycleStep(text)
	case "query":
		return formatResult(s.Query(parseMessage(s.t, text, &protocol.Query{})))
	default:
		verb, arguments, err := datadriven.ParseLine(line)
		require.NoError(s.t, err)
		return s.runStepWithArguments(&datadriven.TestData{Cmd: verb, CmdArgs: arguments})
	}
}

func (s *script) runStepWithArguments(step *datadriven.TestData) string {
	switch step.Cmd {
	case "prepare":
		id, outcome := s.runPrepare(step)
		return id + " " + formatOutcome(outcome)
	case "commit":
		return s.runCommit(step.CmdArgs[0].Key, step)
	case "put":
		id, _ := s.runPrepare(step)
		return s.runCommit(id, step)
	case "abort":
		return formatOutcome(s.apply(newAbort(protocol.TransactionID(parseID(s.t, step.CmdArgs[0].Key)))))
	case "delete":
		return formatOutcome(s.mutate(newDelete(step.CmdArgs[0].Key)))
	case "get":
		return s.runGet(step.CmdArgs[0].Key)
	case "new-term":
		s.startTerm()
		return fmt.Sprint("term ", s.term)
	case "raise":
		s.version++
		s.applyEntries(s.appendEntry())
		return fmt.Sprint("cluster version ", s.GetClusterVersion())
	case "advance":
		duration, err := time.ParseDuration(step.CmdArgs[0].Key)
		require.NoError(s.t, err)
		s.logTime += duration.Milliseconds()
		s.applyEntries(s.appendEntry())
		return fmt.Sprint("log time ", s.logTime)
	case "expire":
		commandCount := 0
		for ; s.HasExpiredState(s.logTime); commandCount++ {
			s.apply(newExpire())
		}
		return fmt.Sprint("Expire commands: ", commandCount)
	case "deletions-done":
		return formatOutcome(s.apply(s.deletionsDone))
	default:
		items, err := s.runListStep(step)
		if err != nil {
			return formatResult(nil, err)
		}
		return fmt.Sprintf("%s: [%s]", step.Cmd, strings.Join(items, ", "))
	}
}

func (s *script) runListStep(step *datadriven.TestData) (items []string, err error) {
	volumeID, limit := protocol.VolumeID(1), 100
	step.MaybeScanArgs(s.t, "volume", (*uint32)(&volumeID))
	step.MaybeScanArgs(s.t, "limit", &limit)
	switch step.Cmd {
	case "in-doubt":
		for _, prepare := range s.ListInDoubt() {
			items = append(items, protocol.FormatTransactionID(prepare.TransactionId))
		}
		require.Len(s.t, items, s.CountInDoubt())
	case "resolve":
		replica := s.parseReplica(step.CmdArgs[0].Key)
		resolutions, err := s.Resolve(replica.VolumeId, []*protocol.OwnedReplica{
			{TransactionId: replica.TransactionId, Owner: s.parseOwner(step)},
		})
		return strings.Fields(strings.Trim(fmt.Sprint(resolutions), "[]")), err
	case "deletions":
		due, err := s.ListDueDeletions(volumeID, s.logTime, 10*time.Minute, limit)
		for _, id := range due.TransactionIDs {
			items = append(items, protocol.FormatTransactionID(id))
			s.deletionsDone = newDeletionsDone(volumeID, due.Cursor)
		}
		return items, err
	case "damaged":
		return s.listDamaged(), nil
	case "scan":
		isSelected := func(id protocol.VolumeID) bool { return id == volumeID }
		err = s.scanChunks(context.Background(), isSelected,
			func(owner *protocol.Owner, chunk *protocol.Chunk) error {
				items = append(items, owner.Bucket+"/"+owner.Key+" "+formatChunk(chunk))
				return nil
			})
	case "rows":
		for _, table := range step.CmdArgs {
			items = append(items, fmt.Sprint(table.Key, " ", s.countRows()[table.Key]))
		}
	default:
		s.t.Fatalf("unknown step %q", step.Cmd)
	}
	return items, err
}

// listDamaged reads pages of one replica.
func (s *script) listDamaged() (items []string) {
	for startAfter := (*protocol.Replica)(nil); ; {
		page, err := s.ListDamaged(startAfter, 1)
		require.NoError(s.t, err)
		if len(page) == 0 {
			require.Len(s.t, items, int(s.CountDamaged()))
			return items
		}
		require.Len(s.t, page, 1)
		owner := strings.TrimSpace(page[0].Owner.Key + " " + page[0].Owner.VersionId)
		items, startAfter = append(items, formatReplica(page[0].Replica)+" of "+owner), page[0].Replica
	}
}

func (s *script) parseOwner(step *datadriven.TestData) *protocol.Owner {
	owner := &protocol.Owner{Bucket: testBucket}
	step.MaybeScanArgs(s.t, "bucket", &owner.Bucket)
	step.MaybeScanArgs(s.t, "key", &owner.Key)
	step.MaybeScanArgs(s.t, "upload", &owner.UploadId)
	step.MaybeScanArgs(s.t, "index", &owner.ChunkIndex)
	if version, isSet := step.Arg("version"); isSet {
		owner.VersionId = expandIDs(version.Vals[0])
	}
	if part, isSet := step.Arg("part"); isSet {
		owner.PartId = parseID(s.t, part.Vals[0])
	}
	return owner
}

// parseReplica parses volume/transaction.
func (s *script) parseReplica(text string) *protocol.Replica {
	volumeID, transactionID, _ := strings.Cut(text, "/")
	return &protocol.Replica{VolumeId: protocol.VolumeID(parseID(s.t, volumeID)),
		TransactionId: protocol.TransactionID(parseID(s.t, transactionID))}
}

func (s *script) runPrepare(step *datadriven.TestData) (id string, outcome *protocol.Outcome) {
	prepare := s.newPrepare("")
	write := prepare.Write
	write.Owner, write.Condition = s.parseOwner(step), &protocol.Condition{IfAbsent: step.HasArg("if-absent")}
	write.Request.HasIdempotencyToken = step.HasArg("token")
	step.MaybeScanArgs(s.t, "size", &write.Size)
	step.MaybeScanArgs(s.t, "if-match", &write.Condition.IfMatch)
	for _, argument := range step.CmdArgs {
		switch argument.Key {
		case "hold":
			write.Lock = &protocol.ObjectLock{HasLegalHold: true}
		case "id":
			prepare.TransactionId = protocol.TransactionID(parseID(s.t, argument.Vals[0]))
		case "if-latest":
			write.Condition.IfLatestVersion = parseID(s.t, argument.Vals[0])
		case "request":
			write.Request.Id = makeRequestID(argument.Vals[0])
		case "replaces":
			prepare.Replaces, write.Request = s.parseReplica(argument.Vals[0]), nil
		case "volumes":
			prepare.VolumeIds = nil
			for _, value := range argument.Vals {
				prepare.VolumeIds = append(prepare.VolumeIds, protocol.VolumeID(parseID(s.t, value)))
			}
		}
	}
	id = protocol.FormatTransactionID(prepare.TransactionId)
	if s.commits[id] == nil {
		s.commits[id] = s.newCommit(prepare)
	}
	return id, s.apply(wrapPrepare(prepare))
}

func (s *script) runCommit(id string, step *datadriven.TestData) string {
	commit := s.commits[id].CloneVT()
	lastVote := commit.Votes[len(commit.Votes)-1]
	step.MaybeScanArgs(s.t, "last-voter", (*uint32)(&lastVote.VolumeId))
	step.MaybeScanArgs(s.t, "last-checksum", &lastVote.Checksum)
	return formatOutcome(s.apply(wrapCommit(commit)))
}

func (s *script) runGet(key string) string {
	response, err := s.Lookup(&protocol.LookupRequest{Bucket: testBucket, Key: key})
	if err != nil {
		return formatResult(nil, err)
	}
	object := response.Object
	result := fmt.Sprintf("size=%d etag=%s", object.Size, protocol.FormatETag(object.Digests.Md5, object.PartCount))
	for _, chunk := range response.Chunks {
		result += " " + formatChunk(chunk)
	}
	return result
}
