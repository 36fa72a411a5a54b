package metadata

import (
	"slices"
	"sync"

	"github.com/zalvora/zalstore/internal/consensus"
	"github.com/zalvora/zalstore/internal/protocol"
)

// commandsPerGroup makes decoding a group take longer than waking a goroutine.
const commandsPerGroup = 32

// commandGroup is decoded by whichever goroutine reaches it first.
type commandGroup struct {
	encoded  [][]byte
	decoding sync.Once
	commands []protocol.Command
}

// commandStream yields the commands of one Apply. A helper goroutine decodes them and requests their rows ahead of it.
type commandStream struct {
	database *database
	groups   []commandGroup
	count    int
}

func (d *database) newCommandStream(entries []consensus.Entry) *commandStream {
	var encoded [][]byte
	for _, entry := range entries {
		encoded = append(encoded, entry.Commands...)
	}
	s := &commandStream{database: d, count: len(encoded)}
	for group := range slices.Chunk(encoded, commandsPerGroup) {
		s.groups = append(s.groups, commandGroup{encoded: group})
	}
	if len(s.groups) > 1 {
		d.users.Go(func() {
			for index := 1; index < len(s.groups); index++ {
				s.decodeGroup(&s.groups[index])
			}
		})
	}
	return s
}

// getCommand returns a command without an operation for a malformed one.
func (s *commandStream) getCommand(index int) *protocol.Command {
	group := &s.groups[index/commandsPerGroup]
	s.decodeGroup(group)
	return &group.commands[index%commandsPerGroup]
}

func (s *commandStream) decodeGroup(group *commandGroup) {
	group.decoding.Do(func() {
		group.commands = make([]protocol.Command, len(group.encoded))
		keys := make([]rowKey, 0, len(group.encoded))
		for index, encoded := range group.encoded {
			command := &group.commands[index]
			if command.UnmarshalVT(encoded) != nil {
				command.Operation = nil
			}
			if key := getPrefetchKey(command); key != nil {
				keys = append(keys, key)
			}
		}
		s.database.prefetchRows(keys)
	})
}
