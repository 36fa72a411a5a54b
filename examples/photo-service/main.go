// Command photo-service is the application of docs/photo-service.md. The script run, beside this file, uses it. It has
// no cluster secret, only the S3 access key in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for AWS_ENDPOINT_URL.
//
//	photo-service issue-credentials USER
//	photo-service make-thumbnails LISTEN_ADDRESS MARKER_FILE    # with WEBHOOK_SECRET
//	photo-service hold-account USER
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"regexp"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	photoBucket     = "photos"
	thumbnailBucket = "thumbnails"
)

func main() {
	if err := runCommand(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	endpoint := os.Getenv("AWS_ENDPOINT_URL")
	if endpoint == "" {
		return errors.New("AWS_ENDPOINT_URL is not set, expected the URL of a gateway")
	}
	config := aws.Config{
		Region: "us-east-1", BaseEndpoint: &endpoint,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{
				AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
			}, nil
		}),
	}
	store := s3.NewFromConfig(config, func(options *s3.Options) {
		options.UsePathStyle, options.DisableLogOutputChecksumValidationSkipped = true, true
	})
	switch {
	case len(arguments) == 2 && arguments[0] == "issue-credentials":
		return issueCredentials(ctx, config, arguments[1])
	case len(arguments) == 3 && arguments[0] == "make-thumbnails":
		return serveEvents(ctx, newThumbnailer(store, arguments[2]), arguments[1], os.Getenv("WEBHOOK_SECRET"))
	case len(arguments) == 2 && arguments[0] == "hold-account":
		return holdAccount(ctx, store, arguments[1])
	}
	return errors.New(
		"expected 'issue-credentials USER', 'make-thumbnails LISTEN_ADDRESS MARKER_FILE' or 'hold-account USER'")
}

var userPattern = regexp.MustCompile(`^[a-z0-9]+$`)

// getUserPrefix refuses a name that could select the keys of another user, or change the meaning of a policy.
func getUserPrefix(user string) (string, error) {
	if !userPattern.MatchString(user) {
		return "", fmt.Errorf("user is %q, expected lower-case letters and digits", user)
	}
	return user + "/", nil
}
