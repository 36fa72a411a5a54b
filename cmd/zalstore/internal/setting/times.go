package setting

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/cmd/zalstore/internal/console"
	"github.com/zalvora/zalstore/internal/protocol"
)

// boundedDuration is a flag value with a minimum, which detects "5ms" for "5m".
type boundedDuration struct {
	value   *time.Duration
	minimum time.Duration
}

// NewBoundedDuration returns a flag value that stores a duration of at least minimum in value.
func NewBoundedDuration(value *time.Duration, minimum time.Duration) pflag.Value {
	return boundedDuration{value: value, minimum: minimum}
}

func (d boundedDuration) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration < d.minimum {
		return fmt.Errorf("expected a positive duration such as 30s or 5m, of at least %v", d.minimum)
	}
	*d.value = duration
	return nil
}

func (d boundedDuration) String() string { return d.value.String() }

func (boundedDuration) Type() string { return "duration" }

// PastTime is a flag value that is a time with its zone, or an age.
type PastTime struct {
	Time time.Time
	// IsRelative means that the text was an age.
	IsRelative bool
}

func (t *PastTime) Set(text string) error {
	text = strings.TrimSpace(text)
	if age, err := time.ParseDuration(text); err == nil && age > 0 {
		*t = PastTime{Time: time.Now().Add(-age).Truncate(time.Millisecond), IsRelative: true}
		return nil
	}
	instant, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(text), " ", "T", 1))
	if err != nil {
		return errors.New("expected a time with its zone, such as 2026-05-01T09:30:00Z or 2026-05-01T11:30:00+02:00, " +
			"or an age such as 45m or 36h")
	}
	*t = PastTime{Time: instant}
	return nil
}

func (t *PastTime) String() string {
	if t.Time.IsZero() {
		return ""
	}
	return console.FormatPreciseTime(t.Time)
}

func (*PastTime) Type() string { return "time" }

// RuleAge is a flag value such as 30d or 12h.
type RuleAge time.Duration

func (a *RuleAge) Set(text string) error {
	age, _ := time.ParseDuration(text) // It is 0 after an error.
	if digits, isInDays := strings.CutSuffix(strings.ToLower(text), "d"); isInDays {
		if dayCount, err := strconv.ParseUint(digits, 10, 32); err == nil && dayCount <= protocol.MaxLifecycleDays {
			age = time.Duration(dayCount) * client.Day
		}
	}
	// A rule of 6 minutes that was meant to be one of 6 months would delete nearly everything.
	if _, err := strconv.ParseFloat(strings.TrimSuffix(text, "m"), 64); err == nil && age != 0 {
		return errors.New("m could mean minutes or months: write " + text + "0s for minutes, or a number of days")
	}
	if age < time.Second {
		return errors.New("expected an age such as 30d, 12h or 90s, from 1s to 100000d")
	}
	*a = RuleAge(age)
	return nil
}

func (a *RuleAge) String() string {
	switch age := time.Duration(*a); {
	case age == 0:
		return ""
	case age%client.Day == 0:
		return strconv.Itoa(int(age/client.Day)) + "d"
	default:
		return age.String()
	}
}

func (*RuleAge) Type() string { return "age" }
