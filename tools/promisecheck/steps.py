"""Observes the steps of moves, drops and conversions, so that faults can begin during them."""

import functools
import queue
import random
import time
from collections import Counter
from typing import BinaryIO, NamedTuple

from .background import BackgroundTask
from .cell import Cell
from .cluster import Cluster
from .nodes import Node

LOG_POLL_SECONDS = 0.002
METRICS_POLL_SECONDS = 0.15
# A step that the metrics show lasts for several samples. Reporting only some of them varies the time of the fault.
SAMPLE_PROBABILITY = 0.4
MAX_STEP_AGE_SECONDS = 0.02
HAND_OVER_STEPS = {
    b'msg="sealed slots"': "seal",
    b'msg="accepted slots"': "accept",
    b'msg="released slots"': "release",
    b'msg="activated slots"': "activate",
}
COUNTED_MESSAGES = {
    b'msg="unsealed slots without a vote"': "interrupted hand-overs",
    b'msg="activated slots"': "finished hand-overs",
    b'msg="dropped a copy"': "finished drops",
}
MOVE_STEP_NAMES = ["copy", *HAND_OVER_STEPS.values(), "drop"]
STEP_NAMES = [*MOVE_STEP_NAMES, "conversion", "former-replica-release"]
TOTAL_NAMES = [*COUNTED_MESSAGES.values(), "converted chunks", "releases of former replicas"]


class Step(NamedTuple):
    name: str
    cell: Cell
    leader: Node
    observation_time: float


class StepWatcher:
    """Follows the logs and metrics of the coordinators until stop_tasks."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.steps: queue.SimpleQueue[Step] = queue.SimpleQueue()
        self.totals: Counter[str] = Counter()
        # The number of faults that have begun at each step.
        self.fault_counts: Counter[str] = Counter()
        self.samples: dict[Cell, dict[str, float]] = {cell: {} for cell in cluster.cells}
        self.dropping_cells: set[Cell] = set()
        self.logs: list[tuple[Cell, Node, BinaryIO]] = [
            (cell, node, open(cluster.directory / f"{node.name}.log", "rb", buffering=0))
            for cell in cluster.cells
            for node in cell.coordinators
        ]
        self.tasks = [BackgroundTask(cluster, self.read_logs, LOG_POLL_SECONDS)]
        for cell in cluster.cells:
            self.tasks.append(BackgroundTask(cluster, functools.partial(self.read_metrics, cell), METRICS_POLL_SECONDS))

    def stop_tasks(self) -> None:
        for task in self.tasks:
            task.stop_task()

    def report_step(self, name: str, cell: Cell, leader: Node) -> None:
        self.steps.put(Step(name, cell, leader, time.monotonic()))

    def wait_for_step(self, timeout_seconds: float) -> Step | None:
        """Return a step that has only just been observed, or None."""
        try:
            step = self.steps.get(timeout=timeout_seconds)
        except queue.Empty:
            return None
        return step if time.monotonic() - step.observation_time < MAX_STEP_AGE_SECONDS else None

    def read_logs(self) -> None:
        for cell, node, log in self.logs:
            if text := log.read(1 << 20):
                for message, name in HAND_OVER_STEPS.items():
                    if message in text:
                        self.report_step(name, cell, node)
                self.totals.update({name: text.count(message) for message, name in COUNTED_MESSAGES.items()})

    def read_metrics(self, cell: Cell) -> None:
        """Compare the metrics of the leader of cell with its previous sample, or select the next coordinator."""
        previous, current = self.samples[cell], cell.leader.fetch_metrics()
        if not current.get("raft_is_leader") or "conversions_total" not in current:
            self.samples[cell] = {}
            cell.leader = cell.coordinators[(cell.coordinators.index(cell.leader) + 1) % len(cell.coordinators)]
            return
        self.samples[cell] = current
        if not previous:
            return
        step_names = []
        if (converted_count := int(current["conversions_total"] - previous["conversions_total"])) > 0:
            self.totals["converted chunks"] += converted_count
            if current["conversion_backlog_bytes"]:
                step_names.append("conversion")
        if current["slots_copied"] == current["slots_released"]:
            self.dropping_cells.discard(cell)
        else:
            if current["slots_released"] < previous["slots_released"]:
                self.dropping_cells.add(cell)
            step_names.append("drop" if cell in self.dropping_cells else "copy")
        # Deletes and drops free former replicas too, but only a part of them.
        if previous["former_replica_bytes"] > 10 * current["former_replica_bytes"] and not previous["slots_copied"]:
            self.totals["releases of former replicas"] += 1
        for name in step_names:
            if random.random() < SAMPLE_PROBABILITY:
                self.report_step(name, cell, cell.leader)

    def report_backup(self, cell: Cell) -> None:
        """Report a backup of cell that has just been recorded, after which its leader frees former replicas."""
        if self.samples[cell].get("former_replica_bytes"):
            self.report_step("former-replica-release", cell, cell.leader)

    def check_races(self) -> None:
        """Fail the run unless each mechanism has finished its work, and each of its steps has met a fault."""
        self.cluster.record_counts("finished work", self.totals, TOTAL_NAMES)
        self.cluster.record_counts("faults during steps", self.fault_counts, STEP_NAMES)
