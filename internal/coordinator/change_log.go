package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/zalvora/zalstore/internal/coordinator/proposer"
	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/rpc"
)

// maxLoggedValueBytes cuts what a caller controls, but no valid key.
const maxLoggedValueBytes = 2 * protocol.MaxKeyBytes

func newLoggedString(name, value string) slog.Attr {
	return slog.String(name, value[:min(len(value), maxLoggedValueBytes)])
}

func newLoggedJSON(name string, message proto.Message) slog.Attr {
	encoded, _ := protocol.JSONMessage{Message: message}.MarshalJSON()
	return newLoggedString(name, string(encoded))
}

// describeChange returns the attributes of a change and its caller. ctx is that of the caller's connection.
func describeChange(ctx context.Context, operation string, details []slog.Attr) []slog.Attr {
	attributes := append([]slog.Attr{slog.String("operation", operation)}, details...)
	return append(attributes, slog.String("role", string(rpc.GetPeerRole(ctx))),
		slog.String("remote_address", rpc.GetPeerAddress(ctx)))
}

// logChange records who has asked for a change, and its result.
func (l *leadership) logChange(ctx context.Context, operation string, err error, details ...slog.Attr) {
	attributes := describeChange(ctx, operation, details)
	if err != nil {
		attributes = append(attributes, slog.String("error", protocol.GetCode(err).String()))
	}
	l.config.RequestLogger.LogAttrs(ctx, slog.LevelInfo, "change", attributes...)
}

// logAdminCall omits the methods that change nothing, the root key, and what may be secret in a notification target.
func (l *leadership) logAdminCall(ctx context.Context, methodName string, request any, err error) {
	if strings.HasPrefix(methodName, "Get") || strings.HasPrefix(methodName, "Preview") ||
		methodName == protocol.MethodReportGateway.GetName() || methodName == protocol.MethodReportNotifier.GetName() {
		return
	}
	if change, _ := request.(*protocol.SetNotificationTarget); change.GetTarget() != nil {
		change = change.CloneVT()
		change.Target.RemoveSecrets()
		request = change
	}
	var details []slog.Attr
	if _, isSecret := request.(*protocol.SetRootKey); !isSecret {
		details = append(details, newLoggedJSON("arguments", request.(proto.Message)))
	}
	l.logChange(ctx, methodName, err, details...)
}

// logMutationOutcome returns callback, extended to log an administrative mutation, or a delete that no gateway logs.
func (l *leadership) logMutationOutcome(
	ctx context.Context, mutation *protocol.Mutation, isLogged bool, callback proposer.Callback,
) proposer.Callback {
	if isLogged && isDeleteMutation(mutation) {
		return callback
	}
	operation, details := describeMutation(mutation)
	if operation == "" {
		return callback
	}
	return func(outcome *protocol.Outcome, err error) {
		// The request may name no version, and an operator who repeats it after a restore needs one.
		if mutation.GetSetObjectLock() != nil && outcome.GetVersionId() != "" {
			details = append(details, slog.String("version_id", outcome.VersionId))
		}
		callback(outcome, err)
		l.logChange(ctx, operation, proposer.RequireSuccess(outcome, err), details...)
	}
}

// logRelayedChange names the caller of a change for which the leader's record names this follower.
func (c *coordinator) logRelayedChange(ctx context.Context, request rpc.Message) {
	mutation, _ := request.(*protocol.Mutation)
	if positioned, isPositioned := request.(*protocol.PositionedMutation); isPositioned {
		if mutation = positioned.Mutation; positioned.IsLogged && isDeleteMutation(mutation) {
			return
		}
	}
	if operation, details := describeMutation(mutation); operation != "" {
		c.config.RequestLogger.LogAttrs(ctx, slog.LevelInfo, "change relayed", describeChange(ctx, operation, details)...)
	}
}

func isDeleteMutation(mutation *protocol.Mutation) bool {
	return mutation.GetDeleteObject() != nil || mutation.GetDeleteVersion() != nil
}

// logDeleteAhead calls proceed, but for a delete that no gateway logs only once the log's output has a record of it.
// It does not block.
func (l *leadership) logDeleteAhead(pending pendingMutation, proceed func()) {
	ctx, mutation := pending.connection, pending.mutation
	logger, writeThrough := l.config.RequestLogger, l.config.WriteThroughLog
	if pending.isLogged || !isDeleteMutation(mutation) || writeThrough == nil || !logger.Enabled(ctx, slog.LevelInfo) {
		proceed()
		return
	}
	l.goroutines.Go(func() {
		operation, details := describeMutation(mutation)
		attributes := describeChange(ctx, operation, details)
		if err := writeThrough(func() { logger.LogAttrs(ctx, slog.LevelInfo, "delete begins", attributes...) }); err != nil {
			pending.callback(nil, protocol.Errorf(protocol.Code_OVERLOADED, "the leader cannot log the delete: %v", err))
		} else {
			proceed()
		}
	})
}

