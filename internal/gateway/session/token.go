package session

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"time"

	"github.com/zalvora/zalstore/internal/s3/s3error"
	"github.com/zalvora/zalstore/internal/s3/sigv4"
)

// The bounds and the default of a session's duration.
const (
	MinDuration     = 15 * time.Minute
	DefaultDuration = time.Hour
	MaxDuration     = 12 * time.Hour
)

const (
	formatVersion = 1
	secretLabel   = "zalstore session secret\x00"
	secretBytes   = 30
	// maxTokenBytes leaves half of a request's headers to the rest of it.
	maxTokenBytes = 16 << 10
)

// Token is the content of a session token, which is this JSON object in base64url. It is neither secret nor signed: the
// session's secret derives from its text, so a changed token fails the request's signature.
type Token struct {
	Version     int    `json:"v"`
	ParentID    string `json:"parent"`
	AccessKeyID string `json:"id"`
	ExpiryUnix  int64  `json:"expiry"`
	// Scope is nil if the session has no policy.
	Scope Scope `json:"scope,omitempty"`
}

// NewToken returns a token with a random access key ID.
func NewToken(parentID string, scope Scope, expiryTime time.Time) *Token {
	return &Token{
		Version: formatVersion, ParentID: parentID, AccessKeyID: "ZS" + rand.Text()[:18], ExpiryUnix: expiryTime.Unix(),
		Scope: scope,
	}
}

// Encode returns the text of t.
func (t *Token) Encode() (string, error) {
	var document bytes.Buffer
	encoder := json.NewEncoder(&document)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(t)
	text := base64.RawURLEncoding.EncodeToString(document.Bytes())
	if len(text) > maxTokenBytes {
		err = s3error.PackedPolicyTooLarge.Errorf("the token would have %d bytes, and the limit is %d",
			len(text), maxTokenBytes)
	}
	return text, err
}

// ParseToken returns the unverified token of a request that names accessKeyID. Its errors do not repeat text.
func ParseToken(text, accessKeyID string, now time.Time) (*Token, error) {
	token := &Token{}
	document, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(text) > maxTokenBytes || json.Unmarshal(document, token) != nil ||
		token.Version != formatVersion {
		return nil, s3error.InvalidToken.Errorf("the session token is malformed, or is not of this cluster")
	}
	switch expiryTime := time.Unix(token.ExpiryUnix, 0).UTC(); {
	case token.AccessKeyID != accessKeyID:
		return nil, s3error.InvalidToken.Errorf("the session token does not belong to the access key %q", accessKeyID)
	case !now.Before(expiryTime):
		return nil, s3error.ExpiredToken.Errorf("the session token expired at %s", expiryTime.Format(time.RFC3339))
	case expiryTime.Sub(now) > MaxDuration+sigv4.MaxClockSkew:
		return nil, s3error.ExpiredToken.Errorf("the session token expires at %s, which is over %v ahead",
			expiryTime.Format(time.RFC3339), MaxDuration)
	}
	return token, nil
}

// DeriveSecret returns the secret access key of the session whose token is text.
func DeriveSecret(parentSecret, text string) (string, error) {
	secret, err := hkdf.Key(sha256.New, []byte(parentSecret), nil, secretLabel+text, secretBytes)
	return base64.RawURLEncoding.EncodeToString(secret), err
}
