package s3_test

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7/pkg/lifecycle"

	"github.com/zalvora/zalstore/client"
)

const (
	enabledForAllKeys = "<Filter/><Status>Enabled</Status>"
	expiryAfterADay   = "<Expiration><Days>1</Days></Expiration>"
)

func (s *s3Suite) putRules(ruleContents ...string) response {
	return s.sendSigned(http.MethodPut, "?lifecycle", "<LifecycleConfiguration><Rule>"+
		strings.Join(ruleContents, "</Rule>\r\n<Rule>")+"</Rule></LifecycleConfiguration>", nil)
}

func (s *s3Suite) getRules() []types.LifecycleRule {
	output, err := s.sdk.GetBucketLifecycleConfiguration(s.ctx,
		&s3.GetBucketLifecycleConfigurationInput{Bucket: &s.bucket})
	s.NoError(err)
	return output.Rules
}

func (s *s3Suite) TestLifecycleRulesAreReadBackUnchanged() {
	tags := []types.Tag{{Key: new("a&b"), Value: new("<é> +")}, {Key: new("empty"), Value: new("")}}
	var rules []types.LifecycleRule
	for index, filter := range []*types.LifecycleRuleFilter{
		{Prefix: new("")}, {Prefix: new("a &<é>/")}, {Tag: &tags[0]}, {ObjectSizeGreaterThan: new(int64(0))},
		{ObjectSizeLessThan: new(int64(5))}, {And: &types.LifecycleRuleAndOperator{Tags: tags}},
		{And: &types.LifecycleRuleAndOperator{
			Prefix: new("b/"), Tags: tags[:1], ObjectSizeGreaterThan: new(int64(1)), ObjectSizeLessThan: new(int64(3)),
		}},
	} {
		rules = append(rules, types.LifecycleRule{
			ID: new(fmt.Sprint("<", index)), Filter: filter, Status: types.ExpirationStatusEnabled,
			Expiration: &types.LifecycleExpiration{Days: new(int32(36500))},
		})
	}
	rules[0].Expiration = &types.LifecycleExpiration{ExpiredObjectDeleteMarker: new(true)}
	rules[0].AbortIncompleteMultipartUpload = &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(2))}
	rules[1].Expiration = &types.LifecycleExpiration{Date: new(time.Date(2100, 1, 2, 0, 0, 0, 0, time.UTC))}
	rules[2].Status = types.ExpirationStatusDisabled
	rules[3].NoncurrentVersionExpiration = &types.NoncurrentVersionExpiration{
		NoncurrentDays: new(int32(30)), NewerNoncurrentVersions: new(int32(100)),
	}
	_, err := s.sdk.PutBucketLifecycleConfiguration(s.ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &s.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
		TransitionDefaultMinimumObjectSize: types.TransitionDefaultMinimumObjectSizeAllStorageClasses128k,
	})
	s.NoError(err)
	s.Equal(rules, s.getRules())

	s.requireStatus(200, s.putRules("<Prefix>old/</Prefix><Status>Enabled</Status>"+expiryAfterADay))
	s.Contains(s.sendSigned(http.MethodGet, "?lifecycle", "", nil).body, "<Rule><ID>rule-1</ID><Prefix>old/</Prefix>")

	for range 2 {
		s.requireStatus(204, s.sendSigned(http.MethodDelete, "?lifecycle", "", nil))
		s.requireFailure("404 NoSuchLifecycleConfiguration", s.sendSigned(http.MethodGet, "?lifecycle", "", nil))
	}
	s.NoError(s.store.DeleteBucket(s.ctx, s.bucket))
	s.requireFailure("404 NoSuchBucket", s.sendSigned(http.MethodGet, "?lifecycle", "", nil))
	s.requireFailure("404 NoSuchBucket", s.putRules(enabledForAllKeys+expiryAfterADay))
}

func (s *s3Suite) TestMinioClientEditsLifecycleRules() {
	minioClient, configuration := s.newMinioClient(s.plain, false), lifecycle.NewConfiguration()
	for index, filter := range []lifecycle.Filter{
		{}, {Prefix: "a/"}, {Tag: lifecycle.Tag{Key: "a", Value: "1"}}, {ObjectSizeLessThan: 5},
		{And: lifecycle.And{Tags: []lifecycle.Tag{{Key: "a", Value: "1"}}, ObjectSizeGreaterThan: 7}},
	} {
		configuration.Rules = append(configuration.Rules, lifecycle.Rule{
			ID: fmt.Sprint(index), Status: "Enabled", RuleFilter: filter, Expiration: lifecycle.Expiration{Days: 1},
		})
		s.NoError(minioClient.SetBucketLifecycle(s.ctx, s.bucket, configuration), index)
		var err error
		configuration, err = minioClient.GetBucketLifecycle(s.ctx, s.bucket)
		s.NoError(err)
	}
	actual, err := s.store.GetLifecycle(s.ctx, s.bucket)
	s.NoError(err)
	s.Equal([]client.LifecycleRule{
		{ID: "0", ExpireAfter: client.Day}, {ID: "1", ExpireAfter: client.Day, Prefix: "a/"},
		{ID: "2", ExpireAfter: client.Day, Tags: map[string]string{"a": "1"}},
		{ID: "3", ExpireAfter: client.Day, SizeLimit: 5},
		{ID: "4", ExpireAfter: client.Day, Tags: map[string]string{"a": "1"}, MinSize: 8},
	}, actual.Rules)
}

