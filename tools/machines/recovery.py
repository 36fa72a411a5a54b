"""Scenarios that show whether the cluster returns to its baseline after a disturbance."""

import gzip
import json
import statistics
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from . import load, nodes
from .diagnostics import fetch_metrics
from .faults import Scenario, start_scenario
from .layout import Machine, MeasurementError

# Seconds from the start of the load.
DISTURBANCE_SECOND = 30
FOLLOWER_RETURN_SECOND = 90
LEADER_KILL_SECOND = 93
FAILOVER_END_SECOND = 150
OVERLOAD_END_SECOND = 100

SURGE_SECONDS = 10
# A generator that runs out of connections queues its requests where no gateway can refuse them, and sends them after the
# surge. So both get more connections, and the surge's drops what it cannot send on time. bench_flags can override this.
STEADY_FLAGS = ["--concurrency=8000"]
SURGE_FLAGS = ["--concurrency=8000", "--max-lateness=100ms"]
# A second is at the baseline if it has no error, and each p99 is within this factor of its median before the disturbance.
BASELINE_FACTOR = 2
STABLE_SECONDS = 3


def count_recovery_seconds(timeline: list[dict[str, dict[str, float]]], baseline_end: int, disturbance_end: int) -> int | None:
    """Return the time from disturbance_end to the first STABLE_SECONDS at the baseline, or None if there are none."""
    limits = {
        operation: BASELINE_FACTOR * statistics.median(
            second[operation]["p99_ms"] for second in timeline[:baseline_end] if operation in second
        )
        for operation in timeline[0]
    }
    is_normal = [
        all(name in second and not second[name]["errors"] and second[name]["p99_ms"] <= limit for name, limit in limits.items())
        for second in timeline[disturbance_end:]
    ]
    starts = range(len(is_normal) - STABLE_SECONDS + 1)
    return next((start for start in starts if all(is_normal[start : start + STABLE_SECONDS])), None)


def measure_recovery(scenario: Scenario, end_second: int, disturbance_end: float, bench_flags: list[str]) -> None:
    """Run the steady load, and print its errors and its recovery time. disturbance_end is already scaled."""
    machine, scale = scenario.machine, scenario.machine.layout.fault_time_scale
    report_file = machine.output_directory / f"{scenario.name}.json.gz"
    flags = ["--warmup=0s", f"--duration={end_second * scale:.0f}s", *bench_flags]
    try:
        load.run_generator(machine, scenario.name, scenario.start_time, flags)
    finally:
        if report_file.exists():
            report = json.loads(gzip.decompress(report_file.read_bytes()))
            seconds = count_recovery_seconds(report["timeline"], int(DISTURBANCE_SECOND * scale), int(disturbance_end))
            print(json.dumps({"errors": report["errors"], "wrong_answers": report["wrong_answers"], "recovery_seconds": seconds}))


def run_failover(machine: Machine, name: str, bench_flags: list[str]) -> None:
    """Run the generators while a follower is down for 60 s, and the leader is killed as that one catches up."""
    scenario = start_scenario(machine, name)
    if machine.role == "gateway":
        measure_recovery(scenario, FAILOVER_END_SECOND, LEADER_KILL_SECOND * machine.layout.fault_time_scale, bench_flags)
    if machine.role != "coordinator":
        return
    if machine.index == 1:
        hold_outage(scenario, "a follower", DISTURBANCE_SECOND, FOLLOWER_RETURN_SECOND)
        return
    scenario.sleep_until(FOLLOWER_RETURN_SECOND)
    if fetch_metrics(machine)["raft_is_leader"]:
        hold_outage(scenario, "the leader", LEADER_KILL_SECOND, FAILOVER_END_SECOND)


def hold_outage(scenario: Scenario, description: str, start_second: float, end_second: float) -> None:
    scenario.sleep_until(start_second)
    nodes.stop_nodes(scenario.machine)
    scenario.record_event(f"killed {description}")
    scenario.sleep_until(end_second)
    nodes.start_nodes(scenario.machine, wipe=False)
    scenario.record_event(f"restarted {description}")


def run_overload(machine: Machine, name: str, surge_rate: int, bench_flags: list[str]) -> None:
    """Run the generators, and beside each for 10 s a second one, whose requests may be refused."""
    scenario = start_scenario(machine, name)
    if machine.role != "gateway":
        return
    surge_start = DISTURBANCE_SECOND * machine.layout.fault_time_scale
    surge_flags = [*SURGE_FLAGS, *bench_flags, "--warmup=0s", f"--duration={SURGE_SECONDS}s", f"--rate={surge_rate}"]
    steady_flags = [*STEADY_FLAGS, *bench_flags]
    with ThreadPoolExecutor() as executor:
        steady = executor.submit(measure_recovery, scenario, OVERLOAD_END_SECOND, surge_start + SURGE_SECONDS, steady_flags)
        with suppress(MeasurementError):  # Refusals are expected. A generator that did not run leaves no report.
            load.run_generator(machine, f"{name}-surge", scenario.start_time + surge_start, surge_flags)
    surge = json.loads(gzip.decompress((machine.output_directory / f"{name}-surge.json.gz").read_bytes()))
    print(json.dumps({f"surge_{field}": surge[field] for field in ("seconds", "rate", "errors", "wrong_answers")}))
    steady.result()


def run_repair(machine: Machine, name: str, seconds: int, bench_flags: list[str]) -> None:
    """Run the generators while the replicas of the last volume machine, which restarts on empty disks, are copied."""
    scenario = start_scenario(machine, name)
    if machine.role == "gateway":
        load.run_generator(machine, name, scenario.start_time, ["--warmup=0s", f"--duration={seconds}s", *bench_flags])
    elif (machine.role, machine.index) == ("volume", len(machine.layout.hosts["volume"]) - 1):
        nodes.start_nodes(machine, wipe=True)
        scenario.record_event("restarted on empty directories")
