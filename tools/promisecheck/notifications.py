"""A webhook, and the comparison of its events with the feeds that historycheck has verified."""

import contextlib
import gzip
import json
import random
import re
import threading
import time
from collections import defaultdict
from datetime import datetime
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, NamedTuple

from machines.layout import MeasurementError
from machines.nodes import wait_until

from .cluster import Cluster
from .nodes import DRIVER_HOST
from .objects import Endpoint, check_equality, get_client

WEBHOOK_PORT = 8080
FAILURE_PROBABILITY = 0.02
DELIVERY_TIMEOUT_SECONDS = 60
EVENT_GROUPS = {
    "ObjectCreated": "put",
    "ObjectRemoved": "delete",
    "LifecycleExpiration": "delete",
    "ObjectTagging": "tag",
}

# A bucket and a key.
Name = tuple[str, str]


class Change(NamedTuple):
    """What an event of a feed and its notification have in common."""

    sequence: int
    kind: str
    etag: str


def read_feeds(prefixes: dict[str, str], start_time: float) -> dict[Name, list[tuple[Change, bool]]]:
    """Return each key's changes from the history, and for each whether it must have a notification.

    It need not if it may precede start_time, or may only describe the key after the removal of a version.
    """
    origin = re.findall(r"times count from (\S+)", Path("historycheck.log").read_text())[0]
    start_nanoseconds = (start_time - datetime.fromisoformat(origin).timestamp()) * 1e9
    buckets = {prefix: bucket for bucket, prefix in prefixes.items()}
    started_buckets: set[str] = set()
    changes: dict[Name, list[tuple[Change, bool]]] = defaultdict(list)
    removals: set[tuple[Name, int]] = set()
    with gzip.open("history.jsonl.gz", "rt") as history:
        reads = [json.loads(line) for line in history if line.startswith('{"kind":"watch"')]
    for read in reads:
        bucket = buckets[read["key"]]
        for event in read.get("events", []):
            name, sequence, kind = (bucket, event["key"]), event["sequence"], event["kind"]
            if kind == "delete-version":
                removals.add((name, sequence))
            may_be_consequence = kind in ("put", "delete") and (name, sequence - 1) in removals
            change = Change(sequence, kind.partition("-")[0], event.get("etag", "") if kind in ("put", "tag") else "")
            changes[name].append((change, bucket in started_buckets and not may_be_consequence))
        if read.get("reaches_feed_end") and read["call_ns"] > start_nanoseconds:
            started_buckets.add(bucket)
    return changes


def select_expected_changes(changes: list[tuple[Change, bool]], received: tuple[Change, ...]) -> tuple[Change, ...]:
    """Return the required changes, and the others that have their position in received, counted from its end.

    The position matters, because two cells can give equal changes of one key the same sequence number.
    """
    selected: list[Change] = []
    for change, is_required in reversed(changes):
        if is_required or len(selected) < len(received) and received[-1 - len(selected)] == change:
            selected.append(change)
    return tuple(reversed(selected))


class Webhook:
    """Receives all events of buckets, and fails some deliveries."""

    def __init__(self, cluster: Cluster, endpoint: Endpoint, buckets: list[str]) -> None:
        self.cluster, self.buckets = cluster, buckets
        # The distinct sequencers and changes, in the order of their first arrival.
        self.events: dict[tuple[Name, str, Change], None] = {}
        self.losses: list[tuple[str, str]] = []
        self.start_server()
        flags = [f"--url=http://{DRIVER_HOST}:{WEBHOOK_PORT}/", f"--allow-network={DRIVER_HOST}/32"]
        output = cluster.run_command("target", "add", "checker", *flags, *(f"--bucket={name}" for name in buckets))
        rule = {"QueueArn": re.findall(r"arn:\S+", output)[0], "Events": [f"s3:{name}:*" for name in EVENT_GROUPS]}
        for bucket in buckets:
            get_client(endpoint).put_bucket_notification_configuration(
                Bucket=bucket, NotificationConfiguration={"QueueConfigurations": [rule]}
            )
        self.start_time = time.time()

    def start_server(self) -> None:
        add_record = self.add_record

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle(self) -> None:
                with contextlib.suppress(OSError, json.JSONDecodeError):  # A fault has interrupted the request.
                    super().handle()

            def do_POST(self) -> None:
                records = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["Records"]
                has_failed = random.random() < FAILURE_PROBABILITY
                for record in [] if has_failed else records:
                    add_record(record)
                self.send_response_only(HTTPStatus.SERVICE_UNAVAILABLE if has_failed else HTTPStatus.OK)
                self.send_header("Content-Length", "0")
                self.end_headers()

        server = ThreadingHTTPServer((DRIVER_HOST, WEBHOOK_PORT), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def add_record(self, record: Any) -> None:
        bucket = record["s3"]["bucket"]["name"]
        if "eventsLost" in record:
            self.losses.append((bucket, record["eventsLost"]["reason"]))
            return
        entity, kind = record["s3"]["object"], EVENT_GROUPS[record["eventName"].partition(":")[0]]
        # A sequencer ends with the sequence number in the feed.
        change = Change(int(entity["sequencer"][-16:], 16), kind, entity.get("eTag", ""))
        self.events[(bucket, entity["key"]), entity["sequencer"], change] = None

    def check_workload_events(self, prefixes: dict[str, str]) -> None:
        """Check that each key's notifications, sorted by sequencer, are the changes of its feed in their order."""
        feeds = read_feeds(prefixes, self.start_time)
        expected: dict[Name, tuple[Change, ...]] = {}
        actual: dict[Name, tuple[Change, ...]] = {}

        def compare_events() -> bool:
            actual.clear()
            for name, _, change in sorted(self.events.copy()):
                if name[0] in prefixes:
                    actual[name] = (*actual.get(name, ()), change)
            for name, changes in feeds.items():
                expected[name] = select_expected_changes(changes, actual.setdefault(name, ()))
            return expected == actual

        with contextlib.suppress(MeasurementError):
            wait_until(compare_events, "all events have arrived", DELIVERY_TIMEOUT_SECONDS)
        check_equality(self.cluster, f"keys with {sum(map(len, actual.values()))} notifications", expected, actual)
        self.cluster.record_check(not self.losses, f"losses of events without a restore: {self.losses}")

    def check_restore_events(self, earlier_count: int) -> None:
        """Check the events that follow the first earlier_count, between which a cell was restored."""
        expected_losses = {(bucket, "Restore") for bucket in self.buckets}
        self.cluster.record_check(set(self.losses) == expected_losses, "each bucket has reported the restore")
        events = list(self.events)
        highest_sequencers = {name: sequencer for name, sequencer, _ in sorted(events[:earlier_count])}
        are_higher = [sequencer > highest_sequencers.get(name, "") for name, sequencer, _ in events[earlier_count:]]
        description = f"{sum(are_higher)} of {len(are_higher)} events after the restore have a higher sequencer"
        self.cluster.record_check(bool(are_higher) and all(are_higher), description)
