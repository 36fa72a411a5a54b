package rpc_test

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zalvora/zalstore/internal/rpc"
)

type emptyMessage struct{}

func (*emptyMessage) SizeVT() int                                { return 0 }
func (*emptyMessage) MarshalToSizedBufferVT([]byte) (int, error) { return 0, nil }
func (*emptyMessage) UnmarshalVT([]byte) error                   { return nil }

type emptyMethod = rpc.Method[*emptyMessage, *emptyMessage]

var (
	methodForClients = rpc.NewMethod[emptyMessage, emptyMessage](240, "ForClients", rpc.Control, rpc.ClientToCoordinator)
	methodForVolumes = rpc.NewMethod[emptyMessage, emptyMessage](241, "ForVolumes", rpc.Control, rpc.VolumeToCoordinator)
	methodForTrusted = rpc.NewMethod[emptyMessage, emptyMessage](242, "ForTrusted", rpc.Control, rpc.TrustedToCoordinator)
	methodOnVolume   = rpc.NewMethod[emptyMessage, emptyMessage](243, "OnVolume", rpc.Control, rpc.AnyToVolume)
)

type roleServer struct {
	address   string
	callCount atomic.Int64
}

func startRoleServer(t *testing.T, secret rpc.Secret) *roleServer {
	listener, err := newTLSNetwork(t, secret).Listen("127.0.0.1:0")
	require.NoError(t, err)
	return serveRoleMethods(t, listener)
}

func serveRoleMethods(t *testing.T, listener net.Listener) *roleServer {
	started, server := &roleServer{address: listener.Addr().String()}, rpc.NewServer(slog.New(slog.DiscardHandler))
	for _, method := range []emptyMethod{methodForClients, methodForVolumes, methodForTrusted, methodOnVolume} {
		method.Handle(server, func(_ context.Context, request *emptyMessage) (*emptyMessage, error) {
			started.callCount.Add(1)
			return request, nil
		})
	}
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return started
}

func callMethod(t *testing.T, method emptyMethod, peer rpc.Peer) error {
	_, err := method.Call(t.Context(), peer, &emptyMessage{})
	return err
}

// deriveSecret passes the result through its encoding.
func deriveSecret(t *testing.T, operatorSecret rpc.Secret, role rpc.Role) rpc.Secret {
	derived, err := operatorSecret.DeriveForRole(role)
	require.NoError(t, err)
	return parseSecret(t, derived.Encode())
}

func parseSecret(t *testing.T, text string) rpc.Secret {
	secret, err := rpc.ParseSecret(text)
	require.NoError(t, err)
	return secret
}

func TestRolesAreAdmittedOnlyToTheirMethods(t *testing.T) {
	secret := rpc.GenerateSecret()
	server := startRoleServer(t, deriveSecret(t, secret, rpc.RoleCoordinator))
	for role, expected := range map[rpc.Role][]bool{
		rpc.RoleClient: {true, false, false}, rpc.RoleVolume: {false, true, false},
		rpc.RoleCoordinator: {true, true, true}, rpc.RoleOperator: {true, true, true},
	} {
		peer := connectPeer(t, newTLSNetwork(t, deriveSecret(t, secret, role)), server.address)
		for index, method := range []emptyMethod{methodForClients, methodForVolumes, methodForTrusted} {
			if err := callMethod(t, method, peer); expected[index] {
				require.NoError(t, err, role)
			} else {
				require.ErrorIs(t, err, rpc.ErrWrongSecret, role)
			}
		}
	}
	require.EqualValues(t, 8, server.callCount.Load())
}

// wrappingListener hides every method of its connections that net.Conn lacks.
type wrappingListener struct{ net.Listener }

func (l wrappingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return struct{ net.Conn }{connection}, err
}

