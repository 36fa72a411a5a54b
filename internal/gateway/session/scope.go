// Package session implements temporary credentials. They need no stored state, and allow only what both their scope and
// the access key that has issued them, their parent, allow.
package session

import (
	"slices"
	"strings"
)

// Actions is a set of S3 actions. Tokens store the bits, so a bit never changes its meaning.
type Actions uint32

// The actions that a scope can allow.
const (
	GetObject Actions = 1 << iota
	GetObjectVersion
	GetObjectTagging
	GetObjectVersionTagging
	GetObjectACL
	GetObjectVersionACL
	PutObject
	PutObjectTagging
	PutObjectVersionTagging
	PutObjectACL
	PutObjectVersionACL
	DeleteObjectTagging
	DeleteObjectVersionTagging
	DeleteObject
	DeleteObjectVersion
	AbortMultipartUpload
	ListMultipartUploadParts
	ListBucket
	ListBucketVersions
	ListBucketMultipartUploads
	GetBucketLocation
	GetObjectRetention
	GetObjectLegalHold
	PutObjectRetention
	PutObjectLegalHold

	listingActions = ListBucket | ListBucketVersions | ListBucketMultipartUploads
)

// Scope is a list of rules, of which a request needs one.
type Scope []rule

// rule is one statement of a policy.
type rule struct {
	Actions Actions `json:"a"`
	// Resources match "bucket/key", or the bucket's name for a listing.
	Resources []pattern `json:"r"`
	// Prefixes, unless empty, must match the prefix of a listing.
	Prefixes []pattern `json:"p,omitempty"`
}

// pattern matches itself or, if it ends with '*', every string that begins with the rest.
type pattern string

func (p pattern) matches(text string) bool {
	if prefix, isPrefix := strings.CutSuffix(string(p), "*"); isPrefix {
		return strings.HasPrefix(text, prefix)
	}
	return text == string(p)
}

func matchesAny(patterns []pattern, text string) bool {
	return slices.ContainsFunc(patterns, func(p pattern) bool { return p.matches(text) })
}

// Allows reports whether s allows action, which is a single one, on key. For a listing, key is the listed prefix.
func (s Scope) Allows(action Actions, bucket, key string) bool {
	resource := bucket + "/" + key
	if action&listingActions != 0 {
		resource = bucket
	}
	return slices.ContainsFunc(s, func(r rule) bool {
		return r.Actions&action != 0 && matchesAny(r.Resources, resource) &&
			(len(r.Prefixes) == 0 || matchesAny(r.Prefixes, key))
	})
}

// AllowsInBucket reports whether s allows one of actions on the bucket, or on any of its keys.
func (s Scope) AllowsInBucket(actions Actions, bucket string) bool {
	isInBucket := func(p pattern) bool { return p.matches(bucket) || strings.HasPrefix(string(p), bucket+"/") }
	return slices.ContainsFunc(s, func(r rule) bool {
		return r.Actions&actions != 0 && slices.ContainsFunc(r.Resources, isInBucket)
	})
}
