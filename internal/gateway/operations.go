package gateway

import (
	"net/http"
	"slices"
	"strings"

	"github.com/zalvora/zalstore/internal/s3/s3error"
)

// operation is one action of the S3 API.
type operation struct {
	name   string
	access access
	serve  func(*handler, *request) error

	method string
	// target is "/", "/bucket" or "/bucket/key".
	target string
	// subresource is the query parameter that selects the operation, or "".
	subresource string
	// parameters lists the other query parameters that the operation understands.
	parameters []string
}

var unknownOperation = &operation{name: "Unknown"}

// operations is searched in order, so the operation without a subresource is the last one for its method and target.
var operations = []*operation{
	newOperation("ListParts", "GET /bucket/key?uploadId", accessParts, (*handler).listParts, "max-parts",
		"part-number-marker"),
	newOperation("GetObjectAttributes", "GET /bucket/key?attributes", accessGet, (*handler).getObjectAttributes,
		"versionId"),
	newOperation("GetObjectTagging", "GET /bucket/key?tagging", accessGetTags, (*handler).getObjectTagging, "versionId"),
	newOperation("GetObjectAcl", "GET /bucket/key?acl", accessGetACL, (*handler).getACL, "versionId"),
	newOperation("GetObjectRetention", "GET /bucket/key?retention", accessGetRetention, (*handler).getObjectRetention,
		"versionId"),
	newOperation("GetObjectLegalHold", "GET /bucket/key?legal-hold", accessGetLegalHold, (*handler).getObjectLegalHold,
		"versionId"),
	newOperation("GetObject", "GET /bucket/key", accessGet, (*handler).getObject, getObjectParameters...),
	newOperation("HeadObject", "HEAD /bucket/key", accessGet, (*handler).getObject, getObjectParameters...),
	newOperation("UploadPart", "PUT /bucket/key?uploadId", accessPut, (*handler).uploadPart, "partNumber"),
	newOperation("PutObjectAcl", "PUT /bucket/key?acl", accessPutACL, (*handler).putACL, "versionId"),
	newOperation("PutObjectTagging", "PUT /bucket/key?tagging", accessPutTags, (*handler).putObjectTagging, "versionId"),
	newOperation("PutObjectRetention", "PUT /bucket/key?retention", accessPutRetention, (*handler).putObjectRetention,
		"versionId"),
	newOperation("PutObjectLegalHold", "PUT /bucket/key?legal-hold", accessPutLegalHold, (*handler).putObjectLegalHold,
		"versionId"),
	newOperation("PutObject", "PUT /bucket/key", accessPut, (*handler).putObject),
	newOperation("AbortMultipartUpload", "DELETE /bucket/key?uploadId", accessAbort, (*handler).abortUpload),
	newOperation("DeleteObjectTagging", "DELETE /bucket/key?tagging", accessDeleteTags, (*handler).deleteObjectTagging,
		"versionId"),
	newOperation("DeleteObject", "DELETE /bucket/key", accessAnyDelete, (*handler).deleteObject, "versionId"),
	newOperation("UploadPartCopy", copyMethod+" /bucket/key?uploadId", accessPut, (*handler).copyPart, "partNumber"),
	newOperation("CopyObject", copyMethod+" /bucket/key", accessPut, (*handler).copyObject),
	newOperation("CreateMultipartUpload", "POST /bucket/key?uploads", accessPut, (*handler).createUpload),
	newOperation("CompleteMultipartUpload", "POST /bucket/key?uploadId", accessPut, (*handler).completeUpload),
	newOperation("Preflight", "OPTIONS /bucket/key", accessUnsigned, (*handler).answerPreflight),

	newOperation("ListObjectsV2", "GET /bucket?list-type", accessList, (*handler).listObjectsV2,
		"prefix", "delimiter", "encoding-type", "max-keys", "start-after", "continuation-token", "fetch-owner",
		"metadata"), // An extension of MinIO, which S3 ignores too.
	newOperation("ListObjectVersions", "GET /bucket?versions", accessListVersions, (*handler).listObjectVersions,
		"prefix", "delimiter", "encoding-type", "max-keys", "key-marker", "version-id-marker"),
	newOperation("ListMultipartUploads", "GET /bucket?uploads", accessListUploads, (*handler).listUploads,
		"prefix", "delimiter", "encoding-type", "max-uploads", "key-marker", "upload-id-marker"),
	newOperation("GetBucketLocation", "GET /bucket?location", accessLocate, (*handler).getBucketLocation),
	newOperation("GetBucketVersioning", "GET /bucket?versioning", accessRead, (*handler).getBucketVersioning),
	newOperation("GetBucketCors", "GET /bucket?cors", accessRead, (*handler).getBucketCORS),
	newOperation("GetBucketAcl", "GET /bucket?acl", accessRead, (*handler).getACL),
	newOperation("GetBucketPolicy", "GET /bucket?policy", accessRead, (*handler).getBucketPolicy),
	newOperation("GetBucketPolicyStatus", "GET /bucket?policyStatus", accessRead, (*handler).getBucketPolicyStatus),
	newOperation("GetBucketLifecycleConfiguration", "GET /bucket?lifecycle", accessRead, (*handler).getBucketLifecycle,
		"withUpdatedAt"), // An extension of MinIO, whose client sends it to every store.
	newOperation("GetBucketTagging", "GET /bucket?tagging", accessRead, (*handler).getBucketTagging),
	newOperation("GetPublicAccessBlock", "GET /bucket?publicAccessBlock", accessRead, (*handler).getPublicAccessBlock),
	newOperation(
		"GetBucketOwnershipControls", "GET /bucket?ownershipControls", accessRead, (*handler).getOwnershipControls),
	newOperation("GetBucketEncryption", "GET /bucket?encryption", accessRead, (*handler).getBucketEncryption),
	newOperation("GetObjectLockConfiguration", "GET /bucket?object-lock", accessRead, (*handler).getBucketLock),
	newOperation("GetBucketNotificationConfiguration", "GET /bucket?notification", accessRead,
		(*handler).getBucketNotifications),
	newAbsentConfiguration("GetBucketReplication", "replication", "ReplicationConfigurationNotFoundError"),
	newAbsentConfiguration("GetBucketWebsite", "website", "NoSuchWebsiteConfiguration"),
	newOperation("ListObjects", "GET /bucket", accessList, (*handler).listObjectsV1,
		"prefix", "delimiter", "encoding-type", "max-keys", "marker"),
	newOperation("HeadBucket", "HEAD /bucket", accessLocate, (*handler).headBucket),
	newOperation("PutBucketCors", "PUT /bucket?cors", accessConfigure, (*handler).putBucketCORS),
	newOperation("PutBucketAcl", "PUT /bucket?acl", accessConfigure, (*handler).putACL),
	newOperation(
		"PutBucketLifecycleConfiguration", "PUT /bucket?lifecycle", accessAdminister, (*handler).putBucketLifecycle),
	newOperation("PutBucketTagging", "PUT /bucket?tagging", accessConfigure, (*handler).putBucketTagging),
	newOperation("PutBucketEncryption", "PUT /bucket?encryption", accessConfigure, (*handler).putBucketEncryption),
	newOperation("PutBucketOwnershipControls", "PUT /bucket?ownershipControls", accessConfigure,
		(*handler).putOwnershipControls),
	newOperation(
		"PutPublicAccessBlock", "PUT /bucket?publicAccessBlock", accessAdminister, (*handler).putPublicAccessBlock),
	newOperation("PutBucketNotificationConfiguration", "PUT /bucket?notification", accessAdminister,
		(*handler).putBucketNotifications),
	newOperation("PutBucketPolicy", "PUT /bucket?policy", accessAdminister, (*handler).putBucketPolicy),
	newOperation("PutBucketVersioning", "PUT /bucket?versioning", accessAdminister, (*handler).putBucketVersioning),
	newOperation("PutObjectLockConfiguration", "PUT /bucket?object-lock", accessAdminister, (*handler).putBucketLock),
	newOperation("CreateBucket", "PUT /bucket", accessConfigure, (*handler).createBucket),
	newOperation("DeleteBucketCors", "DELETE /bucket?cors", accessConfigure, (*handler).deleteBucketCORS),
	newOperation("DeleteBucketLifecycle", "DELETE /bucket?lifecycle", accessAdminister, (*handler).deleteBucketLifecycle),
	newOperation("DeleteBucketTagging", "DELETE /bucket?tagging", accessConfigure, (*handler).deleteBucketTagging),
	newOperation(
		"DeleteBucketEncryption", "DELETE /bucket?encryption", accessConfigure, (*handler).deleteBucketEncryption),
	newOperation("DeleteBucketOwnershipControls", "DELETE /bucket?ownershipControls", accessConfigure,
		(*handler).deleteOwnershipControls),
	newOperation(
		"DeletePublicAccessBlock", "DELETE /bucket?publicAccessBlock", accessAdminister, (*handler).deletePublicAccessBlock),
	newOperation("DeleteBucketPolicy", "DELETE /bucket?policy", accessAdminister, (*handler).deleteBucketPolicy),
	newOperation("DeleteBucket", "DELETE /bucket", accessConfigure, (*handler).deleteBucket),
	newOperation("DeleteObjects", "POST /bucket?delete", accessAnyDelete, (*handler).deleteObjects),
	newOperation("PostObject", "POST /bucket", accessUnsigned, (*handler).postObject),
	newOperation("Preflight", "OPTIONS /bucket", accessUnsigned, (*handler).answerPreflight),

	newOperation("ListBuckets", "GET /", accessAnyKey, (*handler).listBuckets, "prefix", "max-buckets",
		"continuation-token", "bucket-region"),
	newOperation(assumeRoleName, "POST /", accessUnsigned, (*handler).assumeRole),
}

