package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	enable  = Operation{Kind: KindConfigure, Versioning: versioningEnabled, Outcome: OutcomeOK}
	suspend = Operation{Kind: KindConfigure, Versioning: versioningSuspended, Outcome: OutcomeOK}
)

// newAnswer returns an operation on version, which is "ID:ETAG", or "ID" for a delete marker.
func newAnswer(kind Kind, version string, outcome Outcome, changes ...func(*Operation)) Operation {
	id, etag, _ := strings.Cut(version, ":")
	operation := newOperation(kind, etag, outcome, changes...)
	operation.VersionID = id
	return operation
}

func newSuccess(kind Kind, version string, changes ...func(*Operation)) Operation {
	return newAnswer(kind, version, OutcomeOK, changes...)
}

func newVersionListing(versions ...string) Operation {
	listing := Operation{Kind: KindListVersions, Outcome: OutcomeOK}
	for index, version := range versions {
		id, etag, _ := strings.Cut(version, ":")
		listing.Versions = append(listing.Versions, Version{Key: "k", ID: id, ETag: etag, IsLatest: index == 0})
	}
	return listing
}

// checkSequence lets each operation take 1 ns, and begin 1 ns after the previous one unless its CallTime is later.
func checkSequence(operations ...Operation) error {
	var lastTime time.Duration
	for index := range operations {
		operation := &operations[index]
		operation.CallTime = max(operation.CallTime, lastTime+1)
		lastTime = operation.CallTime + 1
		operation.ReturnTime = max(operation.ReturnTime, lastTime)
	}
	return Check(operations)
}

// contrast is a history that is linearizable if it ends with legal, and not if it ends with illegal.
type contrast struct {
	start          []Operation
	legal, illegal Operation
}

func checkContrasts(t *testing.T, contrasts map[string]contrast) {
	for name, test := range contrasts {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, checkSequence(append(slices.Clone(test.start), test.legal)...))
			require.ErrorIs(t, checkSequence(append(slices.Clone(test.start), test.illegal)...), ErrNotLinearizable)
		})
	}
}

