"""The phases of the promise check."""

import argparse
import functools
import json
import re
import signal
import subprocess
import time
from pathlib import Path

from machines.nodes import wait_until

from . import conversions, locks, probes, restore
from .background import BackgroundTask
from .cell import CELL_SIZES
from .cluster import Cluster
from .faults import FAULT_KINDS
from .moves import SlotMover
from .nodes import Process
from .notifications import Webhook
from .objects import Endpoint, Snapshot, check_equality, get_client, list_dates, read_snapshot, select_current_objects
from .periods import FaultPeriod
from .record import RECOVERY_TIMEOUT_SECONDS
from .step_faults import StepFaults
from .steps import StepWatcher
from .upgrade import upgrade_cluster

DESTINATION_MANIFEST = Path("data/destination/cluster.json")
WORKLOAD_FLAGS = "-workers=9 -feature-workers=9 -conversion-workers=3 -large-write-interval=60s".split()
WORKLOAD_FLAGS += ["-max-outage=30s", "-moves-slots"]
MOVE_INTERVAL_SECONDS = 1


def start_cluster(cluster: Cluster) -> Endpoint:
    cluster.cells[0].start_nodes()
    cluster.start_gateways()
    return Endpoint(f"http://{cluster.gateways[0].address}", *cluster.create_access_key("checker"))


def start_workload(cluster: Cluster, options: argparse.Namespace) -> tuple[subprocess.Popen[bytes], dict[str, str]]:
    """Start historycheck, and return it with the prefixes of its 3 buckets, of which the last 2 have a feed."""
    gateway_urls = ",".join(f"http://{node.address}" for node in cluster.gateways)
    command = [options.historycheck, f"-coordinator-addresses={cluster.cells[0].coordinator_addresses}"]
    command += [f"-seed={options.seed}", f"-think-time={options.think_milliseconds}ms"]
    command += ["-secret-file=config/cluster.secret", f"-gateways={gateway_urls}", "-output=history.jsonl.gz"]
    command += [f"-duration={options.seconds + 3600}s", *WORKLOAD_FLAGS]
    log_file = Path("historycheck.log")
    with open(log_file, "w") as log:
        workload = subprocess.Popen(command, stdout=log, stderr=log)

    def list_buckets() -> dict[str, str]:
        return dict(re.findall(r"workload started in bucket (\S+) under (\S+)\n", log_file.read_text()))

    wait_until(lambda: len(list_buckets()) == 3, "historycheck has created 3 buckets")
    return workload, list_buckets()


def start_mirrors(cluster: Cluster, buckets: list[str]) -> tuple[Process, Endpoint]:
    """Start a second cluster, which has no faults, and a mirror of each of buckets into it."""
    arguments = ["dev", f"--dir={DESTINATION_MANIFEST.parent}", "--coordinators=1", "--volumes=3"]
    destination = Process(cluster.directory, "destination", cluster.binary, arguments)
    destination.command_prefix = ["env", "--unset=ZALSTORE_CLUSTER", "ZALSTORE_DELETION_GRACE=5s"]
    destination.start_process()
    wait_until(DESTINATION_MANIFEST.exists, "the destination cluster is ready")
    settings = json.loads(DESTINATION_MANIFEST.read_text())["s3"]
    endpoint = Endpoint(settings["endpoints"][0], settings["access_key_id"], settings["secret_access_key"])
    for index, bucket in enumerate(buckets):
        get_client(endpoint).create_bucket(Bucket=bucket)
        arguments = ["mirror", bucket, bucket, f"--to-cluster={DESTINATION_MANIFEST}"]
        arguments.append(f"--state-file=data/{index}.mirror")
        cluster.mirrors.append(Process(cluster.directory, f"mirror-{index}", cluster.binary, arguments))
        cluster.mirrors[-1].start_process()
    return destination, endpoint


def run_periods(mover: SlotMover, watcher: StepWatcher, options: argparse.Namespace, deadline: float) -> None:
    """Add the cells and move slots during options.periods periods of faults, of which the last ends at deadline."""
    cluster, step_faults = mover.cluster, StepFaults(watcher, mover.command)
    moves = BackgroundTask(cluster, mover.take_step, MOVE_INTERVAL_SECONDS)
    for index in range(options.periods):
        period, now = FaultPeriod(cluster, options.seed, index), time.monotonic()
        end_time = now + (deadline - now) / (options.periods - index)
        period.inject_faults(lambda: time.monotonic() > end_time, functools.partial(step_faults.poll_steps, period))
        if index == options.periods - 1:
            moves.is_stopping.set()
        wait_until(mover.has_added_cells.is_set, "the cells have been added", RECOVERY_TIMEOUT_SECONDS)
        period.repair_disks()
    moves.stop_task()


