package main

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/zalvora/zalstore/internal/protocol"
)

// byteSize is a flag value such as 4096, 500MB or 2GiB.
type byteSize int64

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// ParseBytes drops commas, so it would read the decimal comma in 1,5GB as 15GB.
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a size such as 4096, 500MB or 1.5GiB")
	}
	*s = byteSize(size)
	return nil
}

func (s *byteSize) String() string {
	if *s == 0 {
		return "0" // pflag omits this default from the help.
	}
	return humanize.IBytes(uint64(*s))
}

func (*byteSize) Type() string { return "size" }

// positiveDuration is a flag value for configurations in which 0 would silently select the default.
type positiveDuration time.Duration

func (d *positiveDuration) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return errors.New("expected a positive duration such as 30s or 5m")
	}
	*d = positiveDuration(duration)
	return nil
}

func (d *positiveDuration) String() string { return time.Duration(*d).String() }

func (*positiveDuration) Type() string { return "duration" }

// clusterID is a flag value in the form that 'zalstore status' prints.
type clusterID protocol.ClusterID

func (id *clusterID) Set(text string) error {
	const digitCount = 16
	text = strings.TrimSpace(text)
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || value == 0 || len(text) != digitCount {
		return errors.New("expected a cluster ID of 16 hexadecimal digits")
	}
	*id = clusterID(value)
	return nil
}

func (id *clusterID) String() string {
	if *id == 0 {
		return ""
	}
	return protocol.FormatClusterID(protocol.ClusterID(*id))
}

func (*clusterID) Type() string { return "id" }
