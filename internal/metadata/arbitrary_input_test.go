package metadata

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"github.com/zalvora/zalstore/internal/metadata/schema"
	"github.com/zalvora/zalstore/internal/metadata/state"
	"github.com/zalvora/zalstore/internal/protocol"
)

// TestArbitraryInputIsAnswered sends messages whose fields are absent, extreme or names of existing state.
func TestArbitraryInputIsAnswered(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rapidT *rapid.T) {
		g := messageGenerator{rand.New(rand.NewPCG(rapid.Uint64().Draw(rapidT, "seed"), 0))}
		f := newFixtureWithEveryTable(t, protocol.ClusterVersion(g.IntN(int(protocol.SupportedClusterVersion)+1)))
		defer func() { require.NoError(t, f.Close()) }()
		for range 100 {
			command := drawLoggable(f.version, func() *protocol.Command { return fillMessage(g, &protocol.Command{}) })
			entries := f.appendEntry(command, drawLoggable(f.version, func() *protocol.Command {
				mutation := fillMessage(g, &protocol.Mutation{})
				mutation.Request = nil
				return f.newMutationCommand(mutation)
			}))
			if f.version > protocol.ClusterVersion0 {
				f.applyEntries(entries)
			} else {
				encoded := entries[0].Commands[1]
				entries[0].Commands = append(entries[0].Commands, encoded[:g.IntN(len(encoded))])
				require.Equal(rapidT, protocol.Code_INVALID_ARGUMENT,
					f.applyEntries(entries)[2].(*protocol.Outcome).Code)
			}

			_, queryErr := f.Query(fillMessage(g, &protocol.Query{}))
			_, lookupErr := f.Lookup(fillMessage(g, &protocol.LookupRequest{}))
			_, resolveErr := f.Resolve(1, fillMessage(g, &protocol.ResolveRequest{}).Replicas)
			for _, err := range []error{queryErr, lookupErr, resolveErr} {
				require.NotContains(rapidT, []protocol.Code{
					protocol.Code_UNAVAILABLE, protocol.Code_OUTCOME_UNKNOWN,
				}, protocol.GetCode(err), err)
			}
		}
		expected := f.getDigest()
		f.restart()
		require.Equal(rapidT, expected, f.getDigest())
	})
}

// drawLoggable returns a result of draw that a leader could log at version. The first release's logs anything.
func drawLoggable(version protocol.ClusterVersion, draw func() *protocol.Command) *protocol.Command {
	for {
		command := draw()
		encoded, _ := command.MarshalVT()
		if version == protocol.ClusterVersion0 || state.CheckVersion(encoded, version) == nil {
			return command
		}
	}
}

type messageGenerator struct{ *rand.Rand }

func chooseValue[T any](g messageGenerator, values ...T) protoreflect.Value {
	// Favouring the first values makes most messages refer to existing state.
	return protoreflect.ValueOf(values[min(g.IntN(len(values)), g.IntN(len(values)))])
}

func fillMessage[M proto.Message](g messageGenerator, result M) M {
	message := result.ProtoReflect()
	fields := message.Descriptor().Fields()
	for _, index := range g.Perm(fields.Len()) {
		switch field := fields.Get(index); {
		case g.IntN(6) == 0, field.ContainingOneof() != nil && message.WhichOneof(field.ContainingOneof()) != nil:
		case field.IsList():
			list := message.Mutable(field).List()
			for range g.IntN(4) {
				list.Append(g.generateValue(field, list.NewElement()))
			}
		default:
			message.Set(field, g.generateValue(field, message.NewField(field)))
		}
	}
	return result
}

func (g messageGenerator) generateValue(
	field protoreflect.FieldDescriptor, zero protoreflect.Value,
) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.BoolKind:
		return chooseValue(g, false, true)
	case protoreflect.EnumKind:
		return chooseValue[protoreflect.EnumNumber](g, 3, 2, 1, -1)
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return chooseValue[uint32](g, 1, 2, 3, 7, math.MaxUint32)
	case protoreflect.Uint64Kind:
		return chooseValue(g, 2, schema.MakePartID(1, 3), 1, 10, math.MaxUint64)
	case protoreflect.Fixed64Kind:
		return chooseValue(g, uint64(protocol.NewTransactionID(1, g.Uint64N(20))), math.MaxUint64)
	case protoreflect.Int64Kind, protoreflect.Sint64Kind:
		return chooseValue[int64](g, 1, math.MaxInt64, math.MinInt64)
	case protoreflect.DoubleKind:
		return chooseValue(g, 1, -1, math.Inf(1))
	case protoreflect.StringKind:
		if field.Name() == "bucket" {
			return chooseValue(g, testBucket, testBucket+"\x00a")
		}
		return chooseValue(g, "c", "a", "v1", "*", "\xff")
	case protoreflect.BytesKind:
		return chooseValue(g, makeRequestID(string(rune(g.Uint32N(100)))), []byte("d1"), []byte{1, 1, 0, 0, 0, 1, 1, 1})
	default:
		fillMessage(g, zero.Message().Interface())
		return zero
	}
}
