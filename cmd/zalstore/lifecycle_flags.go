package main

import (
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
)

// ruleFlags describes one lifecycle rule.
type ruleFlags struct {
	set            *pflag.FlagSet
	rule           client.LifecycleRule
	matchesAllKeys bool
	tags           []string
	date           string
	// An age of 0 and an empty date omit their transition.
	transition, noncurrentTransition client.Transition
	transitionDate                   string
}

func addRuleFlags(command *cobra.Command) *ruleFlags {
	f := &ruleFlags{set: command.Flags()}
	flags, rule := f.set, &f.rule
	flags.StringVar(&rule.Prefix, "prefix", "", "match the keys with this `prefix`")
	flags.BoolVar(&f.matchesAllKeys, "all-keys", false, "match keys with any prefix and any tags")
	flags.StringArrayVar(&f.tags, "tag", nil, "match the versions with this `KEY=VALUE`; if repeated, with all of them")
	flags.Var((*setting.ByteSize)(&rule.MinSize), "min-size", "match the versions of at least this size")
	flags.Var((*setting.ByteSize)(&rule.SizeLimit), "smaller-than", "match the versions below this size")
	flags.Var((*setting.RuleAge)(&rule.ExpireAfter), "expire-after", "delete a key once its current version has this age")
	flags.StringVar(&f.date, "expire-on", "", "delete keys of any age from this `YYYY-MM-DD` (UTC) on")
	flags.Var((*setting.RuleAge)(&rule.ExpireNoncurrentAfter), "expire-noncurrent-after",
		"remove a version for good once it has been noncurrent this long")
	flags.IntVar(&rule.KeepNoncurrent, "keep-noncurrent", 0, "exempt this `number` of the newest noncurrent versions")
	flags.BoolVar(&rule.RemoveDeleteMarkers, "remove-delete-markers", false, "remove delete markers that hide no version")
	flags.Var((*setting.RuleAge)(&rule.AbortUploadsAfter), "abort-uploads-after", "abort multipart uploads of this age")
	flags.Var((*setting.RuleAge)(&f.transition.After), "transition-after",
		"convert a current version to stripes (STANDARD_IA) at this age")
	flags.StringVar(&f.transitionDate, "transition-on", "", "convert keys of any age from this `YYYY-MM-DD` (UTC) on")
	flags.Var((*setting.RuleAge)(&f.noncurrentTransition.After), "transition-noncurrent-after",
		"convert a version to stripes once it has been noncurrent this long")
	flags.BoolVar(&rule.Disabled, "disabled", false, "store the rule without letting it act")
	flags.VisitAll(func(flag *pflag.Flag) { setting.IgnoreVariables(flags, flag.Name) })
	return f
}

// buildRule refuses an empty value, which an unset shell variable gives, wherever it would widen the rule.
func (f *ruleFlags) buildRule(id string) (rule client.LifecycleRule, err error) {
	rule = f.rule
	switch rule.ID = id; {
	case id == "":
		return rule, newUsageError("RULE_ID is empty")
	case f.set.Changed("prefix") && rule.Prefix == "":
		return rule, newUsageError("--prefix is empty: pass --all-keys to match every key")
	case f.set.Changed("smaller-than") && rule.SizeLimit == 0:
		return rule, newUsageError("--smaller-than is 0, expected a positive size")
	case f.matchesAllKeys == (rule.Prefix != "" || len(f.tags) > 0):
		return rule, newUsageError("expected --prefix or --tag, or else --all-keys")
	}
	for _, text := range f.tags {
		if rule.Tags, err = addTag(rule.Tags, text); err != nil {
			return rule, err
		}
	}
	if rule.ExpireOn, err = f.parseDate("expire-on", f.date); err != nil {
		return rule, err
	}
	if f.transition.On, err = f.parseDate("transition-on", f.transitionDate); err != nil {
		return rule, err
	}
	if f.transition != (client.Transition{}) {
		rule.Transition = &f.transition
	}
	if f.noncurrentTransition != (client.Transition{}) {
		rule.NoncurrentTransition = &f.noncurrentTransition
	}
	if err := rule.Validate(); err != nil {
		return rule, newUsageError("%v", err)
	}
	return rule, nil
}

// parseDate returns the zero time if the flag flagName, whose value is text, was not given.
func (f *ruleFlags) parseDate(flagName, text string) (time.Time, error) {
	date, _ := time.Parse(time.DateOnly, text) // It is zero after an error.
	if date.IsZero() && f.set.Changed(flagName) {
		return date, newUsageError("--%s is %q, expected a date such as 2030-01-31", flagName, text)
	}
	return date, nil
}
