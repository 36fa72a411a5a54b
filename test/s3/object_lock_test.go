package s3_test

import (
	"bytes"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7"

	"github.com/zalvora/zalstore/client"
	"github.com/zalvora/zalstore/test/testcluster"
)

const (
	lockModeHeader    = "X-Amz-Object-Lock-Mode"
	retainUntilHeader = "X-Amz-Object-Lock-Retain-Until-Date"
	legalHoldHeader   = "X-Amz-Object-Lock-Legal-Hold"
	bypassHeader      = "X-Amz-Bypass-Governance-Retention"
)

var retainUntil = time.Now().Add(time.Hour).Truncate(time.Millisecond).UTC()

// useLockedBucket replaces the test's bucket with a new one that has Object Lock.
func (s *s3Suite) useLockedBucket() {
	s.bucket += "-locked"
	_, err := s.sdk.CreateBucket(s.ctx, &s3.CreateBucketInput{Bucket: &s.bucket, ObjectLockEnabledForBucket: new(true)})
	s.NoError(err)
}

func (s *s3Suite) putRetention(key string, mode types.ObjectLockRetentionMode, until time.Time, bypasses bool) error {
	_, err := s.sdk.PutObjectRetention(s.ctx, &s3.PutObjectRetentionInput{
		Bucket: &s.bucket, Key: &key, Retention: &types.ObjectLockRetention{Mode: mode, RetainUntilDate: &until},
		BypassGovernanceRetention: &bypasses,
	})
	return err
}

func (s *s3Suite) putLegalHold(sdk *s3.Client, key string, status types.ObjectLockLegalHoldStatus) error {
	_, err := sdk.PutObjectLegalHold(s.ctx, &s3.PutObjectLegalHoldInput{
		Bucket: &s.bucket, Key: &key, LegalHold: &types.ObjectLockLegalHold{Status: status},
	})
	return err
}

func (s *s3Suite) deleteWithBypass(sdk *s3.Client, key, id string) error {
	_, err := sdk.DeleteObject(s.ctx,
		&s3.DeleteObjectInput{Bucket: &s.bucket, Key: &key, VersionId: &id, BypassGovernanceRetention: new(true)})
	return err
}

func (s *s3Suite) TestEveryKindOfWriteStoresItsLock() {
	s.useLockedBucket()
	mode, hold := types.ObjectLockModeCompliance, types.ObjectLockLegalHoldStatusOn
	for key, size := range map[string]int{"empty": 0, "small": 10, "large": 9 << 20} {
		_, err := s.sdk.PutObject(s.ctx, &s3.PutObjectInput{
			Bucket: &s.bucket, Key: &key, Body: bytes.NewReader(testcluster.GenerateContent(size)),
			ObjectLockMode: mode, ObjectLockRetainUntilDate: &retainUntil, ObjectLockLegalHoldStatus: hold,
			ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
		})
		s.NoError(err)
	}
	_, err := s.sdk.CopyObject(s.ctx, &s3.CopyObjectInput{
		Bucket: &s.bucket, Key: new("copy"), CopySource: new(s.bucket + "/small"),
		ObjectLockMode: mode, ObjectLockRetainUntilDate: &retainUntil, ObjectLockLegalHoldStatus: hold,
	})
	s.NoError(err)
	_, err = s.newMinioClient(s.plain, false).PutObject(s.ctx, s.bucket, "multipart",
		bytes.NewReader(testcluster.GenerateContent(6<<20)), 6<<20, minio.PutObjectOptions{
			PartSize: 5 << 20, Mode: minio.Compliance, RetainUntilDate: retainUntil, LegalHold: minio.LegalHoldEnabled,
		})
	s.NoError(err)
	fields := headers{
		lockModeHeader: "COMPLIANCE", retainUntilHeader: retainUntil.Format(time.RFC3339Nano), legalHoldHeader: "ON",
		"Content-Md5": s.encodeChecksum("MD5", []byte("content")),
	}
	var conditions []any
	for name, value := range fields {
		conditions = append(conditions, headers{name: value})
	}
	s.requireStatus(204, s.sendForm(s.presignForm(s.sdk, "form", conditions...), fields, "content"))

	for _, key := range []string{"empty", "small", "large", "copy", "multipart", "form"} {
		head, err := s.sdk.HeadObject(s.ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: &key})
		s.NoError(err)
		s.Equal([]any{mode, hold}, []any{head.ObjectLockMode, head.ObjectLockLegalHoldStatus}, key)
		s.WithinDuration(retainUntil, *head.ObjectLockRetainUntilDate, time.Second, key) // minio-go sends seconds.
		s.NoError(s.putLegalHold(s.sdk, key, types.ObjectLockLegalHoldStatusOff))
		s.requireErrorCode("AccessDenied", s.deleteWithBypass(s.sdk, key, *head.VersionId))
		s.addDeleteMarker(key)
	}

	s.NoError(s.putLegalHold(s.sdk, s.putSource("held"), hold))
	s.requireStatus(200, s.sendSigned(http.MethodPut, "plain", "", headers{"X-Amz-Copy-Source": s.bucket + "/held"}))
	s.Empty(s.requireStatus(200, s.sendSigned(http.MethodHead, "plain", "", nil)).header.Get(legalHoldHeader))
}

