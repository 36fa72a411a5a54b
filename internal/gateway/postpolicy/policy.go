// Package postpolicy parses and enforces the policy document of a form POST.
package postpolicy

import (
	"encoding/base64"
	"encoding/json"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// exemptFields need no condition, because the signer cannot know them before it has written the policy.
var exemptFields = []string{"Policy", "X-Amz-Signature", "Signature", "Awsaccesskeyid"}

// trailingCommaPattern matches a comma at the end of a list or an object, which S3 accepts. It also matches strings, to
// skip their content.
var trailingCommaPattern = regexp.MustCompile(`("(?:[^"\\]|\\.)*")|,(\s*[\]}])`)

// Policy states what a signed form may upload.
type Policy struct {
	// MinBytes and MaxBytes bound the size of the file, inclusively. The caller enforces them.
	MinBytes, MaxBytes int64

	expiration time.Time
	conditions []condition
}

type condition struct {
	// field is in the canonical form of a header name.
	field    string
	value    string
	isPrefix bool
}

// Parse decodes a base64-encoded policy document.
func Parse(encoded string) (*Policy, error) {
	text, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, s3error.InvalidPolicyDocument.Errorf("the policy is not base64: %v", err)
	}
	var document struct {
		Expiration time.Time
		Conditions []any
	}
	if err := json.Unmarshal(trailingCommaPattern.ReplaceAll(text, []byte("$1$2")), &document); err != nil {
		return nil, s3error.InvalidPolicyDocument.Errorf("the policy is malformed: %v", err)
	}
	if document.Expiration.IsZero() {
		return nil, s3error.InvalidPolicyDocument.Errorf("the policy has no expiration")
	}
	policy := &Policy{MaxBytes: math.MaxInt64, expiration: document.Expiration}
	for _, element := range document.Conditions {
		if !policy.addElement(element) {
			return nil, s3error.InvalidPolicyDocument.Errorf("the policy condition %v is malformed", element)
		}
	}
	return policy, nil
}

// addElement adds {"field": "value"} or ["operator", operand, operand], and reports whether it is well formed.
func (p *Policy) addElement(element any) bool {
	switch element := element.(type) {
	case map[string]any:
		for field, value := range element {
			if !p.addElement([]any{"eq", "$" + field, value}) {
				return false
			}
		}
		return len(element) > 0
	case []any:
		terms := make([]string, len(element))
		for index, term := range element {
			switch term := term.(type) {
			case string:
				terms[index] = term
			case float64:
				terms[index] = strconv.FormatFloat(term, 'f', -1, 64)
			default:
				return false
			}
		}
		return len(terms) == 3 && p.addCondition(strings.ToLower(terms[0]), terms[1], terms[2])
	default:
		return false
	}
}

func (p *Policy) addCondition(operator, left, right string) bool {
	switch operator {
	case "content-length-range":
		minBytes, minErr := strconv.ParseUint(left, 10, 63)
		maxBytes, maxErr := strconv.ParseUint(right, 10, 63)
		p.MinBytes, p.MaxBytes = max(p.MinBytes, int64(minBytes)), min(p.MaxBytes, int64(maxBytes))
		return minErr == nil && maxErr == nil
	case "eq", "starts-with":
		field, isField := strings.CutPrefix(left, "$")
		p.conditions = append(p.conditions,
			condition{field: http.CanonicalHeaderKey(field), value: right, isPrefix: operator != "eq"})
		return isField
	default:
		return false
	}
}

// CheckFields requires that the policy is valid at now, that every condition holds and that every field has a
// condition. fields includes the bucket, and ${filename} has been expanded in them.
func (p *Policy) CheckFields(fields http.Header, now time.Time) error {
	if now.After(p.expiration) {
		return s3error.AccessDenied.Errorf("the policy expired at %s", p.expiration.Format(time.RFC3339))
	}
	isConstrained := map[string]bool{}
	for _, condition := range p.conditions {
		if actual := fields.Get(condition.field); !condition.allowsValue(actual) {
			return s3error.AccessDenied.Errorf("the form field %s is %q, which violates the policy condition with the value %q",
				strings.ToLower(condition.field), actual, condition.value)
		}
		isConstrained[condition.field] = true
	}
	for field := range fields {
		if !isConstrained[field] && !slices.Contains(exemptFields, field) && !strings.HasPrefix(field, "X-Ignore-") {
			return s3error.AccessDenied.Errorf("the policy has no condition for the form field %q", strings.ToLower(field))
		}
	}
	return nil
}

func (c condition) allowsValue(actual string) bool {
	switch {
	case !c.isPrefix:
		return actual == c.value
	case c.field == "Content-Type":
		// Browsers use the last type of a list, so "image/png,text/html" must not pass as an image.
		return !slices.ContainsFunc(strings.Split(actual, ","), func(contentType string) bool {
			return !strings.HasPrefix(strings.TrimSpace(contentType), c.value)
		})
	default:
		return strings.HasPrefix(actual, c.value)
	}
}