def check_mirrors(cluster: Cluster, destination: Endpoint, buckets: list[str], source_snapshot: Snapshot) -> None:
    for mirror in cluster.mirrors:
        cluster.record_check(mirror.is_running(), f"{mirror.name} still runs")
        mirror.stop_process(signal.SIGTERM)
        result = cluster.try_command(*mirror.arguments, "--once")
        cluster.record_check(result.returncode == 0, f"{mirror.name} catches up")
    copies = select_current_objects(read_snapshot(destination, buckets), buckets)
    check_equality(cluster, "mirrored objects", select_current_objects(source_snapshot, buckets), copies)


def run_scenario(cluster: Cluster, options: argparse.Namespace) -> None:
    source = start_cluster(cluster)
    first_objects, first_dates = restore.create_buckets(source), list_dates(source, restore.BUCKETS)
    workload, prefixes = start_workload(cluster, options)
    deadline, mirrored_buckets = time.monotonic() + options.seconds, list(prefixes)[1:]
    destination_process, destination = start_mirrors(cluster, mirrored_buckets)
    probe_workload = probes.ProbeWorkload(cluster, source)
    try:
        time.sleep(options.seconds / 60)
        upgrade_cluster(cluster, options.binary, options.seed)
        # The destination keeps its cluster version. No mirror can start until it has written its manifest again.
        destination_process.binary = options.binary
        destination_process.restart_process()
        wait_until(DESTINATION_MANIFEST.exists, "the destination cluster is ready")
        conversions.add_workload_rules(cluster, prefixes)
        conversions.put_s3_rules(source, restore.BUCKETS)
        webhook = Webhook(cluster, source, mirrored_buckets + restore.BUCKETS)
        lock_workload = locks.LockWorkload(cluster, options.seed)
        lock_requests = BackgroundTask(cluster, lock_workload.send_request, locks.REQUEST_INTERVAL_SECONDS)
        for _ in CELL_SIZES[1:]:
            cluster.start_cell()
        mover, watcher = SlotMover(cluster, options.seed), StepWatcher(cluster)
        back_up_next_cell = conversions.create_backup_action(cluster, watcher)
        # The backups outlast the workload, whose end state has no former replicas.
        backups = BackgroundTask(cluster, back_up_next_cell, conversions.BACKUP_INTERVAL_SECONDS)
        run_periods(mover, watcher, options, deadline)
        lock_requests.stop_task()
    finally:
        probe_workload.stop_tasks()
        workload.send_signal(signal.SIGINT)
        cluster.record_check(workload.wait(4 * RECOVERY_TIMEOUT_SECONDS) == 0, "historycheck; see historycheck.log")
    backups.stop_task()
    watcher.stop_tasks()
    cluster.record_counts("faults", cluster.fault_counts, FAULT_KINDS)
    probe_workload.check_outages()
    probe_workload.check_versions()
    watcher.check_races()
    lock_workload.check_races()
    mover.check_moves()
    webhook.check_workload_events({bucket: prefixes[bucket] for bucket in mirrored_buckets})
    cluster.record_check(cluster.try_command("fsck", "--deep").returncode == 0, "deep fsck of all cells")

    conversions.wait_until_converted(source, restore.BUCKETS)
    snapshot = read_snapshot(source, [*prefixes, *restore.BUCKETS, locks.BUCKET, probes.BUCKET])
    lock_workload.check_versions(snapshot)
    check_mirrors(cluster, destination, mirrored_buckets, snapshot)
    kept_objects = select_current_objects(snapshot, restore.BUCKETS)
    check_equality(cluster, "objects from before the upgrade", first_objects, kept_objects)
    check_equality(cluster, "their version IDs and dates", first_dates, list_dates(source, restore.BUCKETS))
    restore.check_restore(mover, webhook, cluster.cells[options.seed % len(cluster.cells)], source, snapshot)
    names = [node.name for node in cluster.list_nodes() if not node.is_running()]
    cluster.record_check(not names, f"nodes that have exited after the last fault: {names}")


def check_logs(cluster: Cluster) -> None:
    pattern = re.compile(rb"^(panic|fatal error): |panic serving|stripe is inconsistent", re.MULTILINE)
    names = [path.name for path in cluster.directory.glob("*.log") if pattern.search(path.read_bytes())]
    cluster.record_check(not names, f"logs with a panic or an inconsistent stripe: {names}")