func (s *s3Suite) putSource(key string) string {
	s.putObject(key, []byte("content"))
	return key
}

func (s *s3Suite) TestDefaultRetentionAppliesToLaterVersionsOfAnExistingBucket() {
	s.putObject("old", []byte("content"))
	input := &s3.PutObjectLockConfigurationInput{Bucket: &s.bucket}
	input.ObjectLockConfiguration = &types.ObjectLockConfiguration{
		ObjectLockEnabled: types.ObjectLockEnabledEnabled, Rule: &types.ObjectLockRule{
			DefaultRetention: &types.DefaultRetention{Mode: types.ObjectLockRetentionModeGovernance, Years: new(int32(2))},
		},
	}
	_, err := s.sdk.PutObjectLockConfiguration(s.ctx, input)
	s.requireErrorCode("InvalidBucketState", err)
	s.requireErrorCode("InvalidRequest", s.putLegalHold(s.sdk, "old", types.ObjectLockLegalHoldStatusOn))
	s.requireFailure("400 InvalidRequest", s.sendSigned(http.MethodGet, "old?retention", "", nil))
	s.requireFailure("400 InvalidRequest", s.sendSigned(http.MethodPut, "old", "new", headers{legalHoldHeader: "ON"}))
	s.requireFailure("409 BucketAlreadyOwnedByYou",
		s.sendSigned(http.MethodPut, "", "", headers{"X-Amz-Bucket-Object-Lock-Enabled": "true"}))
	s.requireContent("old", []byte("content"))

	s.setVersioning(types.BucketVersioningStatusEnabled)
	_, err = s.sdk.PutObjectLockConfiguration(s.ctx, input)
	s.NoError(err)
	stored, err := s.sdk.GetObjectLockConfiguration(s.ctx, &s3.GetObjectLockConfigurationInput{Bucket: &s.bucket})
	s.NoError(err)
	s.Equal(input.ObjectLockConfiguration, stored.ObjectLockConfiguration)
	s.requireFailure("409 InvalidBucketState", s.sendSigned(http.MethodPut, "?versioning",
		"<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>", nil))
	s.requireFailure("404 NoSuchObjectLockConfiguration", s.sendSigned(http.MethodGet, "old?retention", "", nil))

	// The keys are in different cells.
	for _, key := range strings.Fields("a b c d e f") {
		id := s.putVersion(key, "content")
		info, err := s.store.Head(s.ctx, s.bucket, key)
		s.NoError(err)
		output, err := s.sdk.GetObjectRetention(s.ctx, &s3.GetObjectRetentionInput{Bucket: &s.bucket, Key: &key})
		s.NoError(err)
		s.Equal(info.Modified.UTC().AddDate(2, 0, 0), *output.Retention.RetainUntilDate)
		s.requireFailure("403 AccessDenied", s.sendSigned(http.MethodDelete, key+"?versionId="+id, "", nil))
		s.NoError(s.deleteWithBypass(s.sdk, key, id))
	}

	s.NoError(s.putLegalHold(s.sdk, "old", types.ObjectLockLegalHoldStatusOn))
	s.putVersion("old", "new")
	s.requireErrorCode("AccessDenied", s.deleteWithBypass(s.sdk, "old", "null"))
	s.requireVersion("old?versionId=null", "null", "content")
}

