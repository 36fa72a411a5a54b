package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/setting"
)

// No environment variable sets these flags, because a lock cannot always be undone.

func addRetentionModeFlag(command *cobra.Command, mode *client.RetentionMode) {
	command.Flags().Func("mode", "retention `mode` of Object Lock: governance, or compliance, which nobody can end early",
		func(text string) (err error) {
			*mode, err = client.ParseRetentionMode(text)
			return err
		})
	setting.IgnoreVariables(command.Flags(), "mode")
}

// addRetentionFlags returns the function that gives the retention, or the zero value if no flag is set.
func addRetentionFlags(command *cobra.Command) (getRetention func() (client.Retention, error)) {
	var retention client.Retention
	var period setting.RuleAge
	flags := command.Flags()
	addRetentionModeFlag(command, &retention.Mode)
	flags.Func("retain-until", "end of the retention, as a `date` such as 2030-01-31 (UTC) or 2030-01-31T12:00:00Z",
		func(text string) (err error) {
			if retention.Until, err = time.Parse(time.DateOnly, strings.TrimSpace(text)); err != nil {
				retention.Until, err = time.Parse(time.RFC3339, strings.TrimSpace(text))
			}
			if err != nil {
				return errors.New("expected a date such as 2030-01-31 or 2030-01-31T12:00:00Z")
			}
			return nil
		})
	flags.Var(&period, "retain-for", "length of the retention from now, such as 30d")
	command.MarkFlagsMutuallyExclusive("retain-until", "retain-for")
	setting.IgnoreVariables(flags, "retain-until", "retain-for")
	return func() (client.Retention, error) {
		if period != 0 {
			retention.Until = time.Now().Add(time.Duration(period)).Truncate(time.Millisecond)
		}
		if (retention.Mode == client.RetentionNone) != retention.Until.IsZero() {
			return retention, newUsageError("a retention needs --mode, and --retain-until or --retain-for")
		}
		return retention, nil
	}
}

func addBypassFlag(command *cobra.Command, isSet *bool) {
	command.Flags().BoolVar(isSet, "bypass-governance", false, "override the governance retention of Object Lock")
	setting.IgnoreVariables(command.Flags(), "bypass-governance")
}
