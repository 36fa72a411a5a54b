"""Random, overlapping faults within the fault bounds of docs/guarantees.md."""

import random
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from machines import disk_faults
from machines.random_faults import (
    CLOCK_OFFSETS_SECONDS,
    MAX_FAILED_STARTS,
    MAX_GATEWAY_OFFSET_SECONDS,
    MAX_OUTAGE_SECONDS,
)

from .cluster import Cluster
from .nodes import DRIVER_HOST, Node, Process, apply_firewall_rules

MEAN_GAP_SECONDS = 3
POLL_SECONDS = 0.1
PARTITION_SECONDS = (6, 12)
MAX_MONOTONIC_STEP_SECONDS = 40 * 86_400
FAILED_START_SECONDS = 5
FAULT_WEIGHTS = {"signal": 35, "partition": 12, "power-loss": 10, "disk": 20, "clock": 23}

# Each step of a fault yields the seconds until its next step.
Steps = Iterator[float]


@dataclass
class Fault:
    """A fault in progress. No other fault stops or starts its processes."""

    processes: Sequence[Process]
    steps: Steps
    due_time: float = 0


def run_concurrently(action: Callable[[Node], None], nodes: list[Node]) -> Steps:
    """Call action for each of nodes, without delaying the steps of other faults."""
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


