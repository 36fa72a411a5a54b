"""Reads and compares all versions of buckets through S3."""

import functools
import hashlib
from collections.abc import Iterator, Mapping
from concurrent.futures import ProcessPoolExecutor
from http import HTTPStatus
from http.client import HTTPConnection
from typing import Any, NamedTuple
from urllib.parse import quote, urlsplit

import boto3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials

from .cluster import Cluster

REGION = "us-east-1"
READER_COUNT = 24
READ_TIMEOUT_SECONDS = 60
MAX_PRINTED_DIFFERENCES = 10


class Endpoint(NamedTuple):
    url: str
    access_key_id: str
    secret_access_key: str


class Version(NamedTuple):
    bucket: str
    key: str
    version_id: str
    is_latest: bool


class Content(NamedTuple):
    etag: str
    sha256: str
    tag_count: int = 0
    # The values of the headers of Object Lock.
    lock: tuple[str, ...] = ()


# A delete marker has the value None.
Snapshot = dict[Version, Content | None]


def create_client(endpoint: Endpoint, attempt_count: int, timeout_seconds: float) -> Any:
    retries = {"mode": "standard", "total_max_attempts": attempt_count}
    timeouts = {"connect_timeout": timeout_seconds, "read_timeout": timeout_seconds}
    return boto3.client(
        "s3",
        endpoint_url=endpoint.url,
        region_name=REGION,
        aws_access_key_id=endpoint.access_key_id,
        aws_secret_access_key=endpoint.secret_access_key,
        config=Config(s3={"addressing_style": "path"}, retries=retries, proxies={}, **timeouts),
    )


@functools.cache
def get_client(endpoint: Endpoint) -> Any:
    return create_client(endpoint, 3, READ_TIMEOUT_SECONDS)


def read_content(endpoint: Endpoint, connection: HTTPConnection, version: Version) -> Content:
    """Get version without retries. A boto3 client would take several times as much CPU."""
    path = f"/{version.bucket}/{quote(version.key)}?versionId={quote(version.version_id, safe='')}"
    request = AWSRequest("GET", endpoint.url + path)
    S3SigV4Auth(Credentials(endpoint.access_key_id, endpoint.secret_access_key), "s3", REGION).add_auth(request)
    connection.request("GET", path, headers=dict(request.headers))
    response = connection.getresponse()
    body = response.read()
    if response.status != HTTPStatus.OK:
        raise RuntimeError(f"get of {version} from {endpoint.url} returned {response.status}: {body!r}")
    tag_count = int(response.headers.get("x-amz-tagging-count", 0))
    lock = sorted(value for name, value in response.headers.items() if name.lower().startswith("x-amz-object-lock-"))
    return Content(response.headers["ETag"].strip('"'), hashlib.sha256(body).hexdigest(), tag_count, tuple(lock))


def read_contents(endpoint: Endpoint, versions: list[Version]) -> dict[Version, Content]:
    connection = HTTPConnection(urlsplit(endpoint.url).netloc, timeout=READ_TIMEOUT_SECONDS)
    return {version: read_content(endpoint, connection, version) for version in versions}


def list_versions(endpoint: Endpoint, buckets: list[str]) -> Iterator[tuple[Version, Any]]:
    """Yield each version and delete marker with its row of the listing."""
    for bucket in buckets:
        for page in get_client(endpoint).get_paginator("list_object_versions").paginate(Bucket=bucket):
            for row in page.get("Versions", []) + page.get("DeleteMarkers", []):
                yield Version(bucket, row["Key"], row["VersionId"], row["IsLatest"]), row


def list_dates(endpoint: Endpoint, buckets: list[str]) -> dict[Version, str]:
    return {version: str(row["LastModified"]) for version, row in list_versions(endpoint, buckets)}


def read_snapshot(endpoint: Endpoint, buckets: list[str]) -> Snapshot:
    has_content = {version: "ETag" in row for version, row in list_versions(endpoint, buckets)}
    snapshot: Snapshot = dict.fromkeys(has_content)
    versions = [version for version in has_content if has_content[version]]
    with ProcessPoolExecutor(READER_COUNT) as readers:
        shards = [versions[index::READER_COUNT] for index in range(READER_COUNT)]
        for contents in readers.map(functools.partial(read_contents, endpoint), shards):
            snapshot.update(contents)
    return snapshot


def select_current_objects(snapshot: Snapshot, buckets: list[str]) -> dict[tuple[str, str], Content]:
    return {
        (version.bucket, version.key): content
        for version, content in snapshot.items()
        if content and version.is_latest and version.bucket in buckets
    }


def check_equality(cluster: Cluster, description: str, expected: Mapping[Any, Any], actual: Mapping[Any, Any]) -> None:
    """Record a check that passes if expected is not empty and equals actual."""
    names = sorted({name for name, _ in expected.items() ^ actual.items()})
    cluster.record_check(bool(expected) and not names, f"{description}: {len(names)} of {len(expected)} differ")
    for name in names[:MAX_PRINTED_DIFFERENCES]:
        print(f"  {name}: expected {expected.get(name, 'no entry')}, got {actual.get(name, 'no entry')}", flush=True)
