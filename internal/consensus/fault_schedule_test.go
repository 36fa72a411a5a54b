package consensus_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/zalvora/zalstore/internal/testutil/disktest"
	"github.com/zalvora/zalstore/internal/testutil/rpctest"
)

var scheduleCount = flag.Int("schedules", 12, "number of random fault schedules")

// faultSchedule injects faults within the limits of R16 and R17: at any time, a minority of the coordinators has lost
// its disk and not caught up. The cluster's history, reads and writes check safety.
type faultSchedule struct {
	*cluster
	random         *rand.Rand
	earlierDisks   map[*member]*disktest.FS
	lostMembers    map[*member]bool
	maxLostCount   int
	administration sync.WaitGroup
}

func TestRandomFaultSchedules(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			memberCount := 3 + 2*(seed%2)
			runWithCluster(t, memberCount, 5, func(_ *testing.T, c *cluster) {
				schedule := &faultSchedule{
					cluster: c, random: rand.New(rand.NewPCG(uint64(seed), 0)), maxLostCount: memberCount / 2,
					earlierDisks: map[*member]*disktest.FS{}, lostMembers: map[*member]bool{},
				}
				schedule.run()
			})
		})
	}
}

func (s *faultSchedule) run() {
	optionalMember := s.addMember()
	stopClients := s.startClients()
	faults := []func(*member){
		s.killMember, s.restartMember, s.restartMember, s.restartMember, s.saveDisk, s.loseDisk, s.loseDisk, s.slowDisk,
		s.disturbNetwork, s.disturbNetwork, s.disturbWitness, s.changeConfiguration, s.changeConfiguration, s.repairAll,
	}
	for range 60 {
		pickRandom(s.random, faults)(pickRandom(s.random, s.members))
		time.Sleep(time.Duration(s.random.IntN(1<<s.random.IntN(12))) * time.Millisecond)
	}
	s.repairAll(nil)
	s.administration.Wait()
	stopClients()
	s.waitUntil("all members vote", func() bool {
		return s.waitForLeader().getNode().AddMember(s.t.Context(), optionalMember.name) == nil
	})
	s.waitForConvergence()
}

func pickRandom[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (s *faultSchedule) startClients() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var clients sync.WaitGroup
	for _, m := range s.members {
		for _, operation := range []func(){
			func() { _ = s.startWrite(m)(time.Second) }, func() { _ = s.readWithin(m, time.Second) },
		} {
			clients.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(7 * time.Millisecond) {
					if m.getNode() != nil {
						operation()
					}
				}
			})
		}
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func (s *faultSchedule) killMember(m *member) {
	if m.shutDown != nil {
		s.t.Log("kill", m.name)
		m.host.Crash()
		tornDisk := m.fs.Crash(rand.New(rand.NewPCG(s.random.Uint64(), 0)))
		s.kill(m)
		m.fs = tornDisk
	}
}

func (s *faultSchedule) restartMember(m *member) {
	s.killMember(m)
	s.t.Log("start", m.name)
	m.fs.SetInjector(nil)
	s.start(m)
}

func (s *faultSchedule) saveDisk(m *member) {
	s.earlierDisks[m] = m.fs.Clone()
}

func (s *faultSchedule) loseDisk(m *member) {
	for lost := range s.lostMembers {
		if s.readWithin(lost, 50*time.Millisecond) == nil {
			delete(s.lostMembers, lost)
		}
	}
	if !s.lostMembers[m] && len(s.lostMembers) == s.maxLostCount {
		return
	}
	s.lostMembers[m] = true
	replacement := disktest.New()
	if earlier, ok := s.earlierDisks[m]; ok && s.random.IntN(4) > 0 {
		replacement = earlier.Clone()
	}
	s.t.Log("lose disk of", m.name)
	s.restartOn(m, replacement)
}

func (s *faultSchedule) slowDisk(m *member) {
	delaySyncs(m.fs, time.Millisecond<<s.random.IntN(12))
}

func (s *faultSchedule) disturbNetwork(m *member) {
	other := pickRandom(s.random, []string{
		pickRandom(s.random, s.members).name, pickRandom(s.random, s.witnesses).name, rpctest.AnyHost,
	})
	switch s.random.IntN(4) {
	case 0:
		s.fabric.Isolate(m.name)
	case 1:
		s.fabric.Block(m.name, other)
	case 2:
		s.fabric.Block(other, m.name)
	default:
		s.fabric.ResetConnections(m.name)
		s.fabric.Heal()
	}
}

func (s *faultSchedule) disturbWitness(*member) {
	witness := pickRandom(s.random, s.witnesses)
	s.killProcesses(witness)
	if s.random.IntN(3) == 0 {
		witness.fs = disktest.New()
		s.startWitness(witness)
	}
}

func (s *faultSchedule) changeConfiguration(m *member) {
	kind, witnesses := s.random.IntN(4), describeWitnesses(s.witnesses)
	s.random.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	leader := findLeader(s.members)
	if leader == nil {
		return
	}
	node, optionalAddress := leader.getNode(), s.members[len(s.members)-1].name
	s.administration.Go(func() {
		ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
		defer cancel()
		switch kind {
		case 0:
			s.t.Log("set witnesses:", node.SetWitnesses(ctx, witnesses[:3]))
		case 1:
			s.t.Log("add member:", node.AddMember(ctx, optionalAddress))
		case 2:
			s.t.Log("remove member:", node.RemoveMember(ctx, optionalAddress))
		default:
			s.t.Log("transfer leadership:", node.TransferLeadership(ctx, m.name))
		}
	})
}

func (s *faultSchedule) repairAll(*member) {
	s.t.Log("repair all")
	s.fabric.Heal()
	for _, m := range s.members {
		m.fs.SetInjector(nil)
		if m.shutDown == nil {
			s.start(m)
		}
	}
	for _, witness := range s.witnesses {
		if witness.shutDown == nil {
			s.startWitness(witness)
		}
	}
	time.Sleep(2 * time.Second)
}