func (s *s3Suite) TestRetentionWeakensOnlyWithTheHeaderAndTheAction() {
	s.useLockedBucket()
	governance, compliance := types.ObjectLockRetentionModeGovernance, types.ObjectLockRetentionModeCompliance
	id, earlier := s.putVersion("4/a", "content"), retainUntil.Add(-time.Millisecond)
	s.NoError(s.putRetention("4/a", governance, retainUntil, false))
	s.requireErrorCode("AccessDenied", s.putRetention("4/a", governance, earlier, false))
	s.requireErrorCode("AccessDenied", s.putRetention("4/a", compliance, retainUntil, false))
	s.requireFailure("403 AccessDenied", s.sendSigned(http.MethodPut, "4/a?retention", "<Retention/>", nil))

	actions := client.AllActions &^ client.ActionBypassGovernance
	limited, parent := s.createAccessKey(client.Grant{Bucket: s.bucket, Actions: actions}), s.createUnrestrictedKey()
	for _, caller := range []aws.Credentials{
		{AccessKeyID: limited.ID, SecretAccessKey: limited.Secret},
		s.assumeRole(parent, nil), s.assumeRole(parent, s.formatSessionPolicy(`"s3:*"`)),
	} {
		sdk := s.newSessionClient(caller)
		s.ErrorContains(s.deleteWithBypass(sdk, "4/a", id), "lack the action bypass-governance")
		deleted, err := sdk.DeleteObjects(s.ctx, &s3.DeleteObjectsInput{
			Bucket: &s.bucket, BypassGovernanceRetention: new(true), Delete: &types.Delete{Objects: []types.ObjectIdentifier{
				{Key: new("4/a"), VersionId: &id}, {Key: new("4/b"), VersionId: new(s.putVersion("4/b", "content"))},
			}},
		})
		s.NoError(err)
		s.Len(deleted.Errors, 1)
		s.Equal([]string{"4/a", "AccessDenied"}, []string{*deleted.Errors[0].Key, *deleted.Errors[0].Code})
	}
	presigned, err := s3.NewPresignClient(s.sdk).PresignDeleteObject(s.ctx,
		&s3.DeleteObjectInput{Bucket: &s.bucket, Key: new("4/a"), VersionId: &id})
	s.NoError(err)
	s.requireStatus(403, s.sendUnsigned(http.MethodDelete, presigned.URL, "", headers{bypassHeader: "true"}))

	s.requireStatus(200, s.sendSigned(http.MethodPut, "4/a?retention", "<Retention/>", headers{bypassHeader: "true"}))
	s.NoError(s.putRetention("4/a", compliance, earlier, false))
	s.NoError(s.putRetention("4/a", compliance, retainUntil, false))
	s.requireErrorCode("AccessDenied", s.putRetention("4/a", compliance, earlier, true))
	s.requireErrorCode("AccessDenied", s.putRetention("4/a", governance, retainUntil, true))
	s.requireContent("4/a", []byte("content"))
}

