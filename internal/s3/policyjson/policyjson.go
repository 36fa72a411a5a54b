// Package policyjson decodes the JSON of bucket and session policies strictly.
package policyjson

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

const (
	// LanguageVersion is the current version of the policy language.
	LanguageVersion = "2012-10-17"
	// ResourcePrefix precedes the bucket's name in a resource.
	ResourcePrefix = "arn:aws:s3:::"
)

// DecodeStatements returns the statements of a policy, of which there is at least one.
func DecodeStatements(document []byte) ([]json.RawMessage, error) {
	if !utf8.Valid(document) {
		return nil, errors.New("policy is not UTF-8")
	}
	var root json.RawMessage
	if err := json.Unmarshal(document, &root); err != nil {
		return nil, fmt.Errorf("policy is not JSON: %w", err)
	}
	members, err := DecodeObject("the policy", root, []string{"Version", "Id", "Statement"}, nil)
	if err != nil {
		return nil, err
	}
	if version := members["Version"]; version != nil && !isString(version, LanguageVersion, "2008-10-17") {
		return nil, fmt.Errorf(`"Version" is %s, expected %q`, version, LanguageVersion)
	}
	return DecodeList[json.RawMessage]("Statement", members["Statement"])
}

// CheckEffect returns an error unless effect is "Allow".
func CheckEffect(effect json.RawMessage) error {
	switch {
	case isString(effect, "Allow"):
		return nil
	case isString(effect, "Deny"):
		return fmt.Errorf(`%w: "Effect" is "Deny", expected "Allow"`, errors.ErrUnsupported)
	default:
		return fmt.Errorf(`"Effect" is %s, expected "Allow"`, cmp.Or(string(effect), "missing"))
	}
}

// DecodeObject returns the members of value, which is valid JSON. Unlike json.Unmarshal, it refuses a repeated name and
// another letter case, either of which could hide a restriction.
func DecodeObject(
	description string, value json.RawMessage, supportedNames, unsupportedNames []string,
) (map[string]json.RawMessage, error) {
	decoder := json.NewDecoder(bytes.NewReader(value))
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return nil, fmt.Errorf("%s is %.64s, expected a JSON object", description, value)
	}
	members := map[string]json.RawMessage{}
	for decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		var member json.RawMessage
		switch err := decoder.Decode(&member); {
		case err != nil:
			return nil, err
		case slices.Contains(unsupportedNames, name):
			return nil, fmt.Errorf("%w: %s has %q, expected only %q", errors.ErrUnsupported, description, name, supportedNames)
		case !slices.Contains(supportedNames, name):
			return nil, fmt.Errorf("%s has the unknown member %q, expected only %q", description, name, supportedNames)
		case members[name] != nil:
			return nil, fmt.Errorf("%s has %q twice", description, name)
		}
		members[name] = member
	}
	return members, nil
}

// DecodeList decodes the member called name, which is one value or a list that is not empty.
func DecodeList[T any](name string, member json.RawMessage) (values []T, err error) {
	if !bytes.HasPrefix(member, []byte("[")) {
		member = slices.Concat([]byte("["), member, []byte("]"))
	}
	if err := json.Unmarshal(member, &values); err != nil {
		return nil, fmt.Errorf("%q has %.64s, expected a string or a list of strings", name, member)
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("%q is missing or empty", name)
	}
	return values, nil
}

// isString reports whether value is one of the expected strings.
func isString(value json.RawMessage, expected ...string) bool {
	var text string
	return json.Unmarshal(value, &text) == nil && slices.Contains(expected, text)
}
