"""A workload that locks versions, and then tries to remove them beside a lifecycle rule that does the same."""

import contextlib
import hashlib
import random
from collections import Counter
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple

from botocore.exceptions import BotoCoreError, ClientError

from .cluster import Cluster
from .objects import Content, Endpoint, Snapshot, check_equality, create_client

BUCKET = "locked"
REQUEST_INTERVAL_SECONDS = 0.1
REQUEST_TIMEOUT_SECONDS = 2
KEY_COUNT = 400
CONTENT_SIZES = [0, 100, 100, 5_000, 70_000]
SHORT_RETENTION = timedelta(seconds=3)
# This is longer than a run, so that only a wrong clock ends it.
LONG_RETENTION = timedelta(hours=12)
# The next lock of a version with SHORT_RETENTION follows up to this many puts later, and so races its expiry.
MAX_PENDING_COUNT = 12
# These are the modes of retention, and the status of a legal hold.
PROTECTIONS = ["COMPLIANCE", "GOVERNANCE", "ON"]


class StoredVersion(NamedTuple):
    key: str
    version_id: str
    sha256: str

    def format_arguments(self) -> dict[str, str]:
        return {"Bucket": BUCKET, "Key": self.key, "VersionId": self.version_id}


def create_retention(mode: str, duration: timedelta) -> dict[str, Any]:
    return {"Mode": mode, "RetainUntilDate": datetime.now(UTC) + duration}


def is_protected(content: Content, protection: str) -> bool:
    """Return whether content has protection, which for a retention includes that its date has not passed."""
    end_dates = [datetime.fromisoformat(value) for value in content.lock if value[0].isdigit()]
    return protection in content.lock and (protection == "ON" or any(date > datetime.now(UTC) for date in end_dates))


class LockWorkload:
    """Creates BUCKET. Each call of send_request uses the other gateway."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.generator = cluster, random.Random(f"{seed} locks")
        credentials = cluster.create_access_key("locks")
        self.clients = [
            create_client(Endpoint(f"http://{node.address}", *credentials), 1, REQUEST_TIMEOUT_SECONDS)
            for node in cluster.gateways
        ]
        # The acknowledged protection of each version, as one of PROTECTIONS.
        self.protections: dict[StoredVersion, str] = {}
        self.pending: list[StoredVersion] = []
        self.counts: Counter[str] = Counter()
        self.clients[0].create_bucket(Bucket=BUCKET, ObjectLockEnabledForBucket=True)
        rule = {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 1}}
        configuration = {"ObjectLockEnabled": "Enabled", "Rule": rule}
        self.clients[0].put_object_lock_configuration(Bucket=BUCKET, ObjectLockConfiguration=configuration)
        add_rule = ["bucket", "lifecycle", "add", BUCKET, "--all-keys", "--yes"]
        cluster.run_command(*add_rule, "expire", "--expire-noncurrent-after=1s")
        cluster.run_command(*add_rule, "convert", "--min-size=64KiB", "--transition-noncurrent-after=2s")

    def send_request(self) -> None:
        self.clients.reverse()
        actions = [self.put_locked_version, self.put_expiring_version, *[self.try_removal] * bool(self.protections)]
        with contextlib.suppress(BotoCoreError, ClientError):
            self.generator.choice(actions)(self.clients[0])

    def put_version(self, client: Any, **lock_arguments: Any) -> StoredVersion:
        key = f"record-{self.generator.randrange(KEY_COUNT)}"
        body = self.generator.randbytes(self.generator.choice(CONTENT_SIZES))
        response = client.put_object(Bucket=BUCKET, Key=key, Body=body, **lock_arguments)
        return StoredVersion(key, response["VersionId"], hashlib.sha256(body).hexdigest())

    def put_retained_version(self, client: Any, mode: str, duration: timedelta, **arguments: str) -> StoredVersion:
        end_date = datetime.now(UTC) + duration
        return self.put_version(client, ObjectLockMode=mode, ObjectLockRetainUntilDate=end_date, **arguments)

    def put_locked_version(self, client: Any) -> None:
        protection = self.generator.choice(PROTECTIONS)
        if protection == "ON":
            version = self.put_retained_version(client, "GOVERNANCE", SHORT_RETENTION, ObjectLockLegalHoldStatus="ON")
        elif protection == "COMPLIANCE" and self.generator.random() < 0.5:
            version = self.put_version(client)
        else:
            version = self.put_retained_version(client, protection, LONG_RETENTION)
        self.protections[version] = protection

    def put_expiring_version(self, client: Any) -> None:
        """Put a noncurrent version that soon expires, and try to protect an earlier one."""
        self.pending.append(self.put_retained_version(client, "COMPLIANCE", SHORT_RETENTION))
        client.delete_object(Bucket=BUCKET, Key=self.pending[-1].key)
        if len(self.pending) < MAX_PENDING_COUNT:
            return
        version = self.pending.pop(self.generator.randrange(len(self.pending)))
        try:
            if (protection := self.generator.choice(["ON", "COMPLIANCE"])) == "ON":
                client.put_object_legal_hold(**version.format_arguments(), LegalHold={"Status": "ON"})
            else:
                retention = create_retention(protection, LONG_RETENTION)
                client.put_object_retention(**version.format_arguments(), Retention=retention)
        except ClientError as error:
            self.counts["late locks after the expiry"] += error.response["ResponseMetadata"]["HTTPStatusCode"] == 404
            return
        self.counts["late locks before the expiry"] += 1
        self.protections[version] = protection

    def try_removal(self, client: Any) -> None:
        """Delete a protected version or shorten its retention, with the bypass unless that would suffice."""
        version, protection = self.generator.choice(list(self.protections.items()))
        arguments = version.format_arguments() | {"BypassGovernanceRetention": protection != "GOVERNANCE"}
        try:
            if protection == "ON" or self.generator.random() < 0.7:
                client.delete_object(**arguments)
            else:
                client.put_object_retention(**arguments, Retention=create_retention(protection, SHORT_RETENTION))
        except ClientError as error:
            self.counts["refused removals"] += error.response["Error"]["Code"] == "AccessDenied"
        else:
            self.cluster.record_check(False, f"a request has removed or weakened {version}, which has {protection}")

    def check_versions(self, snapshot: Snapshot) -> None:
        """Check that snapshot has each protected version, with its content and its lock."""
        contents = {(name.key, name.version_id): content for name, content in snapshot.items() if name.bucket == BUCKET}
        expected = {version: (version.sha256, True) for version in self.protections}
        actual = {
            version: (content.sha256, is_protected(content, protection))
            for version, protection in self.protections.items()
            if (content := contents.get(version[:2]))
        }
        check_equality(self.cluster, "locked versions", expected, actual)

    def check_races(self) -> None:
        names = ["refused removals", "late locks before the expiry", "late locks after the expiry"]
        self.cluster.record_counts("requests for locks", self.counts, names)
