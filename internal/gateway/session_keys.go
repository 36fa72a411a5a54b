package gateway

import (
	"cmp"

	"github.com/zalvora/zalstore/internal/gateway/session"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

const sessionTokenHeader = "X-Amz-Security-Token"

// getSessionToken returns the token of a request that is no form, or "". A Version 2 URL names it in lower case.
func (r *request) getSessionToken() string {
	return cmp.Or(joinHeader(r.Header, sessionTokenHeader), r.query.Get(sessionTokenHeader),
		r.query.Get("x-amz-security-token"))
}

// resolveCredentials sets r.accessKey to the key whose signature the caller must verify. With tokenText, that is a copy
// of the session's parent, so limits, logs, request IDs and revocation treat both as one key.
func (h *handler) resolveCredentials(r *request, accessKeyID, tokenText string) (err error) {
	if tokenText == "" {
		r.accessKey, err = h.accessKeys.getKey(r.ctx, accessKeyID)
		return err
	}
	token, err := session.ParseToken(tokenText, accessKeyID, r.startTime)
	if err != nil {
		return err
	}
	parent, err := h.accessKeys.getKey(r.ctx, token.ParentID)
	if err != nil {
		return err
	}
	key := *parent
	if key.sessionSecret, err = session.DeriveSecret(parent.Secret, tokenText); err != nil {
		return err
	}
	key.session, key.sigv4Secret = token, sigv4.NewSecret(key.sessionSecret)
	r.accessKey = &key
	return nil
}

// getSigningSecret returns the secret with which the caller signs.
func (k *accessKey) getSigningSecret() string {
	if k.session != nil {
		return k.sessionSecret
	}
	return k.Secret
}
