package session

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/zalvora/zalstore/internal/s3/policyjson"
)

const maxPolicyLength = 2048

var actionsByName = map[string]Actions{
	"s3:getobject": GetObject, "s3:getobjectversion": GetObjectVersion,
	"s3:getobjecttagging": GetObjectTagging, "s3:getobjectversiontagging": GetObjectVersionTagging,
	"s3:getobjectacl": GetObjectACL, "s3:getobjectversionacl": GetObjectVersionACL,
	"s3:putobject":        PutObject,
	"s3:putobjecttagging": PutObjectTagging, "s3:putobjectversiontagging": PutObjectVersionTagging,
	"s3:putobjectacl": PutObjectACL, "s3:putobjectversionacl": PutObjectVersionACL,
	"s3:deleteobjecttagging": DeleteObjectTagging, "s3:deleteobjectversiontagging": DeleteObjectVersionTagging,
	"s3:deleteobject": DeleteObject, "s3:deleteobjectversion": DeleteObjectVersion,
	"s3:abortmultipartupload": AbortMultipartUpload, "s3:listmultipartuploadparts": ListMultipartUploadParts,
	"s3:listbucket": ListBucket, "s3:listbucketversions": ListBucketVersions,
	"s3:listbucketmultipartuploads": ListBucketMultipartUploads, "s3:getbucketlocation": GetBucketLocation,
	"s3:getobjectretention": GetObjectRetention, "s3:getobjectlegalhold": GetObjectLegalHold,
	"s3:putobjectretention": PutObjectRetention, "s3:putobjectlegalhold": PutObjectLegalHold,
	// GetObjectAttributes needs s3:GetObject, and these names add nothing to that.
	"s3:getobjectattributes": 0, "s3:getobjectversionattributes": 0,
}

// ParsePolicy returns the scope of a session policy, which is not empty. It refuses whatever it does not understand.
func ParsePolicy(document string) (scope Scope, err error) {
	if length := utf8.RuneCountInString(document); length > maxPolicyLength {
		return nil, fmt.Errorf("policy has %d characters, and the limit is %d", length, maxPolicyLength)
	}
	statements, err := policyjson.DecodeStatements([]byte(strings.TrimPrefix(document, "\ufeff")))
	for index, statement := range statements {
		parsed, err := parseStatement(statement)
		if err != nil {
			return nil, fmt.Errorf("statement %d: %w", index+1, err)
		}
		scope = append(scope, parsed)
	}
	return scope, err
}

func parseStatement(statement json.RawMessage) (parsed rule, err error) {
	members, err := policyjson.DecodeObject("a statement", statement,
		[]string{"Sid", "Effect", "Action", "Resource", "Condition"}, nil)
	if err != nil {
		return rule{}, err
	}
	var actionsErr, resourcesErr, conditionErr error
	parsed.Actions, actionsErr = parseActions(members["Action"])
	parsed.Resources, resourcesErr = parseResources(members["Resource"])
	if condition := members["Condition"]; condition != nil {
		if parsed.Prefixes, conditionErr = parseCondition(condition); parsed.Actions&^listingActions != 0 {
			conditionErr = cmp.Or(conditionErr,
				errors.New(`a statement with a "Condition" has an action that is no listing; restrict keys in "Resource"`))
		}
	}
	return parsed, cmp.Or(policyjson.CheckEffect(members["Effect"]), actionsErr, resourcesErr, conditionErr)
}

// parseActions expands a wildcard to the actions that a scope can allow.
func parseActions(member json.RawMessage) (actions Actions, err error) {
	names, err := policyjson.DecodeList[string]("Action", member)
	for _, name := range names {
		isKnown := false
		for knownName, action := range actionsByName {
			if pattern(strings.ToLower(name)).matches(knownName) {
				actions, isKnown = actions|action, true
			}
		}
		if !isKnown {
			return 0, fmt.Errorf(`"Action" has %q, expected an S3 action on objects or a listing, such as s3:GetObject`, name)
		}
	}
	return actions, err
}

func parseResources(member json.RawMessage) (patterns []pattern, err error) {
	resources, err := policyjson.DecodeList[string]("Resource", member)
	for _, resource := range resources {
		name, isS3 := strings.CutPrefix(resource, policyjson.ResourcePrefix)
		if !isS3 && resource != "*" || name == "" || hasWildcard(strings.TrimSuffix(name, "*")) {
			return nil, fmt.Errorf(`"Resource" has %q, expected %q with no variable, and no wildcard except a last '*'`,
				resource, policyjson.ResourcePrefix+"BUCKET[/KEY]")
		}
		patterns = append(patterns, pattern(name))
	}
	return patterns, err
}

func parseCondition(member json.RawMessage) (patterns []pattern, err error) {
	const likeOperator, equalsOperator, prefixKey = "StringLike", "StringEquals", "s3:prefix"
	operators, err := policyjson.DecodeObject(`"Condition"`, member, []string{likeOperator, equalsOperator}, nil)
	if err == nil && len(operators) != 1 {
		err = fmt.Errorf(`"Condition" has %d operators, expected one`, len(operators))
	}
	if err != nil {
		return nil, err
	}
	operator := equalsOperator
	if operators[likeOperator] != nil {
		operator = likeOperator
	}
	keys, err := policyjson.DecodeObject(operator, operators[operator], []string{prefixKey}, nil)
	if err != nil {
		return nil, err
	}
	// A null would decode to the empty prefix, which lists every key.
	prefixes, err := policyjson.DecodeList[*string](prefixKey, keys[prefixKey])
	for _, prefix := range prefixes {
		if prefix == nil {
			return nil, fmt.Errorf("%q has null, expected a string", prefixKey)
		}
		literal := *prefix
		if operator == likeOperator {
			literal = strings.TrimSuffix(literal, "*")
		}
		if hasWildcard(literal) {
			return nil, fmt.Errorf("%q has %q, expected no variable, and no wildcard except a last '*' with %s",
				prefixKey, *prefix, likeOperator)
		}
		patterns = append(patterns, pattern(*prefix))
	}
	return patterns, err
}

func hasWildcard(text string) bool {
	return strings.ContainsAny(text, "*?") || strings.Contains(text, "${")
}
