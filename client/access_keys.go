package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base32"
	"errors"
	"fmt"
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

// AccessKey is a credential for the S3 gateway.
type AccessKey struct {
	ID      string
	Secret  string
	Name    string
	Grants  []Grant
	Created time.Time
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
	for _, grant := range grants {
		if err := validateGrant(grant); err != nil {
			return AccessKey{}, err
		}
		key.Grants = append(key.Grants,
			&protocol.Grant{Bucket: grant.Bucket, CanWrite: grant.CanWrite, Actions: uint32(grant.Actions)})
	}
	outcome, err := c.mutate(ctx, homeTarget, fields, &protocol.Mutation{Operation: &protocol.Mutation_CreateAccessKey{
		CreateAccessKey: &protocol.CreateAccessKey{AccessKey: key},
	}})
	if err != nil {
		return AccessKey{}, exportError(err)
	}
	if token != "" {
		return c.readCreatedKey(ctx, key.Id)
	}
	key.CreatedUnixMs = outcome.ModifiedUnixMs
	return decodeAccessKey(key), nil
}

// readCreatedKey reports a failed read as ErrOutcomeUnknown, because ErrUnavailable would deny that the key exists.
func (c *Client) readCreatedKey(ctx context.Context, id string) (AccessKey, error) {
	// The page after a prefix of id normally begins with id.
	for startAfter := id[:len(id)-1]; startAfter < id; {
		page, err := c.query(ctx, homeTarget, newAccessKeyQuery(startAfter))
		if err != nil {
			return AccessKey{}, classifyError(ErrOutcomeUnknown, cmp.Or(ctx.Err(), errors.New(exportError(err).Error())))
		}
		for _, key := range page.AccessKeys {
			if key.Id == id {
				return decodeAccessKey(key), nil
			}
		}
		if !page.IsTruncated {
			break
		}
		startAfter = getLast(page.AccessKeys).GetId()
	}
	return AccessKey{}, newErrorf(ErrAccessKeyNotFound, "access key %q has been revoked", id)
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
