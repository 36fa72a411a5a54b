"""Begins faults at the steps of moves, drops and conversions, which are too short for random faults to hit."""

import time

from .nodes import Process
from .periods import FaultPeriod
from .steps import MOVE_STEP_NAMES, Step, StepWatcher

# After its fault, a step is left alone for this long, so that moves and conversions also finish.
COOLDOWN_SECONDS = (20, 100)


class StepFaults:
    """Counts each fault in watcher.fault_counts. move_command is restarted by its owner."""

    def __init__(self, watcher: StepWatcher, move_command: Process) -> None:
        self.watcher, self.move_command = watcher, move_command
        self.earliest_times: dict[str, float] = {}

    def poll_steps(self, period: FaultPeriod, timeout_seconds: float) -> None:
        step = self.watcher.wait_for_step(timeout_seconds)
        if step and self.earliest_times.get(step.name, 0) <= time.monotonic() and self.begin_fault(period, step):
            period.cluster.record_event(f"step-fault {step.name} {step.leader.name}")
            self.watcher.fault_counts[step.name] += 1
            self.earliest_times[step.name] = time.monotonic() + period.generator.uniform(*COOLDOWN_SECONDS)

    def begin_fault(self, period: FaultPeriod, step: Step) -> bool:
        injector, generator, cell, leader = period.injector, period.generator, step.cell, step.leader
        other_cells = [other for other in period.cluster.cells if other is not cell]

        def isolate_leader() -> bool:
            peer_hosts = {node.host for node in cell.coordinators if node is not leader}
            return injector.partition_network({leader.host}, peer_hosts, leader)

        def separate_cells() -> bool:
            other_hosts = {node.host for other in other_cells for node in other.coordinators}
            return injector.partition_network({node.host for node in cell.coordinators}, other_hosts, leader)

        faults = [
            lambda: injector.interrupt_process(leader),
            lambda: injector.cut_power([leader, *(node for node in cell.nodes if node is not leader)]),
            isolate_leader,
        ]
        if step.name in MOVE_STEP_NAMES:
            faults += [separate_cells, lambda: injector.cut_power([other.leader for other in other_cells])]
        if step.name == "copy":
            faults += 3 * [lambda: injector.interrupt_process(self.move_command, restarts_process=False)]
        if step.name in ("copy", "conversion"):
            faults += [lambda: injector.cut_power(cell.volumes), lambda: period.inject_disk_fault(cell)]
        return generator.choice(faults)()