func (s *s3Suite) TestLockNeedsItsActionAlsoInAWrite() {
	s.useLockedBucket()
	s.NoError(s.putLegalHold(s.sdk, s.putSource("4/a"), types.ObjectLockLegalHoldStatusOn))
	writer := s.createAccessKey(client.Grant{Bucket: client.AllBuckets, CanWrite: true})
	session := s.assumeRole(s.createUnrestrictedKey(), s.formatSessionPolicy(`["s3:PutObject", "s3:GetObject"]`))
	retention := headers{lockModeHeader: "GOVERNANCE", retainUntilHeader: retainUntil.Format(time.RFC3339)}
	for _, header := range []headers{{legalHoldHeader: "ON"}, retention} {
		for _, request := range [][2]string{{"PUT", "4/b"}, {"POST", "4/b?uploads"}, {"PUT", "4/a?legal-hold"}} {
			s.requireFailure("403 AccessDenied", s.sendAs(writer, request[0], request[1], header), request)
			s.requireFailure("403 AccessDenied", s.sendInSession(session, request[0], request[1], header), request)
		}
	}
	s.requireAbsent("4/b")
	s.Empty(s.requireStatus(200, s.sendInSession(session, "HEAD", "4/a", nil)).header.Get(legalHoldHeader))
	s.Equal("ON", s.sendAs(writer, "HEAD", "4/a", nil).header.Get(legalHoldHeader))
	s.requireFailure("403 AccessDenied", s.sendAs(writer, "PUT", "", headers{"X-Amz-Bucket-Object-Lock-Enabled": "true"}))

	holder := s.newSessionClient(s.assumeRole(s.createUnrestrictedKey(), s.formatSessionPolicy(`"s3:PutObjectLegalHold"`)))
	s.NoError(s.putLegalHold(holder, "4/a", types.ObjectLockLegalHoldStatusOff))
	s.requireErrorCode("AccessDenied", s.putLegalHold(holder, s.putSource("5/a"), types.ObjectLockLegalHoldStatusOn))
}

func (s *s3Suite) TestInvalidLockHasNoEffect() {
	s.useLockedBucket()
	s.putObject("key", []byte("old"))
	date, digest := retainUntil.Format(time.RFC3339), s.encodeChecksum("MD5", []byte("new"))
	for _, header := range []headers{
		{lockModeHeader: "COMPLIANCE"}, {retainUntilHeader: date}, {lockModeHeader: "compliance", retainUntilHeader: date},
		{lockModeHeader: "COMPLIANCE", retainUntilHeader: "tomorrow"}, {legalHoldHeader: "on"},
		{lockModeHeader: "COMPLIANCE", retainUntilHeader: "2001-01-01T00:00:00Z"},
		{lockModeHeader: "COMPLIANCE", retainUntilHeader: "0001-01-01T00:00:00Z"},
		{lockModeHeader: "COMPLIANCE", retainUntilHeader: retainUntil.AddDate(100, 0, 0).Format(time.RFC3339)},
	} {
		s.requireFailure("400 InvalidArgument", s.sendSigned(http.MethodPost, "key?uploads", "", header), header)
		header["Content-Md5"] = digest
		s.requireFailure("400 InvalidArgument", s.sendSigned(http.MethodPut, "key", "new", header), header)
	}
	s.requireFailure("400 InvalidRequest",
		s.sendSigned(http.MethodPut, "key", "new", headers{lockModeHeader: "COMPLIANCE", retainUntilHeader: date}))
	upload := getUploadTarget(s.createUpload("key", "", ""))
	for _, request := range [][2]string{
		{"PUT", upload + "&partNumber=1"}, {"POST", upload}, {"PUT", "key?tagging"}, {"DELETE", "key"},
	} {
		s.requireFailure("501 NotImplemented", s.sendSigned(request[0], request[1], "", headers{legalHoldHeader: "ON"}))
	}
	s.requireFailure("501 NotImplemented",
		s.sendSigned(http.MethodPut, "key", "new", headers{"X-Amz-Object-Lock-Event-Hold": "ON"}))

	formatRule := func(retention string) string {
		return "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>" +
			"<Mode>COMPLIANCE</Mode>" + retention + "</DefaultRetention></Rule></ObjectLockConfiguration>"
	}
	for _, test := range [][3]string{
		{"400 MalformedXML", "?object-lock", "<ObjectLockConfiguration/>"},
		{"400 MalformedXML", "?object-lock", formatRule("")},
		{"400 MalformedXML", "?object-lock", formatRule("<Days>1</Days><Years>1</Years>")},
		{"400 InvalidRetentionPeriod", "?object-lock", formatRule("<Days>0</Days>")},
		{"400 InvalidRetentionPeriod", "?object-lock", formatRule("<Years>101</Years>")},
		{"501 NotImplemented", "?object-lock", formatRule("<Days>1</Days><DefaultEventHold/>")},
		{"400 MalformedXML", "key?retention", ""},
		{"400 MalformedXML", "key?retention", "<Retention><Mode>COMPLIANCE</Mode></Retention>"},
		{"501 NotImplemented", "key?retention", "<Retention><EventHold>ON</EventHold></Retention>"},
		{"400 MalformedXML", "key?legal-hold", "<LegalHold/>"},
		{"404 NoSuchKey", "absent?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>"},
	} {
		s.requireFailure(test[0], s.sendSigned(http.MethodPut, test[1], test[2], nil), test)
	}
	s.requireContent("key", []byte("old"))
	info, err := s.store.Head(s.ctx, s.bucket, s.putSource("later"))
	s.NoError(err)
	s.Zero(info.Lock)
}

