package s3_test

import "net/http"

func (s *s3Suite) TestEmptyNumberOrAttributeDoesNotWidenALifecycleRule() {
	const status = "<Status>Enabled</Status>"
	for _, rule := range []string{
		"<Filter><ObjectSizeGreaterThan/></Filter>" + status + expiryAfterADay,
		"<Filter><ObjectSizeGreaterThan><!-- 1 --></ObjectSizeGreaterThan></Filter>" + status + expiryAfterADay,
		`<Filter Prefix="temporary/"/>` + status + expiryAfterADay,
		enabledForAllKeys + "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays>" +
			"<NewerNoncurrentVersions/></NoncurrentVersionExpiration>",
	} {
		s.requireFailure("400 MalformedXML", s.putRules(rule), rule)
	}
	s.requireFailure("404 NoSuchLifecycleConfiguration", s.sendSigned(http.MethodGet, "?lifecycle", "", nil))
}
