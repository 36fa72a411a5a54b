package main

import (
	"context"
	"fmt"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/aws-sdk-go-v2/service/sts"
)

// userPolicy has placeholders for the bucket and the prefix.
const userPolicy = `{"Version": "2012-10-17", "Statement": [
  {"Effect": "Allow", "Action": ["s3:PutObject", "s3:GetObject", "s3:AbortMultipartUpload"],
   "Resource": "arn:aws:s3:::%[1]s/%[2]s*"},
  {"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "arn:aws:s3:::%[1]s",
   "Condition": {"StringLike": {"s3:prefix": "%[2]s*"}}}]}`

// issueCredentials prints what a backend gives to the phone of a signed-in user. For 15 minutes, that can upload,
// list and read the user's photos, which do not pass through the backend.
func issueCredentials(ctx context.Context, config aws.Config, user string) error {
	prefix, err := getUserPrefix(user)
	if err != nil {
		return err
	}
	result, err := sts.NewFromConfig(config).AssumeRole(ctx, &sts.AssumeRoleInput{
		RoleArn: new("arn:aws:iam::000000000000:role/phone"), RoleSessionName: new("user-" + user),
		DurationSeconds: new(int32(15 * 60)), Policy: new(fmt.Sprintf(userPolicy, photoBucket, prefix)),
	})
	if err != nil {
		return err
	}
	_, err = fmt.Printf("AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s\nAWS_SESSION_TOKEN=%s\n",
		*result.Credentials.AccessKeyId, *result.Credentials.SecretAccessKey, *result.Credentials.SessionToken)
	return err
}

// holdAccount puts a legal hold on every version that the user has now, including overwritten and deleted photos.
func holdAccount(ctx context.Context, store *s3.Client, user string) error {
	prefix, err := getUserPrefix(user)
	if err != nil {
		return err
	}
	// A user can upload a key with a control character, which XML cannot hold. The SDK's paginator would not decode the
	// marker of a URL-encoded listing.
	listing := &s3.ListObjectVersionsInput{Bucket: new(photoBucket), Prefix: &prefix, EncodingType: types.EncodingTypeUrl}
	for {
		page, err := store.ListObjectVersions(ctx, listing)
		if err != nil {
			return err
		}
		for _, version := range page.Versions {
			if err := holdVersion(ctx, store, version); err != nil {
				return err
			}
		}
		keyMarker, err := url.QueryUnescape(aws.ToString(page.NextKeyMarker))
		if err != nil || !aws.ToBool(page.IsTruncated) {
			return err
		}
		listing.KeyMarker, listing.VersionIdMarker = &keyMarker, page.NextVersionIdMarker
	}
}

// holdVersion takes an entry of a URL-encoded listing.
func holdVersion(ctx context.Context, store *s3.Client, version types.ObjectVersion) error {
	key, err := url.QueryUnescape(*version.Key)
	if err != nil {
		return err
	}
	_, err = store.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{
		Bucket: new(photoBucket), Key: &key, VersionId: version.VersionId,
		LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOn},
	})
	if err == nil {
		_, err = fmt.Printf("held %q %s\n", key, *version.VersionId)
	}
	return err
}
