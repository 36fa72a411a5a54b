package sigv4

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/mail"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const (
	amzHeaderPrefix    = "X-Amz-"
	dateHeader         = "X-Amz-Date"
	payloadHashHeader  = "X-Amz-Content-Sha256"
	signatureParameter = "X-Amz-Signature"

	maxPresignedExpiry = 7 * 24 * time.Hour
)

// MaxClockSkew is how far the time of a request may be from the server's.
const MaxClockSkew = 15 * time.Minute

// Authorization is a client's parsed, not yet verified, signature.
type Authorization struct {
	AccessKeyID string
	// PayloadHash is what the signature states about the body: a hexadecimal SHA-256, UnsignedPayload or the name of a
	// streaming encoding. The caller checks the body against it.
	PayloadHash string
	// SigningTime is by the signer's clock, and truncated to seconds.
	SigningTime time.Time

	scope         string
	timestamp     string
	signedHeaders string
	signature     string
}

// GetSignature returns the signature as the client has sent it.
func (a *Authorization) GetSignature() string {
	return a.signature
}

// ParseHeader parses the Authorization header of request and checks the request's time against now.
func ParseHeader(request *http.Request, now time.Time) (Authorization, error) {
	return parseHeader(request, request.Header.Get(payloadHashHeader), scopeSuffix, now)
}

// ParseSTSHeader is ParseHeader for the service STS, whose signatures always cover body.
func ParseSTSHeader(request *http.Request, body []byte, now time.Time) (Authorization, error) {
	digest := sha256.Sum256(body)
	return parseHeader(request, hex.EncodeToString(digest[:]), "/sts/aws4_request", now)
}

func parseHeader(request *http.Request, payloadHash, suffix string, now time.Time) (Authorization, error) {
	code := s3error.AuthorizationHeaderMalformed
	algorithm, fields, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if err := checkAlgorithm(algorithm, s3error.InvalidRequest); err != nil {
		return Authorization{}, err
	}
	a := Authorization{PayloadHash: payloadHash, timestamp: request.Header.Get(dateHeader)}
	var credential string
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			a.signedHeaders = value
		case "Signature":
			a.signature = value
		}
	}
	if a.signedHeaders == "" || a.signature == "" {
		return Authorization{}, code.Errorf("the Authorization header must contain Credential, SignedHeaders and Signature")
	}
	if a.PayloadHash == "" {
		return Authorization{}, s3error.InvalidRequest.Errorf("the x-amz-content-sha256 header is required")
	}
	if a.timestamp == "" {
		// botocore writes the zone as -0000, which only the syntax of mail allows.
		date, err := http.ParseTime(request.Header.Get("Date"))
		if err != nil {
			date, err = mail.ParseDate(request.Header.Get("Date"))
		}
		if err == nil {
			a.timestamp = date.UTC().Format(timestampLayout)
		}
	}
	signingTime, err := a.setCredential(credential, suffix, code)
	if err != nil {
		return Authorization{}, err
	}
	if now.Sub(signingTime).Abs() > MaxClockSkew {
		return Authorization{},
			s3error.RequestTimeTooSkewed.Errorf("the request time %s differs from the server time %s by more than %s",
				a.timestamp, now.UTC().Format(timestampLayout), MaxClockSkew)
	}
	return a, nil
}

// ParsePresigned parses the signature parameters of a presigned URL and checks that it is valid at now.
func ParsePresigned(request *http.Request, query url.Values, now time.Time) (Authorization, error) {
	code := s3error.AuthorizationQueryParametersError
	a, signingTime, err := parseFields(query.Get, code)
	if err != nil {
		return Authorization{}, err
	}
	a.signedHeaders = query.Get("X-Amz-SignedHeaders")
	a.PayloadHash = cmp.Or(query.Get(payloadHashHeader), request.Header.Get(payloadHashHeader), UnsignedPayload)
	expirySeconds, err := strconv.ParseUint(query.Get("X-Amz-Expires"), 10, 32)
	expiry := time.Duration(expirySeconds) * time.Second
	switch {
	case err != nil || expiry > maxPresignedExpiry:
		return Authorization{},
			code.Errorf("X-Amz-Expires is %q, expected 0 to %.0f seconds",
				query.Get("X-Amz-Expires"), maxPresignedExpiry.Seconds())
	case signingTime.Sub(now) > MaxClockSkew:
		return Authorization{}, s3error.AccessDenied.Errorf("Request is not valid yet: X-Amz-Date is %s", a.timestamp)
	case now.Sub(signingTime) > expiry:
		return Authorization{},
			s3error.AccessDenied.Errorf("Request has expired: it was valid until %s",
				signingTime.Add(expiry).Format(time.RFC3339))
	}
	return a, nil
}

// ParseForm parses the signature fields of a form POST. The form's policy limits its lifetime.
func ParseForm(fields http.Header) (Authorization, error) {
	a, _, err := parseFields(fields.Get, s3error.InvalidArgument)
	return a, err
}

// parseFields parses the fields that presigned URLs and forms have in common. Its errors have the given code.
func parseFields(getField func(string) string, code s3error.Code) (Authorization, time.Time, error) {
	if err := checkAlgorithm(getField("X-Amz-Algorithm"), code); err != nil {
		return Authorization{}, time.Time{}, err
	}
	a := Authorization{timestamp: getField(dateHeader), signature: getField(signatureParameter)}
	signingTime, err := a.setCredential(getField("X-Amz-Credential"), scopeSuffix, code)
	return a, signingTime, err
}

func checkAlgorithm(algorithm string, code s3error.Code) error {
	if algorithm != Algorithm {
		return code.Errorf("the signing algorithm is %q, expected %s", algorithm, Algorithm)
	}
	return nil
}

// setCredential stores the elements of credential and returns the time of a.timestamp. It accepts any region: a
// cluster has only one, and a mirror's site that has imported its access keys must accept the same signatures.
func (a *Authorization) setCredential(credential, suffix string, code s3error.Code) (time.Time, error) {
	signingTime, err := time.Parse(timestampLayout, a.timestamp)
	if err != nil {
		return time.Time{}, code.Errorf("X-Amz-Date is %q, expected the format YYYYMMDDTHHMMSSZ", a.timestamp)
	}
	a.AccessKeyID, a.scope, _ = strings.Cut(credential, "/")
	dateAndRegion, hasSuffix := strings.CutSuffix(a.scope, suffix)
	date, region, hasRegion := strings.Cut(dateAndRegion, "/")
	if expectedDate := a.timestamp[:dateLength]; !hasSuffix || !hasRegion || date != expectedDate ||
		strings.Contains(region, "/") {
		return time.Time{}, code.Errorf("the credential is %q, expected ACCESS_KEY_ID/%s/REGION%s",
			credential, expectedDate, suffix)
	}
	a.SigningTime = signingTime
	return signingTime, nil
}