func TestCheckOfVersions(t *testing.T) {
	putA, putB, putNull := newSuccess(KindPut, "1:a"), newSuccess(KindPut, "2:b"), newSuccess(KindPut, ":n")
	addMarker, getNone := newSuccess(KindDelete, "3"), newOperation(KindGet, "", OutcomeNotFound)
	getA, getB, list := newSuccess(KindGet, "1:a"), newSuccess(KindGet, "2:b"), newVersionListing
	unknownB, unknownDelete := newOperation(KindPut, "b", OutcomeUnknown), newOperation(KindDelete, "", OutcomeUnknown)
	ifAbsent := func(o *Operation) { o.Condition.IfAbsent = true }
	twoLatest, unknownSuspend := list("2:b", "1:a"), suspend
	twoLatest.Versions[1].IsLatest, unknownSuspend.Outcome = true, OutcomeUnknown

	checkContrasts(t, map[string]contrast{
		"overwrite loses a version": {[]Operation{enable, putA, putB}, list("2:b", "1:a"), list("2:b")},
		"listing is out of order":   {[]Operation{enable, putA, putB}, list("2:b", "1:a"), list("1:a", "2:b")},
		"two versions are latest":   {[]Operation{enable, putA, putB}, getB, twoLatest},
		"ID repeats":                {[]Operation{enable, putA}, putB, newSuccess(KindPut, "1:b")},
		"get reports another ID":    {[]Operation{enable, putA, putB}, getB, newSuccess(KindGet, "1:b")},
		"put ignores versioning":    {[]Operation{enable}, putA, putNull},
		"put ignores suspension":    {[]Operation{enable, suspend}, putNull, putA},
		"ID without versioning":     {nil, putNull, putA},
		"delete adds no marker":     {[]Operation{enable, putA}, addMarker, newSuccess(KindDelete, "")},
		"marker hides nothing":      {[]Operation{enable, putA, addMarker}, getNone, getA},
		"marker removes a version":  {[]Operation{enable, putA, addMarker}, list("3", "1:a"), list("3")},
		"null version is lost":      {[]Operation{putNull, enable, putA}, list("1:a", "null:n"), list("1:a")},
		"unknown suspension":        {[]Operation{enable, unknownSuspend, putA}, putNull, list()},
		"unknown put applies twice": {[]Operation{enable, unknownB}, list("2:b"), list("4:b", "2:b")},
		"unknown put goes back":     {[]Operation{enable, putA, unknownB}, list("2:b", "1:a"), list("1:a", "2:b")},
		"unknown put changes ID":    {[]Operation{enable, unknownB, list(), getB}, list("2:b"), list("4:b")},
		"unknown marker vanishes":   {[]Operation{enable, putA, unknownDelete, getNone}, list("3", "1:a"), list("1:a")},
		"marker blocks a creation": {
			[]Operation{enable, putA, addMarker},
			newSuccess(KindPut, "2:b", ifAbsent), newOperation(KindPut, "b", OutcomePreconditionFailed, ifAbsent),
		},
		"noncurrent version is not found": {
			[]Operation{enable, putA, putB}, newSuccess(KindGetVersion, "1:a"), newAnswer(KindGetVersion, "1", OutcomeNotFound),
		},
		"get ignores the ID": {
			[]Operation{enable, putA, putB}, newSuccess(KindGetVersion, "2:b"), newSuccess(KindGetVersion, "1:b"),
		},
		"marker is not found": {
			[]Operation{enable, addMarker},
			newAnswer(KindGetVersion, "3", OutcomeDeleteMarker), newAnswer(KindGetVersion, "3", OutcomeNotFound),
		},
		"deleted version returns": {
			[]Operation{enable, putA, putB, newSuccess(KindDeleteVersion, "1")}, list("2:b"), list("2:b", "1:a"),
		},
		"previous version does not become current": {
			[]Operation{enable, putA, addMarker, newSuccess(KindDeleteVersion, "3")}, getA, getNone,
		},
		"refused delete of a version applies": {
			[]Operation{enable, putA, putB, newAnswer(KindDeleteVersion, "2", OutcomeRefused)}, getB, getA,
		},
		"unknown delete of a version is undone": {
			[]Operation{enable, putA, putB, newAnswer(KindDeleteVersion, "2", OutcomeUnknown), getB, getA}, getA, getB,
		},
		"two null versions": {
			[]Operation{putNull, enable, putA, suspend, newSuccess(KindPut, "null:b")},
			list("null:b", "1:a"), list("null:b", "1:a", "null:n"),
		},
		"null marker removes another version": {
			[]Operation{putNull, enable, putA, suspend, newSuccess(KindDelete, "null")}, list("null", "1:a"), list("null"),
		},
	})

	corruptGet := newSuccess(KindGetVersion, "1:a", func(o *Operation) { o.Received.CRC32++ })
	require.ErrorIs(t, checkSequence(enable, putA, putB, corruptGet), ErrWrongContent)
	unsorted := list("2:b", "1:a")
	unsorted.Versions[1].Key = "j"
	require.ErrorIs(t, checkSequence(unsorted), ErrInvalidResponse)
}

func TestCheckDecidesManyWritesWithUnknownOutcomes(t *testing.T) {
	start, versions := []Operation{enable}, []string{}
	for _, name := range strings.Split("abcdef", "") {
		start = append(start, newOperation(KindPut, name, OutcomeUnknown), newOperation(KindDelete, "", OutcomeUnknown))
		versions = append(versions, "put-"+name+":"+name, "marker-"+name)
	}
	legal, illegal := newVersionListing(versions...), newVersionListing(append(versions, "surplus-marker")...)
	checkContrasts(t, map[string]contrast{"marker without a delete": {start, legal, illegal}})
}