// copyMethod stands for a PUT with x-amz-copy-source. It is not a valid HTTP method, so no client can send it.
const copyMethod = "PUT(copy)"

// newOperation parses a pattern of the form "METHOD target[?subresource]".
func newOperation(
	name, pattern string, access access, serve func(*handler, *request) error, parameters ...string,
) *operation {
	method, resource, _ := strings.Cut(pattern, " ")
	target, subresource, _ := strings.Cut(resource, "?")
	if strings.HasPrefix(name, "List") {
		serve = limitListings(serve)
	}
	return &operation{
		name: name, access: access, serve: serve, method: method, target: target, subresource: subresource,
		parameters: parameters,
	}
}

func findOperation(r *request) (*operation, error) {
	method, target := r.Method, "/bucket/key"
	if method == http.MethodPut && r.hasCopySource() {
		method = copyMethod
	}
	if r.bucket == "" {
		target = "/"
	} else if r.key == "" {
		target = "/bucket"
	}
	for _, candidate := range operations {
		if candidate.method == method && candidate.target == target &&
			(candidate.subresource == "" || r.query.Has(candidate.subresource)) {
			return candidate, candidate.rejectUnknownParameters(r)
		}
	}
	if err := unknownOperation.rejectUnknownParameters(r); err != nil {
		return nil, err
	}
	r.setHeader("Allow", strings.Join(listMethods(target), ", "))
	return nil, s3error.MethodNotAllowed.Errorf("the method %s is not allowed on a resource of the form %s",
		method, target)
}

