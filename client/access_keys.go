package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base32"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/protocol"
)

// The lengths are those of AWS credentials, which some tools check. Each random character holds 5 bits.
const (
	accessKeyIDPrefix     = "ZK"
	accessKeyIDLength     = 20
	accessKeySecretLength = 40
)

var (
	importedIDPattern     = regexp.MustCompile(`^[A-Z0-9]{16,128}$`)
	importedSecretPattern = regexp.MustCompile(`^[!-~]{16,128}$`)
)

// AccessKey is a credential for the S3 gateway.
type AccessKey struct {
	ID      string
	Secret  string
	Name    string
	Grants  []Grant
	Created time.Time
}

// HasSameAccess reports whether other has the same ID, secret and grants.
func (k AccessKey) HasSameAccess(other AccessKey) bool {
	return k.ID == other.ID && k.Secret == other.Secret && slices.Equal(k.Grants, other.Grants)
}

// CreateAccessKey generates and stores a credential for the S3 gateway. name is a label for operators. A repetition
// under an idempotency token returns the first key, or [ErrAccessKeyNotFound] if that has been revoked.
func (c *Client) CreateAccessKey(ctx context.Context, name string, grants []Grant) (AccessKey, error) {
	key := &protocol.AccessKey{
		Id:     (accessKeyIDPrefix + rand.Text())[:accessKeyIDLength],
		Secret: (rand.Text() + rand.Text())[:accessKeySecretLength],
		Name:   name,
	}
	fields, token := identity{"CreateAccessKey", name, fmt.Sprint(grants)}, getIdempotencyToken(ctx)
	if token != "" {
		// An outcome does not contain the key, so a repetition has to find it by its ID.
		derivedID := base32.StdEncoding.EncodeToString(fields.deriveRequestID(token))
		key.Id = (accessKeyIDPrefix + derivedID)[:accessKeyIDLength]
	}
	outcome, err := c.storeAccessKey(ctx, fields, key, grants)
	if limited := limitToVersion2(grants); errors.Is(err, ErrInvalidArgument) && !slices.Equal(limited, grants) {
		key.Grants = nil
		outcome, err = c.storeAccessKey(ctx, fields, key, limited)
	}
	if err != nil {
		return AccessKey{}, err
	}
	if token != "" {
		return c.readCreatedKey(ctx, key.Id)
	}
	key.CreatedUnixMs = outcome.ModifiedUnixMs
	return decodeAccessKey(key), nil
}

// ImportAccessKey stores a key that another cluster has created, so that both accept its signatures, presigned URLs and
// temporary credentials. It ignores key.Created. It succeeds without a change if an equal key exists, and fails with
// [ErrInvalidArgument] if the ID has another secret or other grants, or if the cluster has recorded its revocation.
//
// The ID must be 16 to 128 capital letters and digits, and the secret 16 to 128 visible ASCII characters.
func (c *Client) ImportAccessKey(ctx context.Context, key AccessKey) error {
	if !importedIDPattern.MatchString(key.ID) {
		return newErrorf(ErrInvalidArgument, "access key ID is %.140q, expected 16 to 128 capital letters and digits", key.ID)
	}
	if !importedSecretPattern.MatchString(key.Secret) {
		return newErrorf(ErrInvalidArgument, "secret of access key %s is not 16 to 128 visible ASCII characters", key.ID)
	}
	fields := identity{"ImportAccessKey", key.ID, key.Secret, fmt.Sprint(key.Grants)}
	record := &protocol.AccessKey{Id: key.ID, Secret: key.Secret, Name: key.Name}
	_, err := c.storeAccessKey(ctx, fields, record, key.Grants)
	if !errors.Is(err, ErrInvalidArgument) {
		return err
	}
	switch existing, findErr := c.findAccessKey(ctx, key.ID); {
	case findErr != nil:
		return exportError(findErr)
	case existing == nil:
		return err
	case !key.HasSameAccess(decodeAccessKey(existing)):
		return newErrorf(ErrInvalidArgument, "access key %s already exists with another secret or other grants", key.ID)
	default:
		return nil
	}
}

// storeAccessKey adds grants to key.
func (c *Client) storeAccessKey(
	ctx context.Context, fields identity, key *protocol.AccessKey, grants []Grant,
) (*protocol.Outcome, error) {
	for _, grant := range grants {
		if err := validateGrant(grant); err != nil {
			return nil, err
		}
		key.Grants = append(key.Grants,
			&protocol.Grant{Bucket: grant.Bucket, CanWrite: grant.CanWrite, Actions: uint32(grant.Actions)})
	}
	outcome, err := c.mutate(ctx, homeTarget, fields, &protocol.Mutation{Operation: &protocol.Mutation_CreateAccessKey{
		CreateAccessKey: &protocol.CreateAccessKey{AccessKey: key},
	}})
	return outcome, c.explainGrantRefusal(grants, exportError(err))
}

