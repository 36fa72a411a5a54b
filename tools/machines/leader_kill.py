"""Kills the leader of one cell during an open-loop run, with the stateless echo beside it."""

import time
from concurrent.futures import ThreadPoolExecutor

from . import echo, load, nodes
from .diagnostics import fetch_metrics
from .faults import Scenario, join_scenario
from .layout import Machine, MeasurementError

# The leader is identified this long before the kill, so that a machine with a late clock does not kill the successor.
LEADER_CHECK_LEAD_SECONDS = 1


def sleep_until_offset(scenario: Scenario, offset_seconds: float) -> None:
    """Sleep until offset_seconds after the start. Unlike Scenario.sleep_until, it ignores fault_time_scale."""
    time.sleep(max(0, scenario.start_time + offset_seconds - time.time()))


def kill_if_leader(scenario: Scenario, kill_second: float) -> bool:
    """Kill this machine's coordinator at kill_second if it is the leader, and return whether it was killed."""
    machine = scenario.machine
    sleep_until_offset(scenario, kill_second - LEADER_CHECK_LEAD_SECONDS)
    if not fetch_metrics(machine)["raft_is_leader"]:
        return False
    sleep_until_offset(scenario, kill_second)
    if not fetch_metrics(machine)["raft_is_leader"]:
        raise MeasurementError(f"the leader of cell {machine.cell} changed just before second {kill_second}")
    scenario.record_event(f"sending SIGKILL to the leader of cell {machine.cell}")
    nodes.stop_nodes(machine)
    return True


def run_generators(scenario: Scenario, seconds: int, echo_rate: int, bench_flags: list[str]) -> None:
    machine, name, start_time = scenario.machine, scenario.name, scenario.start_time
    timing_flags = ["--warmup=0s", f"--duration={seconds}s"]
    echo_flags = [*timing_flags, "--size=1KB", f"--rate={echo_rate}"]
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(load.run_generator, machine, name, start_time, [*bench_flags, *timing_flags]),
            executor.submit(echo.run_echo_generator, machine, f"{name}-echo", start_time, echo_flags),
        ]
    if errors := [str(future.exception()) for future in futures if future.exception()]:
        raise MeasurementError("; ".join(errors))


def run_leader_kill(
    machine: Machine, name: str, seconds: int, cell: int, echo_rate: int, bench_flags: list[str]
) -> None:
    """Run the generators and the echo, kill the leader of CELL after half of SECONDS, and restart it after the end."""
    if not 0 <= cell < machine.layout.cell_count:
        raise MeasurementError(f"cell is {cell}, expected 0 to {machine.layout.cell_count - 1}")
    if echo_rate <= 0 or not any(flag.partition("=")[0] == "--rate" for flag in bench_flags):
        raise MeasurementError("an open loop requires a positive echo_rate, and --rate in bench_flags")
    with echo.serve_echo(machine):
        scenario = join_scenario(machine, name)
        if machine.role == "gateway":
            run_generators(scenario, seconds, echo_rate, bench_flags)
            return
        was_killed = (machine.role, machine.cell) == ("coordinator", cell) and kill_if_leader(scenario, seconds / 2)
        sleep_until_offset(scenario, seconds + echo.DRAIN_SECONDS)
    if was_killed:
        nodes.start_nodes(machine, wipe=False)
        scenario.record_event(f"restarted the former leader of cell {cell}")