// listMethods returns the HTTP methods of the operations on target.
func listMethods(target string) (methods []string) {
	for _, o := range operations {
		if o.target == target && o.method != copyMethod && !slices.Contains(methods, o.method) {
			methods = append(methods, o.method)
		}
	}
	return methods
}

// rejectUnknownParameters keeps a request for another subresource, such as "PUT ?torrent", from being executed as o.
func (o *operation) rejectUnknownParameters(r *request) error {
	if r.Method == http.MethodOptions {
		return nil
	}
	// Pages append parameters such as "v=2" to image URLs. A subresource has no value.
	allowsCacheKeys := o.access == accessGet && o.subresource == ""
	for name, values := range r.query {
		switch {
		case name == o.subresource, slices.Contains(o.parameters, name), slices.Contains(sigv2Parameters, name):
			if len(values) > 1 {
				return s3error.InvalidArgument.Errorf("the query parameter %s is %q, expected one value", name, values)
			}
		case hasPrefixFold(name, "x-"): // Signature Version 4 parameters, headers, and annotations such as x-id.
		case allowsCacheKeys && values[0] != "":
		default:
			return s3error.NotImplemented.Errorf("the query parameter %q is not supported in a %s request", name, r.Method)
		}
	}
	return nil
}

func hasPrefixFold(text, prefix string) bool {
	return len(text) >= len(prefix) && strings.EqualFold(text[:len(prefix)], prefix)
}
