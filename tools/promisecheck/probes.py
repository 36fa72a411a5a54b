"""Periodic puts of fixed keys, which bound the outage of each cell and the error of dates.

The outages that historycheck measures end with any acknowledged put, so they omit that of a single cell.
"""

import contextlib
import functools
import itertools
import time
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

from botocore.exceptions import BotoCoreError, ClientError

from .background import BackgroundTask
from .cluster import Cluster
from .objects import Endpoint, check_equality, create_client, get_client, list_versions

BUCKET = "probes"
KEY_COUNT = 12
PUT_INTERVAL_SECONDS = 1
REQUEST_TIMEOUT_SECONDS = 2
# Overlapping faults of up to 12 s each can stop one cell for longer than they stop all.
MAX_OUTAGE_SECONDS = 60
# This is the bound of docs/guarantees.md. A listing also truncates each date to a second.
MAX_DATE_ERROR_SECONDS = 2


class AcknowledgedPut(NamedTuple):
    version_id: str
    call_time: float
    return_time: float

    def get_date_error(self, date: float) -> float:
        """Return the distance in seconds between the request and the second that starts at date."""
        return max(self.call_time - (date + 1), date - self.return_time, 0)


class ProbeWorkload:
    """Creates BUCKET with versioning, and puts each key through alternating gateways until stop_tasks."""

    def __init__(self, cluster: Cluster, endpoint: Endpoint) -> None:
        self.cluster, self.endpoint = cluster, endpoint
        get_client(endpoint).create_bucket(Bucket=BUCKET)
        get_client(endpoint).put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"})
        clients = [
            create_client(endpoint._replace(url=f"http://{node.address}"), 1, REQUEST_TIMEOUT_SECONDS)
            for node in cluster.gateways
        ]
        self.puts: dict[str, list[AcknowledgedPut]] = {f"probe-{index}": [] for index in range(KEY_COUNT)}
        self.start_time = self.end_time = time.time()
        actions = [functools.partial(self.put_key, key, itertools.cycle(clients)) for key in self.puts]
        self.tasks = [BackgroundTask(cluster, action, PUT_INTERVAL_SECONDS) for action in actions]

    def put_key(self, key: str, clients: Iterator[Any]) -> None:
        call_time = time.time()
        with contextlib.suppress(BotoCoreError, ClientError):
            response = next(clients).put_object(Bucket=BUCKET, Key=key, Body=str(call_time).encode())
            self.puts[key].append(AcknowledgedPut(response["VersionId"], call_time, time.time()))

    def stop_tasks(self) -> None:
        self.end_time = time.time()
        for task in self.tasks:
            task.is_stopping.set()
        for task in self.tasks:
            task.stop_task()

    def check_outages(self) -> None:
        outages = []
        for key, puts in self.puts.items():
            times = [self.start_time, *(put.return_time for put in puts), self.end_time]
            outages += [(end - start, key, start) for start, end in itertools.pairwise(times)]
        seconds, key, start_time = max(outages)
        description = f"the longest outage of one key was {seconds:.1f} s ({key}, from {start_time:.1f})"
        self.cluster.record_check(seconds <= MAX_OUTAGE_SECONDS, description)

    def check_versions(self) -> None:
        """Check that the listing has the acknowledged puts in their order, and that their dates are right."""
        dates: dict[str, dict[str, float]] = defaultdict(dict)
        for version, row in reversed(list(list_versions(self.endpoint, [BUCKET]))):
            dates[version.key][version.version_id] = row["LastModified"].timestamp()
        expected, actual, errors = {}, {}, [(0.0, "none")]
        for key, puts in self.puts.items():
            version_ids = dict.fromkeys(put.version_id for put in puts)
            expected |= {(key, index): version_id for index, version_id in enumerate(version_ids)}
            listed_ids = [version_id for version_id in dates[key] if version_id in version_ids]
            actual |= {(key, index): version_id for index, version_id in enumerate(listed_ids)}
            errors += [
                (put.get_date_error(dates[key][put.version_id]), f"{key} at {put.call_time:.1f}")
                for put in puts
                if put.version_id in dates[key]
            ]
        check_equality(self.cluster, "versions of the probes", expected, actual)
        seconds, name = max(errors)
        description = f"the largest error of a date was {seconds:.1f} s ({name})"
        self.cluster.record_check(seconds <= MAX_DATE_ERROR_SECONDS, description)
        keys = [key for key, values in dates.items() if list(values.values()) != sorted(values.values())]
        self.cluster.record_check(not keys, f"keys whose date a write has lowered: {keys}")
