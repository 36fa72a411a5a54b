// Package cors parses and evaluates the CORS configuration of a bucket.
package cors

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

const maxRuleCount = 100

var supportedMethods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

// Configuration is a CORSConfiguration document. The zero value allows nothing.
type Configuration struct {
	Rules []Rule `xml:"CORSRule"`
}

// Rule allows requests from some origins. An origin or an allowed header may contain one '*' wildcard.
type Rule struct {
	ID             string   `xml:",omitempty"`
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposeHeaders  []string `xml:"ExposeHeader"`
	MaxAgeSeconds  *uint32
}

// Validate returns an *s3error.Error unless c is a configuration that S3 accepts.
func (c *Configuration) Validate() error {
	if len(c.Rules) == 0 || len(c.Rules) > maxRuleCount {
		return s3error.MalformedXML.Errorf("the CORS configuration has %d rules, expected 1 to %d",
			len(c.Rules), maxRuleCount)
	}
	for _, rule := range c.Rules {
		if err := rule.validate(); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rule) validate() error {
	if len(r.AllowedOrigins) == 0 || len(r.AllowedMethods) == 0 {
		return s3error.MalformedXML.Errorf(
			"a CORSRule has %d AllowedOrigin and %d AllowedMethod elements, expected at least 1 of each",
			len(r.AllowedOrigins), len(r.AllowedMethods))
	}
	for _, method := range r.AllowedMethods {
		if !slices.Contains(supportedMethods, method) {
			return s3error.InvalidRequest.Errorf("AllowedMethod is %q, expected one of %v", method, supportedMethods)
		}
	}
	for _, pattern := range slices.Concat(r.AllowedOrigins, r.AllowedHeaders) {
		if strings.Count(pattern, "*") > 1 {
			return s3error.InvalidRequest.Errorf("the pattern %q has more than one wildcard", pattern)
		}
	}
	for _, name := range r.ExposeHeaders {
		if !httpguts.ValidHeaderFieldName(name) {
			return s3error.InvalidRequest.Errorf("ExposeHeader %q is not a header name", name)
		}
	}
	return nil
}

// SetHeaders sets the response headers of the first rule that allows a request, and reports whether there is such a
// rule. requestedHeaders is the Access-Control-Request-Headers value of a preflight request.
func (c *Configuration) SetHeaders(response http.Header, origin, method, requestedHeaders string) bool {
	for index := range c.Rules {
		if rule := &c.Rules[index]; rule.allowsRequest(origin, method, requestedHeaders) {
			rule.setHeaders(response, origin, requestedHeaders)
			return true
		}
	}
	return false
}

func (r *Rule) allowsRequest(origin, method, requestedHeaders string) bool {
	if !slices.Contains(r.AllowedMethods, method) || !matchesAny(r.AllowedOrigins, origin) {
		return false
	}
	for name := range strings.SplitSeq(requestedHeaders, ",") {
		if name = strings.TrimSpace(name); name != "" && !matchesAny(r.AllowedHeaders, name) {
			return false
		}
	}
	return true
}

func (r *Rule) setHeaders(response http.Header, origin, requestedHeaders string) {
	if slices.Contains(r.AllowedOrigins, "*") {
		response.Set("Access-Control-Allow-Origin", "*")
	} else {
		response.Set("Access-Control-Allow-Origin", origin)
		response.Set("Access-Control-Allow-Credentials", "true")
	}
	response.Set("Access-Control-Allow-Methods", strings.Join(r.AllowedMethods, ", "))
	if requestedHeaders != "" {
		response.Set("Access-Control-Allow-Headers", requestedHeaders)
	}
	if len(r.ExposeHeaders) > 0 {
		response.Set("Access-Control-Expose-Headers", strings.Join(r.ExposeHeaders, ", "))
	}
	if r.MaxAgeSeconds != nil {
		response.Set("Access-Control-Max-Age", strconv.FormatUint(uint64(*r.MaxAgeSeconds), 10))
	}
}

// matchesAny ignores letter case, which is insignificant in both origins and header names.
func matchesAny(patterns []string, value string) bool {
	value = strings.ToLower(value)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		remainder, hasPrefix := strings.CutPrefix(value, prefix)
		return hasPrefix && strings.HasSuffix(remainder, suffix) && (hasWildcard || remainder == "")
	})
}
