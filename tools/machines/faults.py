"""The failure scenario of README.md. Each machine times its own faults from the common start."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from . import load, nodes
from .diagnostics import fetch_metrics
from .layout import Machine, MeasurementError

# Seconds from the start of the load.
LEADER_FAILURE_SECOND = 20
FLAP_START_SECOND = 60
FLAP_END_SECOND = 115
WIPE_SECOND = 200
REJOIN_SECOND = 321
END_SECOND = 411

VOLUME_PAUSE_SECONDS = 0.6
FLAPPING_VOLUME_STRIDE = 10
REJOIN_TIMEOUT_SECONDS = 300


@dataclass(frozen=True)
class Scenario:
    machine: Machine
    name: str
    start_time: float

    def get_remaining_seconds(self, second: float) -> float:
        return max(0, self.start_time + second * self.machine.layout.fault_time_scale - time.time())

    def sleep_until(self, second: float) -> None:
        time.sleep(self.get_remaining_seconds(second))

    def record_event(self, message: str) -> None:
        with open(self.machine.output_directory / f"{self.name}.events", "a") as events:
            print(f"{time.time() - self.start_time:.2f} {message}", file=events)


def start_scenario(machine: Machine, name: str) -> Scenario:
    """Make the first coordinator the leader, and agree on a start time with all other machines."""
    if machine.layout.cell_count != 1:
        raise MeasurementError(f"cell_count is {machine.layout.cell_count}, expected 1 for this scenario")
    if (machine.role, machine.index) == ("coordinator", 0):
        machine.run_zalstore("coordinator", "transfer-leadership", machine.address)
    return join_scenario(machine, name)


def join_scenario(machine: Machine, name: str) -> Scenario:
    """Agree on a start time with all other machines."""
    machine_count = sum(len(hosts) for hosts in machine.layout.hosts.values())
    return Scenario(machine, name, load.agree_on_start_time(machine, name, machine_count))


def freeze_leader(scenario: Scenario) -> None:
    """Stop the leader as soon as enough transactions wait for the paused volumes."""
    machine = scenario.machine
    pids = nodes.list_node_pids(machine)
    expected_count = machine.layout.min_in_doubt_count
    scenario.sleep_until(LEADER_FAILURE_SECOND)
    deadline = time.monotonic() + VOLUME_PAUSE_SECONDS
    while True:
        metrics = fetch_metrics(machine)
        in_doubt_count, is_leader = int(metrics["txns_in_doubt"]), bool(metrics["raft_is_leader"])
        if in_doubt_count >= expected_count or time.monotonic() > deadline:
            break
    nodes.send_signal(pids, signal.SIGSTOP)
    message = f"froze a {'leader' if is_leader else 'follower'} with {in_doubt_count} transactions in doubt"
    scenario.record_event(message)
    if in_doubt_count < expected_count or not is_leader:
        raise MeasurementError(f"{message}, expected a leader with at least {expected_count}")


def pause_nodes(pids: list[int], seconds: float) -> None:
    nodes.send_signal(pids, signal.SIGSTOP)
    try:
        time.sleep(seconds)
    finally:
        nodes.send_signal(pids, signal.SIGCONT)


def flap_volume(scenario: Scenario, pid: int) -> None:
    scenario.sleep_until(FLAP_START_SECOND)
    scenario.record_event("a volume began to flap")
    while scenario.get_remaining_seconds(FLAP_END_SECOND) > 0:
        time.sleep(random.uniform(1, 3))
        pause_nodes([pid], random.uniform(1, 3))
    scenario.record_event("a volume stopped flapping")


def inject_volume_faults(scenario: Scenario) -> None:
    machine = scenario.machine
    pids = nodes.list_node_pids(machine)
    scenario.sleep_until(LEADER_FAILURE_SECOND)
    pause_nodes(pids, VOLUME_PAUSE_SECONDS)
    scenario.record_event(f"resumed all volumes after {VOLUME_PAUSE_SECONDS} s")

    numbered_pids = enumerate(pids, start=machine.index * machine.node_count)
    flapping_pids = [pid for number, pid in numbered_pids if number % FLAPPING_VOLUME_STRIDE == 0]
    with ThreadPoolExecutor(machine.node_count) as executor:
        list(executor.map(lambda pid: flap_volume(scenario, pid), flapping_pids))

    if machine.host == machine.layout.hosts["volume"][-1]:
        scenario.sleep_until(WIPE_SECOND)
        nodes.start_nodes(machine, wipe=True)
        scenario.record_event("restarted all volumes on empty directories")


def apply_load(scenario: Scenario, bench_flags: list[str]) -> None:
    machine = scenario.machine
    flags = ["--warmup=0s", f"--duration={END_SECOND * machine.layout.fault_time_scale:.0f}s", "--verify-all", *bench_flags]
    with ThreadPoolExecutor() as executor:
        history = executor.submit(load.record_history, machine, scenario.name, scenario.get_remaining_seconds(END_SECOND))
        generator = executor.submit(load.run_generator, machine, scenario.name, scenario.start_time, flags)
    scenario.record_event("the load and the read-back ended")
    if errors := [str(task.exception()) for task in (history, generator) if task.exception()]:
        raise MeasurementError("; ".join(errors))


def run_failures(machine: Machine, name: str, bench_flags: list[str]) -> None:
    """Run the generators and a history through the failure scenario, then read every key back.

    The first coordinator becomes the leader and is frozen. When the subcommand has returned there, cut that machine's
    power and run 'rejoin' on it.
    """
    scenario = start_scenario(machine, name)
    if (machine.role, machine.index) == ("coordinator", 0):
        freeze_leader(scenario)
    elif machine.role == "volume":
        inject_volume_faults(scenario)
    elif machine.role == "gateway":
        apply_load(scenario, bench_flags)


def restart_old_leader(machine: Machine, name: str) -> None:
    """Restart the coordinator that 'failures' froze, 5 minutes after its failure, and wait until it has caught up."""
    if (machine.role, machine.index) != ("coordinator", 0):
        return
    scenario = Scenario(machine, name, float((machine.output_directory / f"{name}.start").read_text()))
    scenario.sleep_until(REJOIN_SECOND)
    nodes.start_nodes(machine, wipe=False)
    scenario.record_event("restarted the old leader")
    nodes.wait_until(lambda: nodes.is_first_node_ready(machine), "the old leader is ready", REJOIN_TIMEOUT_SECONDS)
    scenario.record_event("the old leader is ready")
