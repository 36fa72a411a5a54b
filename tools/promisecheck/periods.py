"""Selects random faults within the fault bounds of docs/guarantees.md, which apply to each cell."""

import random
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from machines import disk_faults
from machines.random_faults import MAX_FAILED_STARTS

from .cell import Cell
from .cluster import Cluster
from .faults import Injector
from .nodes import DRIVER_HOST, Node, Process

MEAN_GAP_SECONDS = 3
POLL_SECONDS = 0.1
FAILED_START_SECONDS = 5
FAULT_WEIGHTS = {"signal": 30, "partition": 9, "cell-partition": 3, "power-loss": 10, "disk": 25, "clock": 23}


class FaultPeriod:
    """In each cell, 2 fixed volumes lose data, 1 coordinator has a wrong clock, and at most 1 loses data.

    An old disk of a witness beside a coordinator that has lost data exceeds the bounds. So each cell has the latter in
    every second period, and the former in the others.
    """

    def __init__(self, cluster: Cluster, seed: int, index: int, has_disk_faults: bool = True) -> None:
        self.cluster, self.generator = cluster, random.Random(f"{seed} {index}")
        self.injector = Injector(cluster, self.generator)
        self.disk_nodes: dict[Cell, list[Node]] = {cell: [] for cell in cluster.cells}
        for cell in cluster.cells if has_disk_faults else []:
            self.disk_nodes[cell] = self.generator.sample(cell.volumes, 2)
            if (index + cell.number) % 2 == 0:
                self.disk_nodes[cell].append(self.generator.choice(cell.coordinators))
        self.clock_coordinators = {cell: self.generator.choice(cell.coordinators) for cell in cluster.cells}
        self.exit_counts: Counter[Process] = Counter()
        self.restart_times: dict[Process, float] = {}

    def inject_faults(self, is_finished: Callable[[], bool], poll: Callable[[float], None]) -> None:
        """Begin faults until is_finished, and undo them. poll may begin others, and waits for at most its argument."""
        names = " ".join(node.name for nodes in self.disk_nodes.values() for node in nodes)
        clock_names = " ".join(node.name for node in self.clock_coordinators.values())
        self.cluster.record_event(f"period disks: {names}; clocks: {clock_names}")
        next_time = time.monotonic()
        while not (has_finished := is_finished()) or self.injector.faults:
            self.restart_exited_processes()
            if next_time <= time.monotonic() and not has_finished:
                self.begin_random_fault()
                next_time = time.monotonic() + self.generator.expovariate(1 / MEAN_GAP_SECONDS)
            self.injector.advance_due_faults()
            (time.sleep if has_finished else poll)(POLL_SECONDS)
        self.restart_exited_processes()
        for node in self.cluster.list_nodes():
            node.set_clock_offset(0)
        self.cluster.record_event("period-end")

    def repair_disks(self) -> None:
        with ThreadPoolExecutor(len(self.disk_nodes)) as threads:
            list(threads.map(Cell.repair_disks, self.disk_nodes, self.disk_nodes.values()))

    def restart_exited_processes(self) -> None:
        for process in [*self.cluster.list_nodes(), *self.cluster.mirrors]:
            if process.is_running() or not self.injector.is_available(process):
                continue
            self.cluster.record_event(f"exit {process.describe_exit()}")
            if time.monotonic() - self.restart_times.get(process, 0) > FAILED_START_SECONDS:
                self.exit_counts[process] = 0
            self.exit_counts[process] += 1
            has_disk_faults = any(process in nodes for nodes in self.disk_nodes.values())
            if not has_disk_faults:
                self.cluster.record_check(False, f"{process.describe_exit()} without a disk fault")
            if self.exit_counts[process] > MAX_FAILED_STARTS + 1:
                raise RuntimeError(f"{process.name} does not start")
            if self.exit_counts[process] > MAX_FAILED_STARTS and isinstance(process, Node) and has_disk_faults:
                self.cluster.record_check(False, f"{process.name} does not start on damaged files, and is emptied")
                disk_faults.delete_directory(process.data_directory)
            process.start_process()
            self.restart_times[process] = time.monotonic()

    def begin_random_fault(self) -> None:
        cluster, generator, injector = self.cluster, self.generator, self.injector
        kind = generator.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))[0]
        cell = generator.choice(cluster.cells)
        if kind == "signal":
            processes = [*cell.nodes, *cell.coordinators, *cluster.gateways, *cluster.mirrors]
            injector.interrupt_process(generator.choice(processes))
        elif kind == "partition" and not injector.partition_count:
            nodes = generator.sample(cell.coordinators, generator.randint(0, 2))
            nodes += generator.sample(cell.nodes + cluster.gateways, generator.randint(1, 4))
            hosts = self.list_other_hosts(nodes)
            outer_hosts = generator.choice([hosts, generator.sample(hosts, len(hosts) // 2)])
            injector.partition_network({node.host for node in nodes}, set(outer_hosts))
        elif kind == "cell-partition" and not injector.partition_count:
            # Each gateway is on either side.
            nodes = cell.nodes + generator.sample(cluster.gateways, generator.randint(0, 1))
            injector.partition_network({node.host for node in nodes}, set(self.list_other_hosts(nodes)))
        elif kind == "power-loss":
            all_nodes = [node for node in cluster.list_nodes() if node.role != "gateway"]
            subsets = [generator.sample(cell.nodes, count) for count in (1, 3)]
            injector.cut_power(generator.choice([all_nodes, cell.nodes, cell.coordinators, cell.volumes, *subsets]))
        elif kind == "disk":
            self.inject_disk_fault(cell)
        elif kind == "clock":
            other_node = generator.choice(cell.volumes + cluster.gateways)
            injector.step_clock(generator.choice([self.clock_coordinators[cell], other_node]))

    def list_other_hosts(self, nodes: list[Node]) -> list[str]:
        return [DRIVER_HOST, *(node.host for node in self.cluster.list_nodes() if node not in nodes)]

    def inject_disk_fault(self, cell: Cell) -> bool:
        if not (nodes := self.disk_nodes[cell]):
            return False
        node = self.generator.choice(nodes)
        may_revert = node.role == "coordinator" or all(other.role == "volume" for other in nodes)
        return self.injector.inject_disk_fault(node, may_revert)
