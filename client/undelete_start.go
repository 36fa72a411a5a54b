package client

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// A version ID has a transaction ID and a counter of equal length. A put of one chunk gets its ID when it begins, with
// the counter 0. Every other change increments the counter when it takes effect.
const transactionDigitCount = protocol.VersionIDLength / 2

// excludePendingPuts lowers the transaction ID in lastID below that of the first undecided put of prefix.
func (u *undeletion) excludePendingPuts(ctx context.Context, prefix string, lastID VersionID) (VersionID, error) {
	// A query reads the undecided puts before the last ID, so the query that returned lastID could have missed one.
	result, err := u.client.query(ctx, &protocol.Query{Operation: &protocol.Query_GetBucket{
		GetBucket: &protocol.GetBucket{Bucket: u.bucket, IncludePending: true, PendingPrefix: prefix},
	}})
	pendingID := result.GetFirstPendingVersionId()
	if err != nil || !protocol.IsNumericVersionID(pendingID) || VersionID(pendingID) > lastID {
		return lastID, exportError(err)
	}
	transactionID, err := strconv.ParseUint(pendingID[:transactionDigitCount], 16, 64)
	return VersionID(fmt.Sprintf("%0*x", transactionDigitCount, transactionID-1)) + lastID[transactionDigitCount:], err
}

// followsStart reports whether the change with id may have taken effect after the start. id may be empty.
func (u *undeletion) followsStart(id VersionID) bool {
	lastID := u.result.LastVersionID
	if id <= lastID {
		return false
	}
	counter := id[min(len(id), transactionDigitCount):]
	return strings.Trim(string(counter), "0") == "" || counter > lastID[min(len(lastID), transactionDigitCount):]
}
