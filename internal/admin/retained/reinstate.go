package retained

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"github.com/zalvora/zalstore/client"
)

// Reinstatement is a checked list of recovered objects that return to their keys.
type Reinstatement struct {
	ObjectCount int `json:"object_count"`
	// ReplacedCount is the number of them whose key has a version, which they replace.
	ReplacedCount int `json:"replaced_count"`

	entries []Entry
}

// NewReinstatement refuses a list that does not name exactly one content per key.
func NewReinstatement(entries []Entry) (*Reinstatement, error) {
	plan, etags := &Reinstatement{}, map[objectName]string{}
	for _, entry := range entries {
		name := entry.getName()
		if entry.RecoveredKey == "" {
			return nil, fmt.Errorf("%v has no recovered_key", name)
		}
		if etag, isListed := etags[name]; isListed && etag != entry.ETag {
			return nil, fmt.Errorf("%v is listed with the ETags %s and %s; keep the version that it should have",
				name, etag, entry.ETag)
		} else if isListed {
			continue
		}
		etags[name], plan.entries = entry.ETag, append(plan.entries, entry)
		if plan.ObjectCount++; entry.CurrentETag != "" {
			plan.ReplacedCount++
		}
	}
	return plan, nil
}

// FormatPreview explains the plan to the operator who must confirm it.
func (p *Reinstatement) FormatPreview() string {
	return fmt.Sprintf("This moves %s to the listed keys, and replaces the present version of %d of them.\n"+
		"An object that its owner has deleted becomes readable again if it is listed.",
		english.Plural(p.ObjectCount, "recovered object", ""), p.ReplacedCount)
}

// Reinstate moves each object of plan from the recovery bucket to its key, provided that the key still has the version
// of Entry.CurrentETag. It calls onRefusal, never concurrently, for each of the others. It can be repeated: a moved
// object is gone from the recovery bucket, so a later delete of its key stays in effect.
func (c Cluster) Reinstate(
	ctx context.Context, plan *Reinstatement, onRefusal func(error),
) (movedCount int, err error) {
	bucket, err := c.getRecoveryBucket(ctx)
	if err != nil {
		return 0, err
	}
	var mutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(objectConcurrency)
	for _, entry := range plan.entries {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error {
			refusal, err := c.moveObject(groupContext, objectName{bucket, entry.RecoveredKey}, entry)
			if err != nil {
				return fmt.Errorf("reinstate %v: %w; repeat the command to continue", entry.getName(), err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if refusal != nil {
				onRefusal(fmt.Errorf("%v is unchanged: %w", entry.getName(), refusal))
			} else {
				movedCount++
			}
			c.OnProgress(fmt.Sprintf("%d of %d objects reinstated", movedCount, plan.ObjectCount))
			return nil
		})
	}
	err = cmp.Or(group.Wait(), context.Cause(ctx))
	return movedCount, err
}

// moveObject returns a refusal for a failure that concerns only entry.
func (c Cluster) moveObject(ctx context.Context, source objectName, entry Entry) (refusal, err error) {
	switch err := c.copyObject(ctx, source, entry); {
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrPreconditionFailed),
		errors.Is(err, client.ErrUnreadable), errors.Is(err, client.ErrInvalidArgument), errors.Is(err, errWrongETag):
		// An earlier run may have made the copy.
		isMoved, checkErr := c.isReadable(ctx, entry.getName(), entry.ETag)
		if !isMoved || errors.Is(err, errWrongETag) {
			return err, checkErr
		}
	case err != nil:
		return nil, err
	}
	return nil, c.Store.Delete(ctx, source.bucket, source.key, nil)
}

var errWrongETag = errors.New("etag is not that of the recovered object")

func (c Cluster) copyObject(ctx context.Context, source objectName, entry Entry) error {
	object, err := c.Store.Get(ctx, source.bucket, source.key, &client.GetOptions{IncludeParts: true})
	if err != nil {
		return fmt.Errorf("read %v: %w", source, err)
	}
	defer object.Close()
	if object.ETag != entry.ETag {
		return fmt.Errorf("%w: %v has %s, expected %s", errWrongETag, source, object.ETag, entry.ETag)
	}
	l := getLayout(object)
	if entry.Headers != nil {
		l.headers = entry.Headers
	}
	condition := client.Condition{IfMatch: entry.CurrentETag, IfAbsent: entry.CurrentETag == ""}
	return c.writeObject(ctx, entry.getName(), l, object, condition)
}
