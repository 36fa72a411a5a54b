"""The phases of the promise check."""

import argparse
import json
import re
import signal
import subprocess
import time
from pathlib import Path

from machines.nodes import wait_until

from . import restore
from .cluster import RECOVERY_TIMEOUT_SECONDS, Cluster
from .faults import FaultPeriod
from .nodes import Process
from .objects import Endpoint, check_equality, get_client, read_snapshot, select_current_objects

DESTINATION_MANIFEST = Path("data/destination/cluster.json")
# These rates keep a run of 30 minutes below 10 GB.
WORKLOAD_FLAGS = "-workers=9 -feature-workers=9 -think-time=120ms -large-write-interval=60s -max-outage=30s".split()


def start_cluster(cluster: Cluster) -> Endpoint:
    for node in cluster.coordinators + cluster.volumes:
        node.start_process()
    cluster.wait_until_volumes_are_writable()
    cluster.wait_until_healthy()
    key = json.loads(cluster.run_command("key", "create", "checker", "--allow=*=all", "--json"))
    cluster.start_gateways()
    return Endpoint(f"http://{cluster.gateways[0].address}", key["access_key_id"], key["secret_access_key"])


def start_workload(cluster: Cluster, options: argparse.Namespace) -> tuple[subprocess.Popen[bytes], list[str]]:
    """Start historycheck, and return it with its 3 buckets, of which the last 2 have a feed."""
    gateway_urls = ",".join(f"http://{node.address}" for node in cluster.gateways)
    command = [options.historycheck, f"-coordinator-addresses={cluster.coordinator_addresses}", f"-seed={options.seed}"]
    command += ["-secret-file=config/cluster.secret", f"-gateways={gateway_urls}", "-output=history.jsonl.gz"]
    command += [f"-duration={options.seconds + 3600}s", *WORKLOAD_FLAGS]
    log_file = Path("historycheck.log")
    with open(log_file, "w") as log:
        workload = subprocess.Popen(command, stdout=log, stderr=log)

    def list_buckets() -> list[str]:
        return re.findall(r"workload started in bucket (\S+) ", log_file.read_text())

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


def run_scenario(cluster: Cluster, options: argparse.Namespace) -> None:
    source = start_cluster(cluster)
    first_objects = restore.create_buckets(source)
    workload, history_buckets = start_workload(cluster, options)
    deadline, mirrored_buckets = time.monotonic() + options.seconds, history_buckets[1:]
    destination_process, destination = start_mirrors(cluster, mirrored_buckets)
    try:
        time.sleep(options.seconds / 60)
        cluster.upgrade_nodes(options.binary, destination_process)
        for index in range(options.periods):
            now = time.monotonic()
            FaultPeriod(cluster, options.seed, index).inject_faults(now + (deadline - now) / (options.periods - index))
    finally:
        workload.send_signal(signal.SIGINT)
        cluster.record_check(workload.wait(4 * RECOVERY_TIMEOUT_SECONDS) == 0, "historycheck; see historycheck.log")

    for mirror in cluster.mirrors:
        cluster.record_check(mirror.is_running(), f"{mirror.name} still runs")
        mirror.stop_process(signal.SIGTERM)
        cluster.record_check(cluster.try_command(*mirror.arguments, "--once").returncode == 0, f"{mirror.name} catches up")
    buckets = history_buckets + restore.BUCKETS
    snapshot = read_snapshot(source, buckets)
    copies = select_current_objects(read_snapshot(destination, mirrored_buckets), mirrored_buckets)
    check_equality(cluster, "mirrored objects", select_current_objects(snapshot, mirrored_buckets), copies)
    kept_objects = select_current_objects(snapshot, restore.BUCKETS)
    check_equality(cluster, "objects from before the upgrade", first_objects, kept_objects)
    restore.check_restore(cluster, source, buckets, snapshot)


def check_logs(cluster: Cluster) -> None:
    pattern = re.compile(rb"^(panic|fatal error): |panic serving", re.MULTILINE)
    names = [path.name for path in cluster.directory.glob("*.log") if pattern.search(path.read_bytes())]
    cluster.record_check(not names, f"logs with a panic: {names}")