// describeMutation returns "" for a step of a put. The details hold no secret.
func describeMutation(mutation *protocol.Mutation) (operation string, details []slog.Attr) {
	describeBucket := func(name string, details ...slog.Attr) []slog.Attr {
		return append([]slog.Attr{newLoggedString("bucket", name)}, details...)
	}
	switch m := mutation.GetOperation().(type) {
	case *protocol.Mutation_DeleteObject:
		return "DeleteObject", describeBucket(m.DeleteObject.GetBucket(), newLoggedString("key", m.DeleteObject.GetKey()))
	case *protocol.Mutation_DeleteVersion:
		deletion := m.DeleteVersion
		details = describeBucket(deletion.GetBucket(),
			newLoggedString("key", deletion.GetKey()), newLoggedString("version_id", deletion.GetVersionId()))
		if deletion.GetBypassesGovernance() {
			details = append(details, slog.Bool("bypasses_governance", true))
		}
		return "DeleteVersion", details
	case *protocol.Mutation_SetBucketLock:
		return "SetBucketLock", describeBucket(m.SetBucketLock.GetBucket(),
			newLoggedJSON("default_retention", m.SetBucketLock.GetDefaultRetention()))
	case *protocol.Mutation_SetObjectLock:
		return "SetObjectLock", describeBucket(m.SetObjectLock.GetBucket(), newLoggedJSON("arguments", m.SetObjectLock))
	case *protocol.Mutation_SetBucketVersioning:
		versioning := slog.String("versioning", m.SetBucketVersioning.GetVersioning().String())
		return "SetBucketVersioning", describeBucket(m.SetBucketVersioning.GetBucket(), versioning)
	case *protocol.Mutation_CreateBucket:
		return "CreateBucket", describeBucket(m.CreateBucket.GetBucket())
	case *protocol.Mutation_DeleteBucket:
		return "DeleteBucket", describeBucket(m.DeleteBucket.GetBucket())
	case *protocol.Mutation_SetBucketCors:
		return "SetBucketCORS", describeBucket(m.SetBucketCors.GetBucket())
	case *protocol.Mutation_SetBucketTags:
		return "SetBucketTags", describeBucket(m.SetBucketTags.GetBucket())
	case *protocol.Mutation_SetBucketEncryption:
		return "SetBucketEncryption", describeBucket(m.SetBucketEncryption.GetBucket())
	case *protocol.Mutation_SetOwnershipControls:
		return "SetOwnershipControls", describeBucket(m.SetOwnershipControls.GetBucket())
	case *protocol.Mutation_SetPublicAccessBlock:
		block := m.SetPublicAccessBlock.GetBlock()
		return "SetPublicAccessBlock", describeBucket(m.SetPublicAccessBlock.GetBucket(),
			slog.Bool("blocks_public_policy", block.GetBlocksPublicPolicy()),
			slog.Bool("restricts_public_buckets", block.GetRestrictsPublicBuckets()))
	case *protocol.Mutation_SetBucketPolicy:
		prefixes := fmt.Sprintf("%q", m.SetBucketPolicy.GetPolicy().GetPublicPrefixes())
		return "SetBucketPolicy", describeBucket(m.SetBucketPolicy.GetBucket(), newLoggedString("public_prefixes", prefixes))
	case *protocol.Mutation_SetLifecycle:
		lifecycle, _ := protocol.JSONMessage{Message: m.SetLifecycle.GetLifecycle()}.MarshalJSON()
		return "SetLifecycle", describeBucket(m.SetLifecycle.GetBucket(), newLoggedString("lifecycle", string(lifecycle)))
	case *protocol.Mutation_SetBucketNotifications:
		targets := fmt.Sprintf("%q", protocol.ListRuleTargets(m.SetBucketNotifications.GetRules()))
		return "SetBucketNotifications",
			describeBucket(m.SetBucketNotifications.GetBucket(), newLoggedString("targets", targets))
	case *protocol.Mutation_CreateAccessKey:
		key := m.CreateAccessKey.GetAccessKey()
		return "CreateAccessKey",
			[]slog.Attr{newLoggedString("access_key", key.GetId()), newLoggedString("name", key.GetName())}
	case *protocol.Mutation_RevokeAccessKey:
		return "RevokeAccessKey", []slog.Attr{newLoggedString("access_key", m.RevokeAccessKey.GetId())}
	default:
		return "", nil
	}
}