func (s *s3Suite) TestCommandLineObeysLocks() {
	run := s.cluster.MustRun
	s.putObject("held", []byte("content"))
	run("bucket", "lock", "enable", s.bucket, "--yes")
	s.Contains(run("lock", "hold", s.bucket+"/held"), "has a legal hold and no retention")
	s.putVersion("held", "later")
	s.putVersion("free", "content")
	s.Contains(run("bucket", "lock", "set-default", s.bucket, "--mode", "Governance", "--days", "1"),
		"governance retention of 1 day")
	id := s.putVersion("governed", "content")
	run("put", s.cluster.ManifestPath, s.bucket+"/kept", "--mode", "compliance", "--retain-for", "2d")
	s.Equal(1, s.cluster.Run("rm", s.bucket+"/governed", "--version-id", id).ExitCode)
	s.Equal(1, s.cluster.Run("lock", "remove-retention", s.bucket+"/kept", "--bypass-governance").ExitCode)
	s.Equal(2, s.cluster.Run("lock", "retain", s.bucket+"/free", "--retain-for", "1d").ExitCode)
	s.Contains(s.cluster.Run("lock", "discard", s.bucket+"/held", "--version-id", "null", "--yes").Stderr, "is readable")

	result := s.cluster.Run("rm", "-r", "--all-versions", "--bypass-governance", "--yes", s.bucket)
	s.Equal(1, result.ExitCode)
	s.Contains(result.Stdout, "Kept version null of "+s.bucket+"/held, which has a legal hold")
	s.Contains(result.Stderr, "2 protected versions")
	page, err := s.store.ListVersions(s.ctx, s.bucket, nil)
	s.NoError(err)
	var keys []string
	for _, version := range page.Versions {
		keys = append(keys, version.Key)
	}
	s.Equal([]string{"held", "held", "kept"}, keys)
	s.requireContent("held", []byte("later"))

	run("bucket", "feed", "enable", s.bucket)
	mirror := []string{
		"mirror", s.bucket, s.createBucket(), "--to-cluster", s.cluster.ManifestPath, "--once",
		"--state-file", s.T().TempDir() + "/state",
	}
	s.Contains(s.cluster.Run(mirror...).Stderr, "--skip-locks")
	run(append(mirror, "--skip-locks")...)
}