// explainGrantRefusal names the actions that the cluster's version lacks, for which the leader reports only a bit set.
func (c *Client) explainGrantRefusal(grants []Grant, err error) error {
	var newActions Actions
	for _, grant := range grants {
		newActions |= grant.Actions & AllActions &^ protocol.Version2Actions
	}
	isOld := func(cell *cellClient) bool { return cell.router.GetClusterVersion() < protocol.ClusterVersion3 }
	if newActions != 0 && errors.Is(err, ErrInvalidArgument) && slices.ContainsFunc(c.listCellsByPreference(), isOld) {
		return fmt.Errorf("a grant of %v needs cluster version 3: %w", newActions, err)
	}
	return err
}

// readCreatedKey reports a failed read as ErrOutcomeUnknown, because ErrUnavailable would deny that the key exists.
func (c *Client) readCreatedKey(ctx context.Context, id string) (AccessKey, error) {
	switch key, err := c.findAccessKey(ctx, id); {
	case err != nil:
		return AccessKey{}, classifyError(ErrOutcomeUnknown, cmp.Or(ctx.Err(), errors.New(exportError(err).Error())))
	case key == nil:
		return AccessKey{}, newErrorf(ErrAccessKeyNotFound, "access key %q has been revoked", id)
	default:
		return decodeAccessKey(key), nil
	}
}

// findAccessKey returns nil if the key does not exist.
func (c *Client) findAccessKey(ctx context.Context, id string) (*protocol.AccessKey, error) {
	// The page after a prefix of id normally begins with id.
	for startAfter := id[:len(id)-1]; startAfter < id; {
		page, err := c.query(ctx, homeTarget, newAccessKeyQuery(startAfter))
		if err != nil {
			return nil, err
		}
		for _, key := range page.AccessKeys {
			if key.Id == id {
				return key, nil
			}
		}
		if !page.IsTruncated {
			break
		}
		startAfter = getLast(page.AccessKeys).GetId()
	}
	return nil, nil
}

func newAccessKeyQuery(startAfter string) *protocol.Query {
	request := &protocol.ListAccessKeys{Page: &protocol.Page{StartAfter: startAfter}}
	return &protocol.Query{Operation: &protocol.Query_ListAccessKeys{ListAccessKeys: request}}
}

// ListAccessKeys returns all access keys, with their secrets.
func (c *Client) ListAccessKeys(ctx context.Context) ([]AccessKey, error) {
	queryPage := func(last *protocol.AccessKey) (*protocol.QueryResult, error) {
		return c.querySetting(ctx, newAccessKeyQuery(last.GetId()))
	}
	keys, err := queryAllPages(queryPage, (*protocol.QueryResult).GetAccessKeys)
	return convertSlice(keys, decodeAccessKey), exportError(err)
}

// RevokeAccessKey removes an access key, or fails with [ErrAccessKeyNotFound]. If only some of several cells answer, it
// fails with [ErrOutcomeUnknown] and names the others. Every gateway that reaches one of the former refuses the key.
func (c *Client) RevokeAccessKey(ctx context.Context, id string) error {
	errs, err := c.callAllCells(ctx, func(cell *cellClient) error {
		_, err := c.mutate(ctx, pinTarget(homeTarget, cell), identity{"RevokeAccessKey", id},
			&protocol.Mutation{Operation: &protocol.Mutation_RevokeAccessKey{
				RevokeAccessKey: &protocol.RevokeAccessKey{Id: id},
			}})
		return exportError(err)
	})
	// A cell that lacks the key stores its revocation too.
	failures := slices.DeleteFunc(slices.Clone(errs), func(err error) bool {
		return err == nil || errors.Is(err, ErrAccessKeyNotFound)
	})
	switch {
	case err != nil:
		return exportError(err)
	case len(failures) == 0 && slices.Contains(errs, nil):
		return nil
	case len(failures) == 0 || len(errs) == 1:
		return errs[0]
	case len(failures) == len(errs):
		return errors.Join(failures...)
	default:
		return newErrorf(ErrOutcomeUnknown, "access key %q is revoked in %d of %d cells; repeat this for the others: %s",
			id, len(errs)-len(failures), len(errs), errors.Join(failures...).Error())
	}
}

func decodeAccessKey(key *protocol.AccessKey) AccessKey {
	return AccessKey{
		ID: key.Id, Secret: key.Secret, Name: key.Name, Created: time.UnixMilli(key.CreatedUnixMs),
		Grants: convertSlice(key.Grants, func(grant *protocol.Grant) Grant {
			return Grant{Bucket: grant.Bucket, CanWrite: grant.CanWrite, Actions: Actions(grant.Actions)}
		}),
	}
}
