package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
)

// ruleResult is the JSON form of a lifecycle rule.
type ruleResult struct {
	ID                           string            `json:"id"`
	Disabled                     bool              `json:"disabled"`
	Prefix                       string            `json:"prefix"`
	Tags                         map[string]string `json:"tags,omitempty"`
	MinSize                      int64             `json:"min_size,omitzero"`
	SmallerThan                  int64             `json:"smaller_than,omitzero"`
	ExpireAfterSeconds           float64           `json:"expire_after_seconds,omitzero"`
	ExpireOn                     time.Time         `json:"expire_on,omitzero"`
	ExpireNoncurrentAfterSeconds float64           `json:"expire_noncurrent_after_seconds,omitzero"`
	KeepNoncurrent               int               `json:"keep_noncurrent,omitzero"`
	RemoveDeleteMarkers          bool              `json:"remove_delete_markers,omitzero"`
	AbortUploadsAfterSeconds     float64           `json:"abort_uploads_after_seconds,omitzero"`
	Transition                   *transitionResult `json:"transition,omitempty"`
	NoncurrentTransition         *transitionResult `json:"noncurrent_transition,omitempty"`
}

// transitionResult is the JSON form of a client.Transition.
type transitionResult struct {
	AfterSeconds   float64   `json:"after_seconds"`
	On             time.Time `json:"on,omitzero"`
	KeepNoncurrent int       `json:"keep_noncurrent,omitzero"`
}

func describeTransition(transition *client.Transition) *transitionResult {
	if transition == nil {
		return nil
	}
	return &transitionResult{transition.After.Seconds(), transition.On, transition.KeepNoncurrent}
}

// formatTransition returns a line, or none for nil. ageStart says from when the age counts.
func formatTransition(transition *client.Transition, subject, ageStart string) []string {
	if transition == nil {
		return nil
	}
	line := "converts " + subject + " to stripes (STANDARD_IA) "
	switch {
	case !transition.On.IsZero():
		line += "from " + transition.On.Format(time.DateOnly) + " on"
	case transition.After == 0:
		line += "at once"
	default:
		line += fmt.Sprint(new(setting.RuleAge(transition.After)), " after ", ageStart)
	}
	if transition.KeepNoncurrent != 0 {
		line += fmt.Sprintf(", except the newest %d of each key", transition.KeepNoncurrent)
	}
	return []string{line}
}

func describeLifecycle(bucket string, lifecycle client.Lifecycle) map[string]any {
	rules := []ruleResult{}
	for _, rule := range lifecycle.Rules {
		rules = append(rules, ruleResult{
			ID: rule.ID, Disabled: rule.Disabled, Prefix: rule.Prefix, Tags: rule.Tags, MinSize: rule.MinSize,
			SmallerThan: rule.SizeLimit, ExpireAfterSeconds: rule.ExpireAfter.Seconds(), ExpireOn: rule.ExpireOn,
			ExpireNoncurrentAfterSeconds: rule.ExpireNoncurrentAfter.Seconds(), KeepNoncurrent: rule.KeepNoncurrent,
			RemoveDeleteMarkers: rule.RemoveDeleteMarkers, AbortUploadsAfterSeconds: rule.AbortUploadsAfter.Seconds(),
			Transition: describeTransition(rule.Transition), NoncurrentTransition: describeTransition(rule.NoncurrentTransition),
		})
	}
	return map[string]any{"bucket": bucket, "suspended": lifecycle.Suspended, "rules": rules}
}

func formatLifecycle(bucket string, lifecycle client.Lifecycle) string {
	if len(lifecycle.Rules) == 0 {
		return fmt.Sprintf("Bucket %s has no lifecycle rules", bucket)
	}
	var lines []string
	for _, rule := range lifecycle.Rules {
		ruleLines := append([]string{formatRuleHeading(bucket, &rule)}, formatRuleActions(&rule)...)
		lines = append(lines, strings.Join(ruleLines, "\n  "))
	}
	if lifecycle.Suspended {
		lines = append(lines, fmt.Sprintf("All rules are suspended until 'zalstore bucket lifecycle resume %s'", bucket))
	}
	return strings.Join(lines, "\n")
}

func formatRuleHeading(bucket string, rule *client.LifecycleRule) string {
	text := fmt.Sprintf("Rule %s, for %s",
		console.QuoteIfUnprintable(rule.ID), console.QuoteIfUnprintable(bucket+"/"+rule.Prefix+"*"))
	for _, key := range slices.Sorted(maps.Keys(rule.Tags)) {
		text += ", with tag " + console.QuoteIfUnprintable(key+"="+rule.Tags[key])
	}
	if rule.MinSize != 0 {
		text += fmt.Sprintf(", of at least %d bytes", rule.MinSize)
	}
	if rule.SizeLimit != 0 {
		text += fmt.Sprintf(", below %d bytes", rule.SizeLimit)
	}
	if rule.Disabled {
		text += " (disabled)"
	}
	return text + ":"
}

func formatRuleActions(rule *client.LifecycleRule) (lines []string) {
	addLine := func(isSet bool, format string, arguments ...any) {
		if isSet {
			lines = append(lines, fmt.Sprintf(format, arguments...))
		}
	}
	addAge := func(format string, age time.Duration) { addLine(age != 0, format, new(setting.RuleAge(age))) }
	addAge("deletes keys %v after their last write", rule.ExpireAfter)
	addLine(!rule.ExpireOn.IsZero(), "deletes keys of any age from %s on", rule.ExpireOn.Format(time.DateOnly))
	addAge("removes versions for good %v after they become noncurrent", rule.ExpireNoncurrentAfter)
	addLine(rule.KeepNoncurrent != 0, "keeps the newest %d of each key's noncurrent versions", rule.KeepNoncurrent)
	addLine(rule.RemoveDeleteMarkers, "removes delete markers that hide no version")
	addAge("aborts multipart uploads %v after their creation", rule.AbortUploadsAfter)
	return slices.Concat(lines, formatTransition(rule.Transition, "objects", "their last write"),
		formatTransition(rule.NoncurrentTransition, "noncurrent versions", "they become noncurrent"))
}