func TestWrappedConnectionHasNoRole(t *testing.T) {
	secret := rpc.GenerateSecret()
	listener, err := newTLSNetwork(t, secret).Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := serveRoleMethods(t, wrappingListener{listener})
	peer := connectPeer(t, newTLSNetwork(t, deriveSecret(t, secret, rpc.RoleVolume)), server.address)
	for _, method := range []emptyMethod{methodForClients, methodForVolumes, methodForTrusted} {
		require.ErrorIs(t, callMethod(t, method, peer), rpc.ErrWrongSecret)
	}
	require.Zero(t, server.callCount.Load())
}

func TestMethodIDCannotGetASecondAccess(t *testing.T) {
	require.PanicsWithValue(t, "rpc: method Duplicate reuses ID 242", func() {
		rpc.NewMethod[emptyMessage, emptyMessage](242, "Duplicate", rpc.Control, rpc.AnyToVolume)
	})
}

func TestServerMustProveItsRole(t *testing.T) {
	secret := rpc.GenerateSecret()
	volume := startRoleServer(t, deriveSecret(t, secret, rpc.RoleVolume))
	peer := connectPeer(t, newTLSNetwork(t, secret), volume.address)
	require.NoError(t, callMethod(t, methodOnVolume, peer))
	require.ErrorIs(t, callMethod(t, methodForTrusted, peer), rpc.ErrNotSent)

	gateway := startRoleServer(t, deriveSecret(t, secret, rpc.RoleClient))
	peer = connectPeer(t, newTLSNetwork(t, secret), gateway.address)
	require.ErrorIs(t, callMethod(t, methodOnVolume, peer), rpc.ErrNotSent)
}

func TestSharedSecretYieldsOnlyThePassword(t *testing.T) {
	shared := parseSecret(t, strings.Repeat("5a", 32))
	_, err := rpc.NewTLSNetwork(shared)
	require.ErrorContains(t, err, "run 'zalstore secret add'")
	password, err := shared.DerivePassword()
	require.NoError(t, err)
	secret := shared.AddGeneration()
	require.True(t, deriveSecret(t, secret, rpc.RoleVolume).MatchesPassword(password))

	server := startRoleServer(t, deriveSecret(t, secret, rpc.RoleCoordinator))
	caller := connectPeer(t, newTLSNetwork(t, deriveSecret(t, secret, rpc.RoleClient)), server.address)
	require.NoError(t, callMethod(t, methodForClients, caller))
	// These two secrets have only the shared line in common.
	caller = connectPeer(t, newTLSNetwork(t, shared.AddGeneration()), server.address)
	require.ErrorIs(t, callMethod(t, methodForClients, caller), rpc.ErrWrongSecret)
}

func TestPeersNeedAGenerationInCommon(t *testing.T) {
	first := rpc.GenerateSecret()
	both := first.AddGeneration()
	stages := []rpc.Secret{first, both, both.KeepNewestGeneration()}
	for serverIndex, serverSecret := range stages {
		server := startRoleServer(t, deriveSecret(t, serverSecret, rpc.RoleCoordinator))
		for clientIndex, clientSecret := range stages {
			peer := connectPeer(t, newTLSNetwork(t, deriveSecret(t, clientSecret, rpc.RoleClient)), server.address)
			if err := callMethod(t, methodForClients, peer); max(serverIndex-clientIndex, clientIndex-serverIndex) < 2 {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, rpc.ErrWrongSecret)
			}
		}
	}
}

func TestSecretOfOneRoleGivesNoOther(t *testing.T) {
	secret := deriveSecret(t, rpc.GenerateSecret(), rpc.RoleVolume)
	_, err := secret.DeriveForRole(rpc.RoleCoordinator)
	require.ErrorContains(t, err, "has the role volume")
	_, err = rpc.ParseSecret(strings.Replace(secret.Encode(), "volume", "coordinator", 1))
	require.ErrorContains(t, err, "altered")
	_, err = rpc.ParseSecret(strings.Replace(secret.Encode(), ":1:", ":2:", 1))
	require.ErrorContains(t, err, "unknown format version")
}
