"""Tests boto3 against the gateway in AWS_ENDPOINT_URL, in the new bucket BUCKET."""

import datetime
import io
import json
import os
import unittest

import boto3
import urllib3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET = os.environ["BUCKET"]
ENDPOINT = os.environ["AWS_ENDPOINT_URL"]
s3 = boto3.client("s3", endpoint_url=ENDPOINT)
# By a field that only that signature version has. The default client presigns with version 2.
PRESIGNERS = {
    "AWSAccessKeyId": s3,
    "x-amz-credential": boto3.client("s3", endpoint_url=ENDPOINT, config=Config(signature_version="s3v4")),
}


def setUpModule():
    s3.create_bucket(Bucket=BUCKET)


def read_object(key):
    return s3.get_object(Bucket=BUCKET, Key=key)["Body"].read()


def list_keys(operation, prefix):
    pages = s3.get_paginator(operation).paginate(Bucket=BUCKET, Prefix=prefix, PaginationConfig={"PageSize": 2})
    return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


class Boto3Test(unittest.TestCase):
    def test_metadata_names_stay_in_lower_case(self):
        s3.put_object(Bucket=BUCKET, Key="metadata", Body=b"content", Metadata={"camera-model": "A B"})
        self.assertEqual(s3.head_object(Bucket=BUCKET, Key="metadata")["Metadata"], {"camera-model": "A B"})

    def test_connection_is_usable_after_an_empty_upload(self):
        with self.assertNoLogs(level="WARNING"):
            for content in (b"", b"content"):
                response = s3.put_object(Bucket=BUCKET, Key="empty", Body=io.BytesIO(content))
                self.assertEqual(response["ResponseMetadata"]["RetryAttempts"], 0)
        self.assertEqual(read_object("empty"), b"content")

    def test_lifecycle_rules_are_read_back_and_expire_keys(self):
        past = datetime.datetime(2020, 1, 1, tzinfo=datetime.timezone.utc)
        rules = [
            {"ID": "trash", "Status": "Enabled", "Expiration": {"Date": past},
             "Filter": {"And": {"Prefix": "expiry/", "Tags": [{"Key": "trash", "Value": "a b"}]}}},
            {"ID": "undo", "Status": "Enabled", "Filter": {"Prefix": ""}, "Expiration": {"ExpiredObjectDeleteMarker": True},
             "NoncurrentVersionExpiration": {"NoncurrentDays": 30, "NewerNoncurrentVersions": 2},
             "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}},
        ]
        s3.put_object(Bucket=BUCKET, Key="expiry/kept", Body=b"content")
        s3.put_object(Bucket=BUCKET, Key="expiry/trash", Body=b"content", Tagging="trash=a%20b")
        s3.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": rules})
        self.assertEqual(s3.get_bucket_lifecycle_configuration(Bucket=BUCKET)["Rules"], rules)
        s3.get_waiter("object_not_exists").wait(Bucket=BUCKET, Key="expiry/trash", WaiterConfig={"Delay": 1, "MaxAttempts": 120})
        self.assertEqual(list_keys("list_objects_v2", "expiry/"), ["expiry/kept"])
        s3.delete_bucket_lifecycle(Bucket=BUCKET)
        with self.assertRaisesRegex(ClientError, "NoSuchLifecycleConfiguration"):
            s3.get_bucket_lifecycle_configuration(Bucket=BUCKET)

    def test_versions_are_copied_downloaded_and_deleted(self):
        bucket = boto3.resource("s3", endpoint_url=ENDPOINT).create_bucket(Bucket=BUCKET + "-versioned")
        bucket.Versioning().enable()
        content = os.urandom(20 << 20)
        bucket.upload_fileobj(io.BytesIO(content), "video")
        version_id = bucket.Object("video").version_id
        for _ in range(3):
            bucket.put_object(Key="video", Body=b"mistake")
            self.assertTrue(bucket.Object("video").delete()["DeleteMarker"])
        downloaded = io.BytesIO()
        bucket.download_fileobj("video", downloaded, ExtraArgs={"VersionId": version_id})
        self.assertEqual(downloaded.getvalue(), content)
        bucket.copy({"Bucket": bucket.name, "Key": "video", "VersionId": version_id}, "video")
        self.assertEqual(bucket.Object("video").get()["Body"].read(), content)
        self.assertEqual(len(list(bucket.object_versions.page_size(3))), 8)
        bucket.object_versions.page_size(3).delete()
        bucket.delete()

    def test_managed_transfers(self):
        content = os.urandom(20 << 20)
        s3.upload_fileobj(io.BytesIO(content), BUCKET, "video")
        self.assertRegex(s3.head_object(Bucket=BUCKET, Key="video", ChecksumMode="ENABLED")["ChecksumCRC32"], "-3$")
        s3.copy({"Bucket": BUCKET, "Key": "video"}, BUCKET, "video-copy")
        download = io.BytesIO()
        s3.download_fileobj(BUCKET, "video-copy", download)
        self.assertTrue(download.getvalue() == content)

    def test_odd_keys(self):
        names = ["", "/a", "a//b", "../x", "a/./b", "a+b", "a b", "a%20b", "a\r\nb", "<&>", "\u00e9", "e\u0301"]
        keys = sorted("odd/" + name for name in names)
        for key in keys:
            s3.put_object(Bucket=BUCKET, Key=key, Body=key.encode())
        self.assertEqual([read_object(key).decode() for key in keys], keys)
        self.assertEqual(list_keys("list_objects", "odd/"), keys)
        self.assertEqual(list_keys("list_objects_v2", "odd/"), keys)
        boto3.resource("s3", endpoint_url=ENDPOINT).Bucket(BUCKET).object_versions.filter(Prefix="odd/").delete()
        self.assertEqual(list_keys("list_objects_v2", "odd/"), [])

    def test_errors(self):
        with self.assertRaises(s3.exceptions.NoSuchKey):
            read_object("absent")
        s3.put_object(Bucket=BUCKET, Key="once", Body=b"first", IfNoneMatch="*")
        with self.assertRaisesRegex(ClientError, "PreconditionFailed"):
            s3.put_object(Bucket=BUCKET, Key="once", Body=b"first", IfNoneMatch="*")

    def test_presigned_urls(self):
        for field, presigner in PRESIGNERS.items():
            with self.subTest(field):
                name = {"Bucket": BUCKET, "Key": f"url/{field} +\u00e9~"}
                url = presigner.generate_presigned_url("put_object", {**name, "ContentType": "image/jpeg", "Metadata": {"a": "1"}})
                self.assertIn(field.lower(), url.lower())
                headers = {"Content-Type": "image/jpeg", "x-amz-meta-a": "1"}
                self.assertEqual(urllib3.request("PUT", url, body=b"content", headers=headers).status, 200)
                self.assertEqual(urllib3.request("PUT", url, body=b"other", headers={**headers, "Content-Type": "text/html"}).status, 403)
                self.assertEqual(s3.head_object(**name)["Metadata"], {"a": "1"})

                disposition = 'attachment; filename="a b.jpg"'
                response = urllib3.request("GET", presigner.generate_presigned_url("get_object", {**name, "ResponseContentDisposition": disposition}))
                self.assertEqual(response.data, b"content")
                self.assertEqual(response.headers["Content-Disposition"], disposition)

    def test_edited_url_lists_nothing(self):
        for field, presigner in PRESIGNERS.items():
            with self.subTest(field):
                url = presigner.generate_presigned_url("list_objects_v2", {"Bucket": BUCKET, "Prefix": "alice"})
                self.assertEqual(urllib3.request("GET", url.replace("prefix=alice", "prefix=")).status, 403)

    def test_presigned_parts(self):
        for field, presigner in PRESIGNERS.items():
            with self.subTest(field):
                name = {"Bucket": BUCKET, "Key": f"parts/{field}"}
                upload = {**name, "UploadId": s3.create_multipart_upload(**name)["UploadId"]}
                response = urllib3.request("PUT", presigner.generate_presigned_url("upload_part", {**upload, "PartNumber": 1}), body=b"part")
                s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": response.headers["ETag"]}]})
                self.assertEqual(read_object(name["Key"]), b"part")

    def test_presigned_forms(self):
        for field, presigner in PRESIGNERS.items():
            with self.subTest(field):
                form = presigner.generate_presigned_post(BUCKET, "form/${filename}", Conditions=[["content-length-range", 1, 7]])
                self.assertIn(field, form["fields"])
                for content, expected in ((b"content", 204), (b"too large", 400)):
                    response = urllib3.request("POST", form["url"], fields={**form["fields"], "file": (field, content)})
                    self.assertEqual(response.status, expected, response.data)
                self.assertEqual(read_object(f"form/{field}"), b"content")

    def test_temporary_credentials_presign_only_their_prefix(self):
        statement = {"Effect": "Allow", "Action": "s3:*", "Resource": f"arn:aws:s3:::{BUCKET}/users/4/*"}
        issued = boto3.client("sts", endpoint_url=ENDPOINT).assume_role(
            RoleArn="arn:aws:iam::000000000000:role/any", RoleSessionName="test", Policy=json.dumps({"Statement": statement}),
        )["Credentials"]
        session = boto3.Session(issued["AccessKeyId"], issued["SecretAccessKey"], issued["SessionToken"])
        for version in ("s3", "s3v4"):
            presigner = session.client("s3", endpoint_url=ENDPOINT, config=Config(signature_version=version))
            for prefix, expected in (("users/4/", (200, 204)), ("users/5/", (403, 403))):
                with self.subTest(version=version, prefix=prefix):
                    url = presigner.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": f"{prefix}url-{version}"})
                    form = presigner.generate_presigned_post(BUCKET, f"{prefix}form-{version}")
                    put = urllib3.request("PUT", url, body=b"content")
                    post = urllib3.request("POST", form["url"], fields={**form["fields"], "file": ("name", b"content")})
                    self.assertEqual((put.status, post.status), expected, (put.data, post.data))
        self.assertEqual(len(list_keys("list_objects_v2", "users/")), 4)


if __name__ == "__main__":
    unittest.main()
