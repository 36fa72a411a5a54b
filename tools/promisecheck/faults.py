"""The faults of processes, networks, disks and clocks, which may overlap."""

import itertools
import random
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TypeVar

from machines import disk_faults
from machines.random_faults import CLOCK_OFFSETS_SECONDS, MAX_GATEWAY_OFFSET_SECONDS, MAX_OUTAGE_SECONDS

from .cluster import Cluster
from .nodes import Node, Process, apply_firewall_rules

PARTITION_SECONDS = (6, 12)
MAX_MONOTONIC_STEP_SECONDS = 40 * 86_400
# A run fails unless it has injected each of these.
FAULT_KINDS = ["SIGKILL", "SIGSTOP", "partition", "power-loss", "wrong-clock", "damaged-disk", "old-disk", "empty-disk"]

# Each stage of a fault yields the seconds until its next stage.
Stages = Iterator[float]
Target = TypeVar("Target", bound=Process)


@dataclass
class Fault:
    """A fault in progress. No other fault stops or starts its processes."""

    processes: Sequence[Process]
    stages: Stages
    due_time: float = 0


def run_concurrently(action: Callable[[Target], None], nodes: list[Target]) -> Stages:
    """Call action for each of nodes, without delaying the stages of other faults."""
    with ThreadPoolExecutor(len(nodes)) as threads:
        futures = [threads.submit(action, node) for node in nodes]
        while not all(future.done() for future in futures):
            yield 0
    for future in futures:
        future.result()


def restore_power(node: Node) -> None:
    node.stop_process()
    node.remount_disk()
    node.start_process()


def copy_or_revert_disk(node: Node) -> None:
    """Restart node on its old copy, or create that copy if it has none."""
    node.stop_process()
    if node.old_copy.exists():
        disk_faults.replace_directory(node.old_copy, node.data_directory)
        disk_faults.delete_directory(node.old_copy)
    else:
        disk_faults.replace_directory(node.data_directory, node.old_copy)
    node.start_process()


class Injector:
    """Begins faults and undoes them. The methods that return a bool do nothing if their targets have a fault."""

    def __init__(self, cluster: Cluster, generator: random.Random) -> None:
        self.cluster, self.generator = cluster, generator
        self.faults: list[Fault] = []
        self.partition_numbers = itertools.count()
        self.partition_count = 0

    def is_available(self, process: Process) -> bool:
        return not any(process in fault.processes for fault in self.faults)

    def begin_fault(self, processes: Sequence[Process], stages: Stages) -> bool:
        if not all(map(self.is_available, processes)):
            return False
        self.faults.append(Fault(processes, stages))
        self.advance_fault(self.faults[-1])
        return True

    def advance_fault(self, fault: Fault) -> None:
        if (delay := next(fault.stages, None)) is None:
            self.faults.remove(fault)
        else:
            fault.due_time = time.monotonic() + delay

    def advance_due_faults(self) -> None:
        for fault in [fault for fault in self.faults if fault.due_time <= time.monotonic()]:
            self.advance_fault(fault)

    def interrupt_process(self, process: Process, restarts_process: bool = True) -> bool:
        def run_stages() -> Stages:
            number = self.generator.choice([signal.SIGKILL, signal.SIGSTOP])
            process.send_signal(number)
            self.cluster.record_fault(number.name, process.name)
            yield self.generator.uniform(0, MAX_OUTAGE_SECONDS)
            if number == signal.SIGSTOP:
                process.send_signal(signal.SIGCONT)
            elif restarts_process:
                process.restart_process()
            self.cluster.record_event(f"resumed {process.name}")

        return process.is_running() and self.begin_fault([process], run_stages())

    def partition_network(self, inner_hosts: set[str], outer_hosts: set[str], paused_node: Node | None = None) -> bool:
        """Drop packets between the two sets in one or both directions. paused_node waits until that is in effect."""
        nodes, table = self.cluster.list_nodes(), f"partition{next(self.partition_numbers)}"
        direction = self.generator.choice(["both", "both", "inbound", "outbound"])
        # The receiver drops the packets, because a sender's kernel would report a local drop to TCP.
        rules = f"add table ip {table}\nadd chain ip {table} input {{ type filter hook input priority 0; }}\n"
        receivers: set[str] = set()
        for name, sources, targets in [("inbound", outer_hosts, inner_hosts), ("outbound", inner_hosts, outer_hosts)]:
            if direction in (name, "both"):
                condition = f"ip saddr {{ {', '.join(sources)} }} ip daddr {{ {', '.join(targets)} }}"
                rules += f"add rule ip {table} input {condition} drop\n"
                receivers |= targets

        def run_stages() -> Stages:
            if paused_node:
                paused_node.send_signal(signal.SIGSTOP)
            self.cluster.record_fault("partition", f"{table} {direction} {sorted(inner_hosts)} {sorted(outer_hosts)}")
            apply_firewall_rules(nodes, receivers, rules)
            if paused_node:
                paused_node.send_signal(signal.SIGCONT)
            self.partition_count += 1
            yield self.generator.uniform(*PARTITION_SECONDS)
            apply_firewall_rules(nodes, receivers, f"delete table ip {table}\n")
            self.partition_count -= 1
            self.cluster.record_event(f"partition-end {table}")

        return (not paused_node or self.is_available(paused_node)) and self.begin_fault([], run_stages())

    def cut_power(self, candidates: list[Node]) -> bool:
        nodes = [node for node in candidates if self.is_available(node)]
        names = " ".join(node.name for node in nodes)

        def run_stages() -> Stages:
            for node in nodes:
                node.send_signal(signal.SIGKILL)
            self.cluster.record_fault("power-loss", names)
            for node in nodes:
                node.shut_down_disk()
            yield self.generator.uniform(0, MAX_OUTAGE_SECONDS)
            yield from run_concurrently(restore_power, self.generator.sample(nodes, len(nodes)))
            self.cluster.record_event(f"resumed {names}")

        return bool(nodes) and self.begin_fault(nodes, run_stages())

    def inject_disk_fault(self, node: Node, may_revert: bool) -> bool:
        if not self.is_available(node):
            return False
        kind = self.generator.choices(["damaged-disk", "empty-disk", "old-disk"], [6, 1, 6 * may_revert])[0]
        if kind == "old-disk":
            self.cluster.record_fault(kind if node.old_copy.exists() else "copied-disk", node.name)
            return self.begin_fault([node], run_concurrently(copy_or_revert_disk, [node]))
        stops_node = self.generator.random() < 0.5
        if stops_node:
            node.stop_process()
        details = ["stopped" if stops_node else "running"]
        if kind == "damaged-disk":
            details += disk_faults.damage_files(node.data_directory, self.generator)
        else:
            disk_faults.delete_directory(node.data_directory)
        self.cluster.record_fault(kind, f"{node.name} {', '.join(details)}")
        if stops_node:
            node.start_process()
        return True

    def step_clock(self, node: Node) -> None:
        offset = self.generator.choice(CLOCK_OFFSETS_SECONDS)
        if node.role == "gateway":
            offset = min(offset, MAX_GATEWAY_OFFSET_SECONDS)
        monotonic_step = min(offset, MAX_MONOTONIC_STEP_SECONDS)
        offset, monotonic_step = self.generator.choice([(-offset, 0), (offset, 0), (offset, monotonic_step)])
        kind = "wrong-clock" if offset else "right-clock"
        self.cluster.record_fault(kind, f"{node.name} wall={offset:+} monotonic_step={monotonic_step}")
        node.set_clock_offset(offset, monotonic_step)
