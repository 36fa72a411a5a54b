package gateway

import (
	"slices"
	"strings"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/internal/gateway/session"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// access is what an operation requires of its caller.
type access int

const (
	// accessUnsigned requires no request signature. A form carries its signature in the body.
	accessUnsigned access = iota
	// accessAnyKey requires a valid access key, but no grant.
	accessAnyKey
	// accessLocate reads the existence and the region of a bucket, and accessRead its configuration.
	accessLocate
	accessRead
	accessGet
	accessGetTags
	accessGetACL
	accessGetRetention
	accessGetLegalHold
	accessList
	accessListVersions
	accessListUploads
	// accessParts lists the parts of an upload, which its writer needs in order to resume it.
	accessParts
	// Writes follow.
	accessPut
	// accessAnyPut admits a form, whose key is checked once it is known.
	accessAnyPut
	accessPutTags
	accessDeleteTags
	accessPutACL
	accessPutRetention
	accessPutLegalHold
	accessAbort
	// accessAnyDelete admits a request of which deleteIfGranted then checks each delete.
	accessAnyDelete
	accessDelete
	accessDeleteVersion
	// No session has the remaining ones.
	accessConfigure
	accessAdminister
	accessBypassGovernance
)

// requirement is what an access needs.
type requirement struct {
	// grantActions holds the actions of which a grant needs one.
	grantActions client.Actions
	// A session's scope needs action on the key, or versionAction for a version. It needs one of bucketActions anywhere
	// in the bucket instead, if that is set. If all are 0, no scope suffices.
	action, versionAction, bucketActions session.Actions
}

var requirements = [...]requirement{
	accessLocate:        {^client.Actions(0), 0, 0, ^session.Actions(0)},
	accessRead:          {^client.Actions(0), 0, 0, 0},
	accessGet:           {client.ActionGet, session.GetObject, session.GetObjectVersion, 0},
	accessGetTags:       {client.ActionGet, session.GetObjectTagging, session.GetObjectVersionTagging, 0},
	accessGetACL:        {client.ActionGet, session.GetObjectACL, session.GetObjectVersionACL, 0},
	accessList:          {client.ActionList, session.ListBucket, 0, 0},
	accessListVersions:  {client.ActionList, session.ListBucketVersions, 0, 0},
	accessListUploads:   {client.ActionList, session.ListBucketMultipartUploads, 0, 0},
	accessParts:         {client.ActionList | client.ActionPut, session.ListMultipartUploadParts, 0, 0},
	accessPut:           {client.ActionPut, session.PutObject, 0, 0},
	accessAnyPut:        {client.ActionPut, 0, 0, session.PutObject},
	accessPutTags:       {client.ActionPut, session.PutObjectTagging, session.PutObjectVersionTagging, 0},
	accessDeleteTags:    {client.ActionPut, session.DeleteObjectTagging, session.DeleteObjectVersionTagging, 0},
	accessPutACL:        {client.ActionPut, session.PutObjectACL, session.PutObjectVersionACL, 0},
	accessAbort:         {client.ActionPut, session.AbortMultipartUpload, 0, 0},
	accessDelete:        {client.ActionDelete, session.DeleteObject, 0, 0},
	accessDeleteVersion: {client.ActionDeleteVersion, session.DeleteObjectVersion, 0, 0},
	accessAnyDelete: {
		client.ActionDelete | client.ActionDeleteVersion, 0, 0, session.DeleteObject | session.DeleteObjectVersion,
	},
	accessConfigure:  {client.ActionConfigure, 0, 0, 0},
	accessAdminister: {client.ActionAdminister, 0, 0, 0},

	accessGetRetention:     {client.ActionGet, session.GetObjectRetention, session.GetObjectRetention, 0},
	accessGetLegalHold:     {client.ActionGet, session.GetObjectLegalHold, session.GetObjectLegalHold, 0},
	accessPutRetention:     {client.ActionLock, session.PutObjectRetention, session.PutObjectRetention, 0},
	accessPutLegalHold:     {client.ActionLock, session.PutObjectLegalHold, session.PutObjectLegalHold, 0},
	accessBypassGovernance: {client.ActionBypassGovernance, 0, 0, 0},
}

func (a access) isWrite() bool {
	return a >= accessPut
}

// resource is the subject of an access.
type resource struct {
	// key is the prefix of a listing.
	bucket, key string
	// isVersion means that the request names a version. A delete leaves it unset, because its access says so.
	isVersion bool
}

// getResource returns what the request's target and query name.
func (r *request) getResource() resource {
	if r.key == "" {
		return resource{bucket: r.bucket, key: r.query.Get("prefix")}
	}
	return resource{r.bucket, r.key, r.query.Has(versionIDParameter)}
}

// hasAccess is the only check of grants and of a session's scope.
func (k *accessKey) hasAccess(subject resource, access access) bool {
	return access == accessAnyKey ||
		k.hasGrant(subject.bucket, access) && (k.session == nil || k.isInScope(subject, access))
}

func (k *accessKey) hasGrant(bucket string, access access) bool {
	return slices.ContainsFunc(k.Grants, func(grant client.Grant) bool {
		return (grant.Bucket == bucket || grant.Bucket == client.AllBuckets) &&
			grant.GetAllowedActions()&requirements[access].grantActions != 0
	})
}

func (k *accessKey) isInScope(subject resource, access access) bool {
	switch scope, required := k.session.Scope, &requirements[access]; {
	case scope == nil:
		return access < accessConfigure
	case required.bucketActions != 0:
		return scope.AllowsInBucket(required.bucketActions, subject.bucket)
	case subject.isVersion:
		return scope.Allows(required.versionAction, subject.bucket, subject.key)
	default:
		return scope.Allows(required.action, subject.bucket, subject.key)
	}
}

func (k *accessKey) checkAccess(subject resource, access access) error {
	switch {
	case k.hasAccess(subject, access):
		return nil
	case k.hasGrant(subject.bucket, access):
		return s3error.AccessDenied.Errorf("the temporary credentials do not allow this action on %q in the bucket %q",
			subject.key, subject.bucket)
	default:
		return s3error.AccessDenied.Errorf("the access key %s has no grant to %s in the bucket %q",
			k.ID, strings.ReplaceAll(requirements[access].grantActions.String(), ",", " or "), subject.bucket)
	}
}

// checkTagAccess refuses a write with tags unless the caller may set them, because lifecycle rules act on them.
func (r *request) checkTagAccess(hasTags bool) error {
	if !hasTags {
		return nil
	}
	return r.accessKey.checkAccess(resource{bucket: r.bucket, key: r.key}, accessPutTags)
}
