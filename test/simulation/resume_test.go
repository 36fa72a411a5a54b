package simulation

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var goneWitnessesPattern = regexp.MustCompile(`most witnesses are gone \((volume \d+ at [^)]+)\)`)

// isBlockedByDestroyedWitnesses reports whether serviceErr blames most witnesses and names only machines that no longer
// exist. A sole coordinator then cannot rule out that its disk precedes other voters, and needs an operator. A larger
// group must resume by itself.
func (s *simulation) isBlockedByDestroyedWitnesses(serviceErr error) bool {
	match := goneWitnessesPattern.FindStringSubmatch(fmt.Sprint(serviceErr))
	isSole := s.CoordinatorCount == 1
	return isSole && match != nil && !slices.ContainsFunc(s.listVolumes(), func(member *node) bool {
		return strings.Contains(match[1], " at "+member.address)
	})
}

// resumeWithoutWitnesses abandons no coordinator and asserts nothing about their disks.
func (s *simulation) resumeWithoutWitnesses() error {
	s.logger.Info("resuming without the witnesses")
	ctx, cancel := context.WithTimeout(context.Background(), serviceTimeout)
	defer cancel()
	plan, err := s.admin.PlanResumption(ctx, nil, false)
	if err != nil {
		return err
	}
	_, err = s.admin.ResumeService(ctx, plan, func(string) {})
	return err
}

// resumeIfBlocked resumes service if the lack of a leader is due to destroyed witnesses alone.
func (s *simulation) resumeIfBlocked() error {
	_, err, _ := s.resumptions.Do("", func() (any, error) {
		err := waitUntil(serviceTimeout, func(ctx context.Context) error {
			_, err := s.admin.GetLeaderStatus(ctx)
			return err
		})
		if !s.isBlockedByDestroyedWitnesses(err) {
			return nil, nil
		}
		s.resumptionCount.Add(1)
		return nil, s.resumeWithoutWitnesses()
	})
	return err
}
