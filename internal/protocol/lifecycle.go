package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"unicode/utf8"

	"github.com/zalvora/zalstore/internal/rpc"
)

// MethodGetLifecycle is a linearizable read of a bucket's lifecycle rules.
var MethodGetLifecycle = rpc.NewMethod[GetLifecycleRequest, Lifecycle](
	221, "GetLifecycle", rpc.Bulk, rpc.ClientToCoordinator)

// The length of a day in lifecycle rules.
const (
	SecondsPerDay = 24 * 60 * 60
	MillisPerDay  = 1000 * SecondsPerDay
)

// The limits of a bucket's lifecycle rules.
const (
	MaxLifecycleRuleCount = 1000
	// MaxLifecycleBytes bounds their encoded size, because every coordinator keeps them in memory.
	MaxLifecycleBytes = 128 << 10
	// MaxLifecycleDays fits in a time.Duration.
	MaxLifecycleDays       = 100_000
	MaxKeptNoncurrentCount = 100
	// DefaultMinTransitionBytes is the size from which a rule without a filter by size converts objects.
	DefaultMinTransitionBytes = 128 << 10
	maxRuleIDLength           = 255
)

// ValidateLifecycleRules returns an INVALID_ARGUMENT error that names the first invalid rule.
func ValidateLifecycleRules(rules []*LifecycleRule) error {
	if len(rules) > MaxLifecycleRuleCount {
		return Errorf(Code_INVALID_ARGUMENT, "there are %d lifecycle rules, expected at most %d",
			len(rules), MaxLifecycleRuleCount)
	}
	if size := (&Lifecycle{Rules: rules}).SizeVT(); size > MaxLifecycleBytes {
		return Errorf(Code_INVALID_ARGUMENT, "lifecycle rules have %d bytes, expected at most %d", size, MaxLifecycleBytes)
	}
	isUsed := map[string]bool{}
	for _, rule := range rules {
		if isUsed[rule.Id] {
			return Errorf(Code_INVALID_ARGUMENT, "two lifecycle rules have the ID %.255q", rule.Id)
		}
		isUsed[rule.Id] = true
		err := cmp.Or(rule.validateID(), rule.validateFilter(), rule.validateActions(), rule.validateTransitions())
		if err != nil {
			return Errorf(Code_INVALID_ARGUMENT, "lifecycle rule %.255q: %v", rule.Id, err)
		}
	}
	return nil
}

func (r *LifecycleRule) validateID() error {
	if r.Id == "" || utf8.RuneCountInString(r.Id) > maxRuleIDLength || !utf8.ValidString(r.Id) {
		return fmt.Errorf("expected an ID of 1 to %d characters of UTF-8", maxRuleIDLength)
	}
	return nil
}

func (r *LifecycleRule) validateFilter() error {
	switch tags, err := url.ParseQuery(r.Tags); {
	case len(r.Prefix) > MaxKeyBytes || !utf8.ValidString(r.Prefix):
		return fmt.Errorf("expected a prefix of at most %d bytes of UTF-8", MaxKeyBytes)
	case err != nil || tags.Encode() != r.Tags:
		return fmt.Errorf("tags are %.200q, expected the canonical query of a URL", r.Tags)
	case len(r.Tags) > MaxTagBytes:
		return fmt.Errorf("tags have %d bytes, expected at most %d", len(r.Tags), MaxTagBytes)
	case r.SizeLimit != 0 && r.MinSize >= r.SizeLimit:
		return fmt.Errorf("no size is at least %d and less than %d", r.MinSize, r.SizeLimit)
	}
	return nil
}

func (r *LifecycleRule) validateActions() error {
	longestAge := max(r.CurrentAgeSeconds, r.NoncurrentAgeSeconds, r.UploadAgeSeconds,
		r.CurrentTransition.GetAgeSeconds(), r.NoncurrentTransition.GetAgeSeconds())
	hasAge, hasDate := r.CurrentAgeSeconds != 0, r.CurrentDateUnixMs != 0
	filtersContent := r.Tags != "" || r.MinSize != 0 || r.SizeLimit != 0
	switch date := r.CurrentDateUnixMs; {
	case longestAge == 0 && !hasDate && !r.RemovesDeleteMarkers && !r.HasTransition():
		return errors.New("expected at least one action")
	case longestAge > MaxLifecycleDays*SecondsPerDay:
		return fmt.Errorf("an age is %d days, expected at most %d", longestAge/SecondsPerDay, MaxLifecycleDays)
	case date < 0 || date%MillisPerDay != 0:
		return errors.New("expected a date at midnight UTC after 1970")
	case hasAge && hasDate, (hasAge || hasDate) && r.RemovesDeleteMarkers:
		return errors.New("expiry at an age, expiry at a date and the removal of delete markers need separate rules")
	case r.KeptNoncurrentCount > MaxKeptNoncurrentCount:
		return fmt.Errorf("%d noncurrent versions are kept, expected at most %d",
			r.KeptNoncurrentCount, MaxKeptNoncurrentCount)
	case r.KeptNoncurrentCount != 0 && r.NoncurrentAgeSeconds == 0:
		return errors.New("a number of noncurrent versions to keep needs an age at which the others expire")
	case filtersContent && (r.RemovesDeleteMarkers || r.UploadAgeSeconds != 0):
		return errors.New("delete markers and unfinished uploads cannot be filtered by tags or size")
	}
	return nil
}

// HasTransition reports whether the rule converts some versions to stripes.
func (r *LifecycleRule) HasTransition() bool {
	return r.CurrentTransition != nil || r.NoncurrentTransition != nil
}

// GetMinTransitionBytes returns the size below which the rule converts no object. As in S3, a filter by size replaces
// the default.
func (r *LifecycleRule) GetMinTransitionBytes() uint64 {
	if r.MinSize != 0 || r.SizeLimit != 0 {
		return MinStripedChunkBytes
	}
	return DefaultMinTransitionBytes
}

func (r *LifecycleRule) validateTransitions() error {
	current, noncurrent := r.CurrentTransition, r.NoncurrentTransition
	// Neither of these would ever be converted.
	expiresFirst := r.CurrentAgeSeconds != 0 && r.CurrentAgeSeconds <= current.GetAgeSeconds() ||
		r.CurrentDateUnixMs != 0 && r.CurrentDateUnixMs <= current.GetDateUnixMs() ||
		r.NoncurrentAgeSeconds != 0 && r.NoncurrentAgeSeconds <= noncurrent.GetAgeSeconds() && r.KeptNoncurrentCount == 0
	switch date := current.GetDateUnixMs(); {
	case date < 0 || date%MillisPerDay != 0:
		return errors.New("expected a transition date at midnight UTC after 1970")
	case date != 0 && current.AgeSeconds != 0:
		return errors.New("a transition has both an age and a date")
	case noncurrent.GetDateUnixMs() != 0 || current.GetKeptNoncurrentCount() != 0:
		return errors.New("only a transition of current versions has a date, and only one of noncurrent versions keeps some")
	case noncurrent.GetKeptNoncurrentCount() > MaxKeptNoncurrentCount:
		return fmt.Errorf("the transition keeps %d noncurrent versions, expected at most %d",
			noncurrent.KeptNoncurrentCount, MaxKeptNoncurrentCount)
	case expiresFirst:
		return errors.New("expected the transition to precede the expiry")
	case r.HasTransition() && r.SizeLimit != 0 && r.SizeLimit <= MinStripedChunkBytes:
		return fmt.Errorf("the transition selects only sizes below %d bytes, which stay replicated", MinStripedChunkBytes)
	}
	return nil
}
