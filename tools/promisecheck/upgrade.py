"""The rolling upgrade of "Restart or upgrade" in docs/operations.md, with faults but without the waits for health."""

import time
from pathlib import Path

from .cluster import Cluster
from .faults import Stages, run_concurrently
from .nodes import Process
from .periods import FaultPeriod

RESTART_INTERVAL_SECONDS = 2


def upgrade_cluster(cluster: Cluster, binary: Path, seed: int) -> None:
    """Restart the nodes and the mirrors with binary, and raise the cluster version."""
    cluster.run_command("backup", "data/before-upgrade.zbak")
    cluster.binary = binary
    period = FaultPeriod(cluster, seed, -1, has_disk_faults=False)
    remaining = [*cluster.list_nodes(), *cluster.mirrors]
    next_time = time.monotonic()

    def restart_process(process: Process) -> Stages:
        cluster.record_event(f"upgrade {process.name}")
        process.binary = binary
        yield from run_concurrently(Process.restart_process, [process])

    def upgrade_next_process(timeout_seconds: float) -> None:
        nonlocal next_time
        if next_time <= time.monotonic() and period.injector.begin_fault(remaining[:1], restart_process(remaining[0])):
            del remaining[0]
            next_time = time.monotonic() + RESTART_INTERVAL_SECONDS
        time.sleep(timeout_seconds)

    period.inject_faults(lambda: not remaining, upgrade_next_process)
    cluster.wait_until_healthy()
    cluster.raise_version()
