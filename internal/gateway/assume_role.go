package gateway

import (
	"cmp"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/zalvora/zalstore/internal/gateway/session"
	"github.com/zalvora/zalstore/internal/s3/s3error"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

const (
	assumeRoleName = "AssumeRole"
	stsNamespace   = "https://sts.amazonaws.com/doc/2011-06-15/"
	// maxAssumeRoleBytes holds the longest policy in percent-encoding. That much is read before the signature is checked.
	maxAssumeRoleBytes = 32 << 10
)

// assumeRoleParameters are those that restrict nothing, or are enforced. The cluster has no roles.
var assumeRoleParameters = []string{"Action", "Version", "RoleArn", "RoleSessionName", "DurationSeconds", "Policy"}

type assumeRoleResponse struct {
	AccessKeyID     string `xml:"AssumeRoleResult>Credentials>AccessKeyId"`
	SecretAccessKey string `xml:"AssumeRoleResult>Credentials>SecretAccessKey"`
	SessionToken    string `xml:"AssumeRoleResult>Credentials>SessionToken"`
	Expiration      string `xml:"AssumeRoleResult>Credentials>Expiration"`
	RequestID       string `xml:"ResponseMetadata>RequestId"`
}

// assumeRole answers the STS request of that name with temporary credentials. GetCallerIdentity has the same route.
func (h *handler) assumeRole(r *request) error {
	body, err := h.authorizeSTSRequest(r)
	if err != nil {
		return err
	}
	parameters, err := url.ParseQuery(string(body))
	if err != nil {
		return s3error.ValidationError.Errorf("the body is not a URL-encoded form: %v", err)
	}
	if parameters.Get("Action") == callerIdentityName {
		return r.sendCallerIdentity(parameters)
	}
	scope, duration, err := parseAssumeRole(parameters)
	if err != nil {
		return err
	}
	expiryTime := time.Now().Add(duration)
	token := session.NewToken(r.accessKey.ID, scope, expiryTime)
	response := assumeRoleResponse{AccessKeyID: token.AccessKeyID, Expiration: formatXMLTime(expiryTime), RequestID: r.id}
	if response.SessionToken, err = token.Encode(); err != nil {
		return err
	}
	if response.SecretAccessKey, err = session.DeriveSecret(r.accessKey.Secret, response.SessionToken); err != nil {
		return err
	}
	r.setHeader("Cache-Control", "no-store")
	return r.sendXML(http.StatusOK, xml.Name{Space: stsNamespace, Local: "AssumeRoleResponse"}, response)
}

// authorizeSTSRequest sets r.accessKey to a permanent key, and returns the body that it has signed.
func (h *handler) authorizeSTSRequest(r *request) (body []byte, err error) {
	switch {
	case r.Header["Authorization"] == nil:
		return nil, s3error.AccessDenied.Errorf("an STS request must have an Authorization header")
	case r.getSessionToken() != "":
		return nil, s3error.AccessDenied.Errorf("temporary credentials cannot call AssumeRole or GetCallerIdentity")
	}
	body, err = io.ReadAll(&boundedReader{
		source: &r.body, maxBytes: maxAssumeRoleBytes, longCode: s3error.MaxMessageLengthExceeded,
	})
	if err != nil {
		return nil, err
	}
	if r.authorization, err = sigv4.ParseSTSHeader(r.Request, body, r.startTime); err != nil {
		return nil, err
	}
	if r.accessKey, err = h.accessKeys.getKey(r.ctx, r.authorization.AccessKeyID); err != nil {
		return nil, err
	}
	if err := r.authorization.VerifyRequest(r.accessKey.sigv4Secret, r.Request, r.query); err != nil {
		return nil, err
	}
	r.isAuthenticated = true
	return body, h.admitRequest(r)
}

func parseAssumeRole(parameters url.Values) (scope session.Scope, duration time.Duration, err error) {
	if action := parameters.Get("Action"); action != assumeRoleName {
		return nil, 0, s3error.NotImplemented.Errorf("the STS action is %q, expected %s or %s", action, assumeRoleName,
			callerIdentityName)
	}
	for name, values := range parameters {
		if !slices.Contains(assumeRoleParameters, name) {
			return nil, 0, s3error.NotImplemented.Errorf("the parameter %q of AssumeRole is not supported", name)
		} else if len(values) > 1 {
			return nil, 0, s3error.ValidationError.Errorf("the parameter %s has %d values, expected one", name, len(values))
		}
	}
	seconds, err := parseCount("DurationSeconds", parameters.Get, int(session.DefaultDuration/time.Second))
	if duration = time.Duration(seconds) * time.Second; duration < session.MinDuration || duration > session.MaxDuration {
		return nil, 0, cmp.Or(err, s3error.ValidationError.Errorf("DurationSeconds is %d, expected %.0f to %.0f",
			seconds, session.MinDuration.Seconds(), session.MaxDuration.Seconds()))
	}
	// An empty policy is refused, because a failed template must not give all of the parent's access.
	if parameters.Has("Policy") {
		if scope, err = session.ParsePolicy(parameters.Get("Policy")); err != nil {
			return nil, 0, s3error.MalformedPolicyDocument.Errorf("%v", err)
		}
	}
	return scope, duration, nil
}

// sendSTSError sends cause in the form that STS clients decode.
func (r *request) sendSTSError(cause *s3error.Error) error {
	return r.sendXML(cause.Code.Status, xml.Name{Space: stsNamespace, Local: "ErrorResponse"}, struct {
		Code      string `xml:"Error>Code"`
		Message   string `xml:"Error>Message"`
		RequestID string `xml:"RequestId"`
	}{cause.Code.Name, cause.Message, r.id})
}
