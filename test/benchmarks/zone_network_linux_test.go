package benchmarks_test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	zoneCount = 3
	zoneMTU   = 60_000
	// zoneByteIndex is the third byte of an IPv4 packet's destination, which getZoneHost sets.
	zoneByteIndex    = 18
	maxQueuedPackets = 1 << 14
)

// zoneNetwork has a network namespace per zone. It forwards the packets between them in user space, so it can delay and
// drop them without the kernel's netem module. The benchmark's own namespace reaches every zone directly.
type zoneNetwork struct {
	delay time.Duration
	zones [zoneCount]networkZone
}

type networkZone struct {
	// commandPrefix runs a command in the zone's namespace.
	commandPrefix []string
	tunnel        *os.File
	inbound       chan delayedPacket
	isCutOff      atomic.Bool
}

type delayedPacket struct {
	content      []byte
	deliveryTime time.Time
}

func getZoneHost(zoneIndex int) string {
	return fmt.Sprintf("10.1.%d.1", zoneIndex)
}

func startZoneNetwork(b *testing.B, roundTrip time.Duration) *zoneNetwork {
	network := &zoneNetwork{delay: roundTrip / 2}
	for index := range network.zones {
		network.zones[index].createNamespace(b, index)
	}
	for index := range network.zones {
		go network.receivePackets(&network.zones[index])
		go network.zones[index].deliverPackets(b.Context().Done())
	}
	return network
}

func (z *networkZone) createNamespace(b *testing.B, index int) {
	holder := exec.CommandContext(b.Context(), "sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	require.NoError(b, holder.Start())
	b.Cleanup(func() { _ = holder.Wait() }) // It is killed.
	pid := holder.Process.Pid
	z.commandPrefix = []string{"nsenter", "--net", fmt.Sprint("--target=", pid)}
	z.tunnel, z.inbound = openTunnel(b, "zones"), make(chan delayedPacket, maxQueuedPackets)

	runCommand(b, "ip link set dev zones netns %d", pid)
	runCommand(b, "ip link add name zone%d mtu %d type veth peer name load mtu %[2]d netns %d", index, zoneMTU, pid)
	b.Cleanup(func() { _ = exec.Command("ip", "link", "delete", "dev", fmt.Sprint("zone", index)).Run() })
	runCommand(b, "ip address add 10.2.%d.2/24 dev zone%[1]d", index)
	runCommand(b, "ip link set dev zone%d up", index)
	runCommand(b, "ip route add %s dev zone%d", getZoneHost(index), index)
	for _, command := range []string{
		"ip link set dev lo up", fmt.Sprintf("ip address add 10.2.%d.1/24 dev load", index), "ip link set dev load up",
		fmt.Sprintf("ip address add %s/16 dev zones", getZoneHost(index)),
		fmt.Sprintf("ip link set dev zones up mtu %d txqueuelen %d", zoneMTU, maxQueuedPackets),
	} {
		runCommand(b, "%s %s", strings.Join(z.commandPrefix, " "), command)
	}
}

func openTunnel(b *testing.B, name string) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(b, err)
	request, err := unix.NewIfreq(name)
	require.NoError(b, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	require.NoError(b, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	tunnel := os.NewFile(uintptr(descriptor), name)
	b.Cleanup(func() { tunnel.Close() })
	return tunnel
}

// receivePackets returns when the tunnel of source is closed.
func (n *zoneNetwork) receivePackets(source *networkZone) {
	packet := make([]byte, zoneMTU)
	for size, err := source.tunnel.Read(packet); err == nil; size, err = source.tunnel.Read(packet) {
		if isIPv4 := packet[0]>>4 == 4; !isIPv4 || packet[zoneByteIndex] >= zoneCount {
			continue
		}
		if destination := &n.zones[packet[zoneByteIndex]]; !source.isCutOff.Load() && !destination.isCutOff.Load() {
			select {
			case destination.inbound <- delayedPacket{slices.Clone(packet[:size]), time.Now().Add(n.delay)}:
			default:
			}
		}
	}
}

func (z *networkZone) deliverPackets(done <-chan struct{}) {
	for {
		select {
		case packet := <-z.inbound:
			// time.Sleep rounds up to a millisecond, and a signal can end this call early.
			for delay := time.Until(packet.deliveryTime); delay > 0; delay = time.Until(packet.deliveryTime) {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(delay.Nanoseconds())), nil)
			}
			_, _ = z.tunnel.Write(packet.content) // TCP repeats a lost packet.
		case <-done:
			return
		}
	}
}