class FaultPeriod:
    """Faults with fixed targets: 2 volumes lose data, 1 coordinator has a wrong clock, and at most 1 loses data.

    An old disk of a witness beside a coordinator that has lost data exceeds the bounds. So periods with an even index
    have the latter, and the others the former.
    """

    def __init__(self, cluster: Cluster, seed: int, index: int) -> None:
        self.cluster, self.generator = cluster, random.Random(f"{seed} {index}")
        self.reverts_volumes = index % 2 == 1
        self.disk_nodes = self.generator.sample(cluster.volumes, 2)
        if not self.reverts_volumes:
            self.disk_nodes.append(self.generator.choice(cluster.coordinators))
        self.clock_coordinator = self.generator.choice(cluster.coordinators)
        self.faults: list[Fault] = []
        self.is_partitioned = False
        self.exit_counts: Counter[Process] = Counter()
        self.restart_times: dict[Process, float] = {}

    def inject_faults(self, deadline: float) -> None:
        """Begin faults until deadline, undo them, and repair the disks."""
        names = " ".join(node.name for node in self.disk_nodes)
        self.cluster.record_event(f"period disks: {names}; clock: {self.clock_coordinator.name}")
        next_time = time.monotonic()
        while time.monotonic() < deadline or self.faults:
            self.restart_exited_processes()
            if next_time <= time.monotonic() < deadline:
                self.begin_fault()
                next_time = time.monotonic() + self.generator.expovariate(1 / MEAN_GAP_SECONDS)
            for fault in [fault for fault in self.faults if fault.due_time <= time.monotonic()]:
                if (delay := next(fault.steps, None)) is None:
                    self.faults.remove(fault)
                else:
                    fault.due_time = time.monotonic() + delay
            time.sleep(POLL_SECONDS)
        self.restart_exited_processes()
        for node in self.cluster.nodes:
            node.set_clock_offset(0)
        self.cluster.record_event("period-end")
        self.cluster.repair_disks(self.disk_nodes)

    def is_available(self, process: Process) -> bool:
        return not any(process in fault.processes for fault in self.faults)

    def restart_exited_processes(self) -> None:
        for process in [*self.cluster.nodes, *self.cluster.mirrors]:
            if process.is_running() or not self.is_available(process):
                continue
            self.cluster.record_event(f"exit {process.describe_exit()}")
            if time.monotonic() - self.restart_times.get(process, 0) > FAILED_START_SECONDS:
                self.exit_counts[process] = 0
            self.exit_counts[process] += 1
            if process not in self.disk_nodes:
                self.cluster.record_check(False, f"{process.describe_exit()} without a disk fault")
            if self.exit_counts[process] > MAX_FAILED_STARTS + 1:
                raise RuntimeError(f"{process.name} does not start")
            keeps_exiting = self.exit_counts[process] > MAX_FAILED_STARTS
            if keeps_exiting and isinstance(process, Node) and process in self.disk_nodes:
                self.cluster.record_check(False, f"{process.name} does not start on damaged files, and is emptied")
                disk_faults.delete_directory(process.data_directory)
            process.start_process()
            self.restart_times[process] = time.monotonic()

    def begin_fault(self) -> None:
        cluster, generator = self.cluster, self.generator
        kind = generator.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))[0]
        if kind == "signal":
            process = generator.choice([*cluster.nodes, *cluster.coordinators, *cluster.mirrors])
            if self.is_available(process):
                self.faults.append(Fault([process], self.interrupt_process(process)))
        elif kind == "partition" and not self.is_partitioned:
            self.faults.append(Fault([], self.partition_network()))
        elif kind == "power-loss":
            nodes = cluster.coordinators + cluster.volumes
            subsets = [generator.sample(nodes, count) for count in (1, 3)]
            nodes = generator.choice([nodes, cluster.coordinators, cluster.volumes, *subsets])
            if nodes := [node for node in nodes if self.is_available(node)]:
                self.faults.append(Fault(nodes, self.cut_power(nodes)))
        elif kind == "disk" and self.is_available(node := generator.choice(self.disk_nodes)):
            self.inject_disk_fault(node)
        elif kind == "clock":
            other_node = generator.choice(cluster.volumes + cluster.gateways)
            self.step_clock(generator.choice([self.clock_coordinator, other_node]))

    def interrupt_process(self, process: Process) -> Steps:
        number = self.generator.choice([signal.SIGKILL, signal.SIGSTOP])
        self.cluster.record_event(f"{number.name} {process.name}")
        process.send_signal(number)
        yield self.generator.uniform(0, MAX_OUTAGE_SECONDS)
        if number == signal.SIGSTOP:
            process.send_signal(signal.SIGCONT)
        else:
            process.restart_process()
        self.cluster.record_event(f"resumed {process.name}")

    def partition_network(self) -> Steps:
        """Drop packets between a few nodes and all or half of the other hosts, in one or both directions."""
        cluster, generator = self.cluster, self.generator
        nodes = generator.sample(cluster.coordinators, generator.randint(0, 2))
        inner_hosts = {node.host for node in nodes + generator.sample(cluster.nodes, generator.randint(1, 4))}
        hosts = sorted({DRIVER_HOST, *(node.host for node in cluster.nodes)} - inner_hosts)
        outer_hosts = set(generator.choice([hosts, generator.sample(hosts, len(hosts) // 2)]))
        direction = generator.choice(["both", "both", "inbound", "outbound"])
        cluster.record_event(f"partition {direction} {sorted(inner_hosts)} {sorted(outer_hosts)}")
        # The receiver drops the packets, because a sender's kernel would report a local drop to TCP.
        rules = "add table ip faults\nadd chain ip faults input { type filter hook input priority 0; }\n"
        inner, outer = ", ".join(inner_hosts), ", ".join(outer_hosts)
        for name, sources, destinations in [("inbound", outer, inner), ("outbound", inner, outer)]:
            if direction in (name, "both"):
                rules += f"add rule ip faults input ip saddr {{ {sources} }} ip daddr {{ {destinations} }} drop\n"
        apply_firewall_rules(cluster.nodes, rules)
        self.is_partitioned = True
        yield generator.uniform(*PARTITION_SECONDS)
        apply_firewall_rules(cluster.nodes, "delete table ip faults\n")
        self.is_partitioned = False
        cluster.record_event("partition-end")

    def cut_power(self, nodes: list[Node]) -> Steps:
        names = " ".join(node.name for node in nodes)
        self.cluster.record_event(f"power-loss {names}")
        for node in nodes:
            node.send_signal(signal.SIGKILL)
        for node in nodes:
            node.shut_down_disk()
        yield self.generator.uniform(0, MAX_OUTAGE_SECONDS)
        yield from run_concurrently(restore_power, self.generator.sample(nodes, len(nodes)))
        self.cluster.record_event(f"resumed {names}")

    def inject_disk_fault(self, node: Node) -> None:
        may_revert = self.reverts_volumes or node.role == "coordinator"
        kind = self.generator.choices(["damaged-disk", "empty-disk", "old-disk"], [6, 1, 6 * may_revert])[0]
        if kind == "old-disk":
            self.cluster.record_event(f"{kind if node.old_copy.exists() else 'copied-disk'} {node.name}")
            self.faults.append(Fault([node], run_concurrently(copy_or_revert_disk, [node])))
            return
        stops_node = self.generator.random() < 0.5
        if stops_node:
            node.stop_process()
        details = ["stopped" if stops_node else "running"]
        if kind == "damaged-disk":
            details += disk_faults.damage_files(node.data_directory, self.generator)
        else:
            disk_faults.delete_directory(node.data_directory)
        self.cluster.record_event(f"{kind} {node.name} {', '.join(details)}")
        if stops_node:
            node.start_process()

    def step_clock(self, node: Node) -> None:
        offset = self.generator.choice(CLOCK_OFFSETS_SECONDS)
        if node.role == "gateway":
            offset = min(offset, MAX_GATEWAY_OFFSET_SECONDS)
        monotonic_step = min(offset, MAX_MONOTONIC_STEP_SECONDS)
        offset, monotonic_step = self.generator.choice([(-offset, 0), (offset, 0), (offset, monotonic_step)])
        self.cluster.record_event(f"clock {node.name} wall={offset:+} monotonic_step={monotonic_step}")
        node.set_clock_offset(offset, monotonic_step)
