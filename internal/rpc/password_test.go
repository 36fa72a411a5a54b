package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestrictedRolesVerifyThePasswordButCannotDeriveIt(t *testing.T) {
	operatorSecret := GenerateSecret().AddGeneration()
	password, err := operatorSecret.DerivePassword()
	require.NoError(t, err)
	for _, role := range keyedRoles {
		derived, err := operatorSecret.DeriveForRole(role)
		require.NoError(t, err)
		secret, err := ParseSecret(derived.Encode())
		require.NoError(t, err)
		require.True(t, secret.MatchesPassword(password), role)
		require.False(t, secret.MatchesPassword(""), role)

		isTrusted := role == RoleOperator || role == RoleCoordinator
		_, err = secret.DerivePassword()
		require.Equal(t, isTrusted, err == nil, role)
		require.Equal(t, isTrusted, secret.MatchesPassword(secret.credentials[0].derivePassword()), role)
	}
}

func TestRoleSecretOfTheSecondReleaseKeepsItsPassword(t *testing.T) {
	operatorSecret := GenerateSecret()
	password, err := operatorSecret.DerivePassword()
	require.NoError(t, err)
	secret, err := operatorSecret.DeriveForRole(RoleVolume)
	require.NoError(t, err)
	secret.credentials[0].passwordKey = operatorSecret.credentials[0].passwordKey
	require.True(t, secret.MatchesPassword(password))
}
