package pagemerge

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/protocol"
)

type page = protocol.QueryResult

var versionQuery = &protocol.Query{Operation: &protocol.Query_ListVersions{ListVersions: &protocol.ListVersions{}}}

func formatID(number int) string {
	return fmt.Sprintf("%0*x", protocol.VersionIDLength, number)
}

// These pages end among deleted rows or those of a copy, which client.TestCellsListThePagesOfOneCluster lacks.
func TestNextPageNeitherRepeatsNorSkipsAnEntry(t *testing.T) {
	newPage := func(name string, id int, objects ...*protocol.Object) *page {
		return &page{IsTruncated: true, NextStartAfter: name, NextStartAfterVersionId: formatID(id), Objects: objects}
	}
	newer, older := &protocol.Object{Key: "k", VersionId: formatID(7)}, &protocol.Object{Key: "k", VersionId: formatID(3)}
	null := &protocol.Object{Key: "k", VersionId: protocol.NullVersionID}
	cursor := protocol.FormatListCursor("p/m")
	for name, test := range map[string]struct {
		pages    []*page
		limit    int
		expected *page
	}{
		"an entry after another cell's end waits": {
			[]*page{newPage("c", 0), {Objects: []*protocol.Object{newer}}}, 9, newPage("c", 0),
		},
		"an end within the copy of a listed key": {
			[]*page{newPage("k", 5), {Objects: []*protocol.Object{newer, older}}}, 9, newPage("k", 3, newer, older),
		},
		"the earlier of two ends within a key": {[]*page{newPage("k", 5), newPage("k", 9)}, 9, newPage("k", 9)},
		"an end within a listed prefix": {
			[]*page{newPage(cursor, 0), {CommonPrefixes: []string{"p/", "q/"}}}, 9,
			&page{IsTruncated: true, NextStartAfter: "p/", CommonPrefixes: []string{"p/"}},
		},
		"an end within a prefix that no cell has listed": {
			[]*page{newPage(cursor, 0), {CommonPrefixes: []string{"q/"}}}, 9, newPage(cursor, 0),
		},
		"a null version before an older one": {
			[]*page{{Objects: []*protocol.Object{null, older}}, {}}, 1, newPage("k", 4, null),
		},
		"a null version at its cell's end": {[]*page{newPage("k", 6, null), {}}, 1, newPage("k", 6, null)},
		"a null version that ends its key": {[]*page{newPage("x", 6, null), {}}, 1, newPage("k", 0, null)},
	} {
		actual := MergePages(versionQuery, test.pages, test.limit)
		require.True(t, test.expected.EqualVT(actual), "%s: %v", name, actual)
	}
}

func TestCellLimitsAddUpToLittleMoreThanAPage(t *testing.T) {
	require.Equal(t, 93, ComputeCellLimit(1000, 1.0/16))
	require.Equal(t, 1, ComputeCellLimit(1, 1.0/16))
	require.Equal(t, 1000, ComputeCellLimit(1000, 1))
}
