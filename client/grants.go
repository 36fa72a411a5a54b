package client

import (
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/protocol"
)

// AllBuckets is the Grant.Bucket that matches every bucket.
const AllBuckets = "*"

// Grant allows actions on a bucket. Without Actions, it allows getting and listing, and with CanWrite also putting,
// deleting and configuring.
type Grant struct {
	Bucket   string
	CanWrite bool
	// Actions, if not 0, is all that the grant allows. It excludes CanWrite.
	Actions Actions
}

// Actions is a set of things that an access key may do to a bucket.
type Actions uint32

// The actions. Each also allows reading the bucket's configuration.
const (
	// ActionGet reads objects and their earlier versions, also as the source of a copy.
	ActionGet Actions = protocol.ActionGet
	// ActionList lists keys, versions and uploads.
	ActionList Actions = protocol.ActionList
	// ActionPut creates and overwrites objects, also through multipart uploads.
	ActionPut Actions = protocol.ActionPut
	// ActionDelete deletes objects. Where versioning is enabled, that only adds delete markers.
	ActionDelete Actions = protocol.ActionDelete
	// ActionConfigure creates the bucket, sets its CORS rules, and deletes it unless it has versioning.
	ActionConfigure Actions = protocol.ActionConfigure
	// ActionDeleteVersion permanently deletes versions and delete markers.
	ActionDeleteVersion Actions = protocol.ActionDeleteVersion
	// ActionAdminister sets the bucket's versioning, policy, lifecycle rules and Object Lock, which can expose, remove or
	// retain any object.
	ActionAdminister Actions = protocol.ActionAdminister
	// ActionLock sets the retention and the legal hold of a version, also in a put. It needs cluster version 3.
	ActionLock Actions = protocol.ActionLock
	// ActionBypassGovernance lets a request that asks for it override governance retention. It needs cluster version 3.
	ActionBypassGovernance Actions = protocol.ActionBypassGovernance
	// AllActions is the set of the actions above. A key that is created below cluster version 3 lacks the last two.
	AllActions Actions = protocol.AllActions
)

// actionNames is indexed by bit number.
var actionNames = []string{
	"get", "list", "put", "delete", "configure", "delete-version", "administer", "lock", "bypass-governance",
}

// ParseActions is the inverse of [Actions.String], and takes "all" for [AllActions]. It ignores letter case and
// spaces around a name.
func ParseActions(text string) (actions Actions, err error) {
	if strings.EqualFold(strings.TrimSpace(text), "all") {
		return AllActions, nil
	}
	for name := range strings.SplitSeq(text, ",") {
		index := slices.Index(actionNames, strings.ToLower(strings.TrimSpace(name)))
		if index < 0 {
			return 0, newErrorf(ErrInvalidArgument, "action is %q, expected one of %s", name, strings.Join(actionNames, ", "))
		}
		actions |= 1 << index
	}
	return actions, nil
}

// String returns a list such as "get,put".
func (a Actions) String() string {
	var names []string
	for index, name := range actionNames {
		if a&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// GetAllowedActions returns what the grant allows, whichever of its fields says so.
func (g Grant) GetAllowedActions() Actions {
	switch {
	case g.Actions != 0:
		return g.Actions
	case g.CanWrite:
		return ActionGet | ActionList | ActionPut | ActionDelete | ActionConfigure
	default:
		return ActionGet | ActionList
	}
}

// limitToVersion2 replaces AllActions with all actions of cluster version 2, which refuses the others.
func limitToVersion2(grants []Grant) []Grant {
	return convertSlice(grants, func(grant Grant) Grant {
		if grant.Actions == AllActions {
			grant.Actions = protocol.Version2Actions
		}
		return grant
	})
}

func validateGrant(grant Grant) error {
	switch err := validateBucketName(grant.Bucket); {
	case err != nil && grant.Bucket != AllBuckets:
		return err
	case grant.Actions != 0 && grant.CanWrite:
		return newErrorf(ErrInvalidArgument, "grant for %q has both CanWrite and the Actions %v", grant.Bucket, grant.Actions)
	default:
		return nil
	}
}
