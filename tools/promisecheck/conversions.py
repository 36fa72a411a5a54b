"""Transition rules, and the backups after which former replicas are freed."""

import itertools
import time
from collections.abc import Callable

from machines.nodes import wait_until

from .cluster import BACKUP_DIRECTORY, Cluster
from .objects import Endpoint, get_client, list_versions
from .record import RECOVERY_TIMEOUT_SECONDS
from .steps import StepWatcher

BACKUP_INTERVAL_SECONDS = 8
MIN_CONVERTED_BYTES = 128 << 10
# By directory of the workload. The short ages race overwrites, deletes and expiry.
TRANSITION_AGES = {"convertible": "1s", "expiring": "1s", "hot": "1s", "cold": "10s"}


def add_workload_rules(cluster: Cluster, prefixes: dict[str, str]) -> None:
    """Convert the objects of each bucket in prefixes."""
    for bucket, prefix in prefixes.items():
        for name, age in TRANSITION_AGES.items():
            flags = [f"--prefix={prefix}{name}/", "--min-size=64KiB", "--yes"]
            flags += [f"--transition-after={age}", f"--transition-noncurrent-after={age}"]
            cluster.run_command("bucket", "lifecycle", "add", bucket, f"convert-{name}", *flags)


def put_s3_rules(endpoint: Endpoint, buckets: list[str]) -> None:
    """Convert all current objects of buckets at once, by a rule of the S3 API."""
    # Another ID starts a scan.
    rule = {"ID": f"convert-{time.time()}", "Status": "Enabled", "Filter": {"Prefix": ""}}
    transitions = {"Transitions": [{"Days": 0, "StorageClass": "STANDARD_IA"}]}
    for bucket in buckets:
        configuration = {"Rules": [rule | transitions]}
        get_client(endpoint).put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration=configuration)


def wait_until_converted(endpoint: Endpoint, buckets: list[str]) -> None:
    def are_converted() -> bool:
        rows = [row for _, row in list_versions(endpoint, buckets) if row["IsLatest"]]
        return all(row["StorageClass"] == "STANDARD_IA" for row in rows if row.get("Size", 0) >= MIN_CONVERTED_BYTES)

    wait_until(are_converted, f"the objects of {buckets} are converted", RECOVERY_TIMEOUT_SECONDS)


def create_backup_action(cluster: Cluster, watcher: StepWatcher) -> Callable[[], None]:
    """Return a function that backs up the next cell at each call. A backup may fail during a fault."""
    cells = itertools.cycle(cluster.cells)

    def back_up_next_cell() -> None:
        cell = next(cells)
        result = cluster.try_command("backup", f"--dir={BACKUP_DIRECTORY}", "--keep=2", f"--cell={cell.number}")
        if result.returncode == 0:
            watcher.report_backup(cell)

    return back_up_next_cell
