package gateway

import (
	"context"
	"fmt"
	"net/http"

	"github.com/zalvora/zalstore/internal/base/replay"
	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const replayMessage = "an equal request with this signature was decided in the last 15 minutes, and this one may be " +
	"a delayed attempt of it that would undo a later change; to write again, "

var (
	errReplayedURL = s3error.AccessDenied.Errorf(replayMessage +
		"presign a new URL or form, or send a unique amz-sdk-invocation-id header")
	// A client signs its retry again, which makes that a new request.
	errReplayedRequest = s3error.ServiceUnavailable.Errorf(replayMessage + "sign it with a later date")
)

// withRequestIdentity returns the context of a write, under which its retries through any gateway do not apply it
// again. formFields is nil unless the request is a form. It requires r.accessKey.
func (r *request) withRequestIdentity(formFields http.Header) context.Context {
	if r.getInvocationID() != "" {
		return r.withIdempotencyToken("")
	}
	// The request ID covers the key and the content. The token adds what else the signature may leave to the sender.
	token := fmt.Appendf(nil, "signature/%s/%q", r.accessKey.ID, r.authorization.GetSignature()+r.query.Get("Signature"))
	if formFields != nil {
		token = fmt.Appendf(token, "%q", formFields)
	} else {
		token = fmt.Appendf(token, "%q%q", r.Header["If-Match"], r.Header["If-None-Match"])
		for _, header := range contentHeaders {
			token = fmt.Appendf(token, "%q", r.Header[header.name])
		}
	}
	signature := &replay.Signature{Token: string(token), SigningTime: r.authorization.SigningTime, Refusal: errReplayedURL}
	if formFields == nil && r.Header["Authorization"] != nil {
		signature.Refusal = errReplayedRequest
	}
	return replay.WithSignature(r.ctx, signature)
}
