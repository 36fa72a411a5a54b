package rpc

import (
	"context"
	"fmt"
	"net"
)

// Role is what a peer's credential permits.
type Role string

// An operator and a coordinator may call every method: a coordinator holds all metadata and writes the log anyway.
const (
	RoleOperator    Role = "operator"
	RoleCoordinator Role = "coordinator"
	RoleVolume      Role = "volume"
	// RoleClient is that of gateways and Go clients.
	RoleClient Role = "client"

	roleShared          Role = "shared"
	roleUnauthenticated Role = "peer without authentication"
)

// CanActAs reports whether a process with a credential of r can be a node of the role other.
func (r Role) CanActAs(other Role) bool {
	return r == other || r == RoleOperator
}

// Access names the role that serves a method, and which of the restricted roles may call it.
type Access struct {
	server                       Role
	admitsClients, admitsVolumes bool
}

// The values of Access, named after the callers and the server. Operators and coordinators are the trusted callers.
var (
	AnyToCoordinator     = Access{RoleCoordinator, true, true}
	ClientToCoordinator  = Access{RoleCoordinator, true, false}
	VolumeToCoordinator  = Access{RoleCoordinator, false, true}
	TrustedToCoordinator = Access{RoleCoordinator, false, false}
	AnyToVolume          = Access{RoleVolume, true, true}
	ClientToVolume       = Access{RoleVolume, true, false}
	VolumeToVolume       = Access{RoleVolume, false, true}
	TrustedToVolume      = Access{RoleVolume, false, false}
)

// accessByMethodID is filled by NewMethod, while packages are initialized.
var accessByMethodID [256]Access

type peerRoleKey struct{}

// GetPeerRole returns the caller's role on the connection whose context a handler received.
func GetPeerRole(ctx context.Context) Role {
	role, _ := ctx.Value(peerRoleKey{}).(Role)
	return role
}

// AuthenticatedConnection knows the role of its other end. A server admits no call on any other connection.
type AuthenticatedConnection interface {
	net.Conn
	GetPeerRole() Role
}

func getCallerRole(connection net.Conn) Role {
	if authenticated, ok := connection.(AuthenticatedConnection); ok {
		return authenticated.GetPeerRole()
	}
	return roleUnauthenticated
}

// CheckCaller returns an error with CodeForbidden unless the caller whose context a handler received is admitted.
func (a Access) CheckCaller(ctx context.Context) error {
	role := GetPeerRole(ctx)
	if role.CanActAs(RoleCoordinator) || role == RoleClient && a.admitsClients || role == RoleVolume && a.admitsVolumes {
		return nil
	}
	return &Error{Code: CodeForbidden, Message: fmt.Sprintf("the secret of a %s does not permit this request", role)}
}

func checkCaller(ctx context.Context, methodID uint8) error {
	if access := accessByMethodID[methodID]; access.server != "" {
		return access.CheckCaller(ctx)
	}
	return nil // No handler can exist.
}

// serverRequirement is what a server must prove before it receives a call. Each has connections of its own.
type serverRequirement int

const (
	requiresCoordinator serverRequirement = iota
	requiresVolume
	serverRequirementCount
)

func (a Access) getRequirement() serverRequirement {
	if a.server == RoleVolume {
		return requiresVolume
	}
	return requiresCoordinator
}

// checkedNetwork dials only servers that meet requirement.
type checkedNetwork struct {
	Network
	requirement serverRequirement
}

func (n checkedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	authenticated, knowsRole := connection.(AuthenticatedConnection)
	if !knowsRole {
		return connection, nil // The Dialer of a client.Config is responsible for whom it reaches.
	}
	expected, actual := RoleCoordinator, authenticated.GetPeerRole()
	if n.requirement == requiresVolume {
		expected = RoleVolume
	}
	if !actual.CanActAs(expected) {
		_ = connection.Close()
		return nil, fmt.Errorf("the address leads to a node with the %s secret, expected a %s", actual, expected)
	}
	return connection, nil
}