func (s *s3Suite) TestInvalidLifecycleRulesChangeNothing() {
	valid := "<ID>a</ID>" + enabledForAllKeys + expiryAfterADay
	s.requireStatus(200, s.putRules(valid))
	expected := s.getRules()
	wrap := func(name, content string) string { return "<" + name + ">" + content + "</" + name + ">" }
	withExpiration := func(content string) string { return enabledForAllKeys + wrap("Expiration", content) }
	withFilter := func(content, action string) string {
		return wrap("Filter", content) + wrap("Status", "Enabled") + action
	}
	tag, removesMarkers := "<Tag><Key>a</Key><Value>1</Value></Tag>", wrap("ExpiredObjectDeleteMarker", "true")
	for failure, contents := range map[string][]string{
		"501 NotImplemented": {
			valid + "<Transition><Days>30</Days><StorageClass>GLACIER</StorageClass></Transition>",
			valid + "<NoncurrentVersionTransition/>", valid + "<DelMarkerExpiration/>",
		},
		"400 MalformedXML": {
			"<Filter/><Status>On</Status>" + expiryAfterADay, "<Status>Enabled</Status>" + expiryAfterADay,
			valid + "<Prefix/>", valid + expiryAfterADay, withExpiration(""), withExpiration(wrap("Days", "1.5")),
			withExpiration(wrap("Days", "1") + wrap("ExpiredObjectAllVersions", "true")),
			withFilter(wrap("Prefix", "a")+tag, expiryAfterADay), withFilter(wrap("prefix", "a"), expiryAfterADay),
			withFilter("a/", expiryAfterADay), withFilter("<And/>", expiryAfterADay), withExpiration("<Days/>"),
		},
		"400 InvalidRequest": {withFilter(wrap("And", tag+tag), expiryAfterADay)},
		"400 InvalidTag":     {withFilter("<Tag/>", expiryAfterADay)},
		"400 InvalidArgument": {
			enabledForAllKeys, valid + "</Rule><Rule>" + valid, wrap("ID", strings.Repeat("a", 256)) + valid[len("<ID>a</ID>"):],
			withExpiration(wrap("Days", "-1")), withExpiration(wrap("Days", "213504")),
			withExpiration(wrap("Date", "2030-01-01T12:00:00Z")), withExpiration(wrap("Date", "soon")),
			withExpiration(wrap("Days", "1") + wrap("Date", "2030-01-01T00:00:00Z")),
			withExpiration(wrap("Days", "1") + removesMarkers), withFilter(tag, wrap("Expiration", removesMarkers)),
			withFilter(tag, wrap("AbortIncompleteMultipartUpload", wrap("DaysAfterInitiation", "1"))),
			withFilter(wrap("ObjectSizeLessThan", "0"), expiryAfterADay),
			withFilter(wrap("ObjectSizeGreaterThan", "-1"), expiryAfterADay),
			withFilter(wrap("And", wrap("ObjectSizeGreaterThan", "5")+wrap("ObjectSizeLessThan", "5")), expiryAfterADay),
			valid + wrap("NoncurrentVersionExpiration", wrap("NewerNoncurrentVersions", "1")),
			valid + wrap("NoncurrentVersionExpiration", wrap("NoncurrentDays", "1")+wrap("NewerNoncurrentVersions", "101")),
		},
	} {
		for _, content := range contents {
			s.requireFailure(failure, s.putRules(content), content)
		}
	}
	s.requireFailure("400 MalformedXML", s.sendSigned(http.MethodPut, "?lifecycle", "<LifecycleConfiguration/>", nil))
	s.Equal(expected, s.getRules())

	var many []string
	for index := range 1001 {
		many = append(many, withFilter(wrap("Prefix", fmt.Sprintf("%080d", index)), expiryAfterADay))
	}
	s.requireFailure("400 InvalidArgument", s.putRules(many...))
	s.requireStatus(200, s.putRules(many[:1000]...))
	s.Len(s.getRules(), 1000)
	s.NoError(s.store.SetLifecycle(s.ctx, s.bucket))
}

