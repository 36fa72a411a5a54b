package s3_test

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7/pkg/notification"
)

// addTarget defines a target that no test sends an event to, and returns its ARN.
func (s *s3Suite) addTarget(name, bucket string) string {
	s.cluster.MustRun("target", "add", name, "--url", "https://target.invalid/", "--bucket", bucket)
	return "arn:zalstore:webhook:::" + name
}

func (s *s3Suite) TestNotificationConfigurationIsUnderstoodCompletelyOrRefused() {
	arn, foreignARN := s.addTarget(s.bucket, s.bucket), s.addTarget(s.bucket+"-other", "another-bucket")
	const created = "<Event>s3:ObjectCreated:*</Event>"
	formatQueue := func(content string) string {
		return "<QueueConfiguration><Queue>" + arn + "</Queue>" + content + "</QueueConfiguration>"
	}
	formatFilter := func(namesAndValues ...string) (rules string) {
		for index := 0; index < len(namesAndValues); index += 2 {
			rules += fmt.Sprintf("<FilterRule><Name>%s</Name><Value>%s</Value></FilterRule>",
				namesAndValues[index], namesAndValues[index+1])
		}
		return "<Filter><S3Key>" + rules + "</S3Key></Filter>"
	}
	put := func(content string) response {
		return s.sendSigned(http.MethodPut, "?notification",
			"<NotificationConfiguration>"+content+"</NotificationConfiguration>", nil)
	}
	get := func() string {
		return s.requireStatus(200, s.sendSigned(http.MethodGet, "?notification", "", nil)).body
	}
	empty := get()
	s.requireStatus(200, put(formatQueue(created+formatFilter("prefix", "a/", "SUFFIX", ".jpg"))+
		formatQueue("<Id>rule-1</Id>"+created+formatFilter("prefix", "a/", "suffix", ".png"))))
	stored := get()
	s.Contains(stored, "<Id>rule-2</Id>"+created+formatFilter("Prefix", "a/", "Suffix", ".jpg"))

	for expected, contents := range map[string][]string{
		"400 InvalidArgument": {
			formatQueue(""), formatQueue("<Event>s3:ObjectRestore:*</Event>"), formatQueue("<Event>s3:*</Event>"),
			formatQueue("<Event>s3:ObjectCreated:P*</Event>"), formatQueue("<Event></Event>"),
			formatQueue(created + formatFilter("infix", "a")), formatQueue(created + formatFilter("prefix", "a", "prefix", "b")),
			formatQueue(created + formatFilter("prefix", strings.Repeat("a", 1025))),
			formatQueue(created + "<Filter><S3Key><FilterRule><Name>prefix</Name></FilterRule></S3Key></Filter>"),
			formatQueue(created) + formatQueue("<Event>s3:ObjectCreated:Put</Event>"+formatFilter("prefix", "a/")),
			formatQueue("<Id>a</Id>"+created) + formatQueue("<Id>a</Id><Event>s3:ObjectRemoved:*</Event>"),
			"<QueueConfiguration>" + created + "</QueueConfiguration>",
			strings.Replace(formatQueue(created), arn, foreignARN, 1),
			strings.Replace(formatQueue(created), arn, arn+"-absent", 1),
			strings.Replace(formatQueue(created), arn, "https://target.invalid/", 1),
			strings.Replace(formatQueue(created), arn, "arn:aws:sqs:us-east-1:1:queue", 1),
		},
		"400 MalformedXML": {
			"text", formatQueue(created + "<Queue>" + arn + "</Queue>"), formatQueue(created + "<Topic>" + arn + "</Topic>"),
			formatQueue(created + "<Filter><S3Tags/></Filter>"), formatQueue(created + formatFilter() + formatFilter()),
		},
		"501 NotImplemented": {
			formatQueue(created) + "<EventBridgeConfiguration/>",
			"<CloudFunctionConfiguration><CloudFunction>" + arn + "</CloudFunction></CloudFunctionConfiguration>",
		},
	} {
		for _, content := range contents {
			s.requireFailure(expected, put(content), content)
		}
	}
	s.requireFailure("400 MalformedXML", s.sendSigned(http.MethodPut, "?notification", "", nil))
	s.requireFailure("501 NotImplemented", s.sendSigned(http.MethodDelete, "?notification", "", nil))
	s.Equal(stored, get())

	s.requireStatus(200, put(""))
	s.Equal(empty, get())
}

func (s *s3Suite) TestMinioClientConfiguresNotifications() {
	arn, err := notification.NewArnFromString(s.addTarget(s.bucket, "*"))
	s.NoError(err)
	rule, configuration := notification.NewConfig(arn), notification.Configuration{}
	rule.AddEvents(notification.ObjectCreatedAll)
	rule.AddFilterSuffix(".jpg")
	configuration.AddQueue(rule)
	minioClient := s.newMinioClient(s.plain, false)
	s.NoError(minioClient.SetBucketNotification(s.ctx, s.bucket, configuration))
	stored, err := minioClient.GetBucketNotification(s.ctx, s.bucket)
	s.NoError(err)
	s.Equal(arn.String(), stored.QueueConfigs[0].Queue)
	s.NoError(minioClient.RemoveAllBucketNotification(s.ctx, s.bucket))
}
