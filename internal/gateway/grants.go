package gateway

import (
	"slices"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// access is what an operation requires of its caller.
type access int

const (
	// accessUnsigned requires no request signature. A form carries its signature in the body.
	accessUnsigned access = iota
	// accessAnyKey requires a valid access key, but no grant.
	accessAnyKey
	// accessRead reads the existence or the configuration of a bucket.
	accessRead
	accessGet
	accessList
	// accessParts lists the parts of an upload, which its writer needs in order to resume it.
	accessParts
	// Writes follow.
	accessPut
	// accessAnyDelete admits a request of which deleteIfGranted then checks each delete.
	accessAnyDelete
	accessDelete
	accessDeleteVersion
	accessConfigure
	accessAdminister
)

// sufficientActions holds the actions of which a grant needs one.
var sufficientActions = [...]client.Actions{
	accessRead:          ^client.Actions(0),
	accessGet:           client.ActionGet,
	accessList:          client.ActionList,
	accessParts:         client.ActionList | client.ActionPut,
	accessPut:           client.ActionPut,
	accessDelete:        client.ActionDelete,
	accessDeleteVersion: client.ActionDeleteVersion,
	accessAnyDelete:     client.ActionDelete | client.ActionDeleteVersion,
	accessConfigure:     client.ActionConfigure,
	accessAdminister:    client.ActionAdminister,
}

func (a access) isWrite() bool {
	return a >= accessPut
}

func (k *accessKey) hasAccess(bucket string, access access) bool {
	return access == accessAnyKey || slices.ContainsFunc(k.Grants, func(grant client.Grant) bool {
		return (grant.Bucket == bucket || grant.Bucket == client.AllBuckets) &&
			grant.GetAllowedActions()&sufficientActions[access] != 0
	})
}

func (k *accessKey) checkAccess(bucket string, access access) error {
	if k.hasAccess(bucket, access) {
		return nil
	}
	return s3error.AccessDenied.Errorf("the access key %s has no grant to %s in the bucket %q",
		k.ID, strings.ReplaceAll(sufficientActions[access].String(), ",", " or "), bucket)
}
