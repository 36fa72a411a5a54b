// Package policy reads and writes the S3 bucket policies that allow anyone to get the keys with certain prefixes.
package policy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zalvora/zalstore/internal/protocol"
	"github.com/zalvora/zalstore/internal/s3/policyjson"
)

const (
	getAction      = "s3:GetObject"
	resourcePrefix = policyjson.ResourcePrefix
)

// Format returns the policy that makes the keys of bucket with one of prefixes public.
func Format(bucket string, prefixes []string) ([]byte, error) {
	type statement struct {
		Effect, Principal, Action string
		Resource                  []string
	}
	allowance := statement{Effect: "Allow", Principal: "*", Action: getAction}
	for _, prefix := range prefixes {
		if !utf8.ValidString(prefix) {
			return nil, fmt.Errorf("prefix %q is not UTF-8", prefix)
		}
		allowance.Resource = append(allowance.Resource, resourcePrefix+bucket+"/"+prefix+"*")
	}
	return json.Marshal(struct {
		Version   string
		Statement []statement
	}{policyjson.LanguageVersion, []statement{allowance}})
}

// Parse returns the policy of bucket in document, with sorted prefixes. The error for a valid policy that does anything
// else matches errors.ErrUnsupported.
func Parse(bucket string, document []byte) (*protocol.BucketPolicy, error) {
	policy := &protocol.BucketPolicy{Document: bytes.TrimPrefix(document, []byte("\ufeff"))}
	if len(policy.Document) > protocol.MaxPolicyBytes {
		return nil, fmt.Errorf("policy has %d bytes, and the limit is %d", len(policy.Document), protocol.MaxPolicyBytes)
	}
	statements, err := policyjson.DecodeStatements(policy.Document)
	if err != nil {
		return nil, err
	}
	for index, statement := range statements {
		prefixes, err := parseStatement(bucket, statement)
		if err != nil {
			return nil, fmt.Errorf("statement %d: %w", index+1, err)
		}
		policy.PublicPrefixes = append(policy.PublicPrefixes, prefixes...)
	}
	slices.Sort(policy.PublicPrefixes)
	policy.PublicPrefixes = slices.Compact(policy.PublicPrefixes)
	return policy, nil
}

func parseStatement(bucket string, statement json.RawMessage) (prefixes []string, err error) {
	members, err := policyjson.DecodeObject("a statement", statement,
		[]string{"Sid", "Effect", "Principal", "Action", "Resource"},
		[]string{"Condition", "NotPrincipal", "NotAction", "NotResource"})
	if err != nil {
		return nil, err
	}
	resources, err := policyjson.DecodeList[string]("Resource", members["Resource"])
	err = cmp.Or(policyjson.CheckEffect(members["Effect"]), checkPrincipal(members["Principal"]),
		requireOnly("Action", members["Action"], getAction), err)
	if err != nil {
		return nil, err
	}
	for _, resource := range resources {
		prefix, err := parseResource(bucket, resource)
		if err != nil {
			return nil, err
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

func checkPrincipal(principal json.RawMessage) error {
	if !bytes.HasPrefix(principal, []byte("{")) {
		return requireOnly("Principal", principal, "*")
	}
	members, err := policyjson.DecodeObject(`"Principal"`, principal, []string{"AWS"},
		[]string{"CanonicalUser", "Federated", "Service"})
	return cmp.Or(err, requireOnly("Principal", members["AWS"], "*"))
}

// requireOnly returns an error unless every string in the member called name equals expected, in any letter case.
func requireOnly(name string, member json.RawMessage, expected string) error {
	values, err := policyjson.DecodeList[string](name, member)
	for _, value := range values {
		if !strings.EqualFold(value, expected) {
			return fmt.Errorf("%w: %q has %q, expected only %q", errors.ErrUnsupported, name, value, expected)
		}
	}
	return err
}

func parseResource(bucket, resource string) (prefix string, err error) {
	expected := fmt.Sprintf("%q or %q", resourcePrefix+bucket+"/*", resourcePrefix+bucket+"/PREFIX*")
	pattern, isInBucket := strings.CutPrefix(resource, resourcePrefix+bucket+"/")
	if !isInBucket {
		return "", fmt.Errorf(`"Resource" has %q, expected %s`, resource, expected)
	}
	prefix, isPrefix := strings.CutSuffix(pattern, "*")
	if !isPrefix || strings.ContainsAny(prefix, "*?") || strings.Contains(prefix, "${") {
		return "", fmt.Errorf(`%w: "Resource" has %q, expected %s without another wildcard or a variable`,
			errors.ErrUnsupported, resource, expected)
	}
	return prefix, nil
}