func (s *s3Suite) TestLifecycleAgesAreRoundedUpToDays() {
	s.NoError(s.store.SetLifecycle(s.ctx, s.bucket, client.LifecycleRule{
		ExpireAfter: time.Hour, ExpireNoncurrentAfter: 36 * time.Hour, AbortUploadsAfter: 3 * client.Day,
	}))
	rule := s.getRules()[0]
	s.EqualValues(1, *rule.Expiration.Days)
	s.EqualValues(2, *rule.NoncurrentVersionExpiration.NoncurrentDays)
	s.EqualValues(3, *rule.AbortIncompleteMultipartUpload.DaysAfterInitiation)
}

func (s *s3Suite) TestSuspendedLifecycleRulesAreShownAsDisabled() {
	s.NoError(s.store.SetLifecycle(s.ctx, s.bucket, client.LifecycleRule{ExpireAfter: client.Day}))
	s.NoError(s.store.UpdateLifecycle(s.ctx, s.bucket, func(stored *client.Lifecycle) error {
		stored.Suspended = true
		return nil
	}))
	s.Equal(types.ExpirationStatusDisabled, s.getRules()[0].Status)
	s.requireStatus(200, s.putRules(enabledForAllKeys+expiryAfterADay))
	s.Equal(types.ExpirationStatusEnabled, s.getRules()[0].Status)
}

func (s *s3Suite) TestPastDateExpiresKeysWhenTheRuleIsSet() {
	s.putObject("kept", []byte("content"))
	s.putObject("tmp/empty", nil)
	s.putObject("tmp/large", make([]byte, 9<<20))
	s.requireContent("tmp/large", make([]byte, 9<<20)) // The gateway's cache now holds it.
	s.requireStatus(200, s.putRules("<Filter><And><Prefix>tmp/</Prefix><ObjectSizeGreaterThan>0</ObjectSizeGreaterThan>"+
		"</And></Filter><Status>Enabled</Status><Expiration><Date>2020-01-01T00:00:00.000Z</Date></Expiration>"))
	s.waitUntil("the key has expired", func() bool {
		return s.sendSigned(http.MethodHead, "tmp/large", "", nil).status == http.StatusNotFound
	})
	s.requireAbsent("tmp/large")
	s.requireContent("kept", []byte("content"))
	s.requireStatus(200, s.sendSigned(http.MethodHead, "tmp/empty", "", nil))
}

func (s *s3Suite) TestTransitionsAreReadBackUnchangedAndInvalidOnesRefused() {
	const class = types.TransitionStorageClassStandardIa
	var rules []types.LifecycleRule
	for index, transition := range []types.Transition{
		{Days: new(int32(0))}, {Days: new(int32(30))}, {Date: new(time.Date(2100, 1, 2, 0, 0, 0, 0, time.UTC))},
	} {
		transition.StorageClass = class
		rules = append(rules, types.LifecycleRule{
			ID: new(fmt.Sprint(index)), Filter: &types.LifecycleRuleFilter{Prefix: new("")},
			Status: types.ExpirationStatusEnabled, Transitions: []types.Transition{transition},
		})
	}
	rules[1].Expiration = &types.LifecycleExpiration{Days: new(int32(31))}
	rules[2].NoncurrentVersionTransitions = []types.NoncurrentVersionTransition{
		{NoncurrentDays: new(int32(7)), NewerNoncurrentVersions: new(int32(2)), StorageClass: class},
	}
	_, err := s.sdk.PutBucketLifecycleConfiguration(s.ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &s.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	})
	s.NoError(err)

	formatTransition := func(content string) string {
		return "<Transition>" + content + "<StorageClass>STANDARD_IA</StorageClass></Transition>"
	}
	for content, failure := range map[string]string{
		formatTransition(""): "400 MalformedXML",
		formatTransition("<Days>1</Days><Date>2030-01-01T00:00:00Z</Date>"):     "400 MalformedXML",
		formatTransition("<Days>-1</Days>"):                                     "400 InvalidArgument",
		formatTransition("<Date>2030-01-01T12:00:00Z</Date>"):                   "400 InvalidArgument",
		formatTransition("<Days>1</Days>") + expiryAfterADay:                    "400 InvalidArgument",
		formatTransition("<Days>1</Days>") + formatTransition("<Days>2</Days>"): "400 InvalidRequest",
	} {
		s.requireFailure(failure, s.putRules(enabledForAllKeys+content), content)
	}
	s.Equal(rules, s.getRules())
}
