"""Runs the generators and the checks on the gateway machines."""

import contextlib
import gzip
import json
import os
import subprocess
import time
from datetime import datetime, timezone

from .layout import Machine, MeasurementError
from .nodes import wait_until

BARRIER_BUCKET = "barriers"
BENCH_BUCKET = "bench"
# These prefixes divide the generator's keys evenly.
BENCH_PREFIXES = [f"{BENCH_BUCKET}/photos/{value:02x}" for value in range(256)]


def list_entries(machine: Machine, *arguments: str) -> list[dict[str, str]]:
    return [json.loads(line) for line in machine.run_zalstore("ls", "--json", *arguments).splitlines()]


def agree_on_start_time(machine: Machine, name: str, machine_count: int) -> float:
    """Return the same Unix time on machine_count machines: preload_seconds after the last of them has called.

    The barrier is a key per machine in the cluster under test, whose name contains the time of arrival.
    """
    prefix = f"{BARRIER_BUCKET}/{name}/"
    start_file = machine.output_directory / f"{name}.start"
    if start_file.exists():
        raise MeasurementError(f"run name {name!r} has been used: {start_file} exists")
    with contextlib.suppress(MeasurementError):  # Another machine may have created it. Otherwise the put fails too.
        machine.run_zalstore("bucket", "create", BARRIER_BUCKET)
    machine.run_zalstore("put", "-", f"{prefix}{machine.host}@{time.time():.3f}")
    wait_until(lambda: len(list_entries(machine, prefix)) >= machine_count, f"{machine_count} machines have begun {name}")
    arrival_times = [float(entry["key"].rpartition("@")[2]) for entry in list_entries(machine, prefix)]
    start_time = max(arrival_times) + machine.layout.preload_seconds
    start_file.write_text(f"{start_time:.3f}\n")
    return start_time


def run_with_log(machine: Machine, command: list[str], log_name: str, report_name: str = "", **variables: str) -> None:
    """Run command with further environment variables. With report_name, its standard output is gzipped to that file."""
    log_file = machine.output_directory / log_name
    with open(log_file, "w") as log:
        result = subprocess.run(command, stdout=subprocess.PIPE if report_name else log, stderr=log, env=os.environ | variables)
    if result.stdout:
        (machine.output_directory / report_name).write_bytes(gzip.compress(result.stdout))
    if result.returncode != 0:
        last_line = log_file.read_text().strip().rpartition("\n")[2]
        raise MeasurementError(f"{log_name}: exit code {result.returncode}: {last_line}")


def format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, timezone.utc).isoformat()


def run_generator(machine: Machine, name: str, start_time: float | None, bench_flags: list[str]) -> None:
    key = json.loads(machine.run_zalstore("key", "create", f"{name}-{machine.index}", "--read-write", "*", "--json"))
    flags = ["--endpoint", machine.gateway_url, "--bucket", BENCH_BUCKET, "--keep", "--json"]
    if start_time is not None:
        flags += ["--start-at", format_time(start_time)]
    if "--origin" in bench_flags:
        flags += ["--key-set", machine.host]
    run_with_log(
        machine,
        machine.build_command("bench", *flags, *bench_flags),
        f"{name}.bench.log",
        f"{name}.json.gz",
        AWS_ACCESS_KEY_ID=key["access_key_id"],
        AWS_SECRET_ACCESS_KEY=key["secret_access_key"],
    )


def run_benchmark(machine: Machine, name: str, bench_flags: list[str]) -> None:
    """Run a generator on each gateway machine. All start together, and one that is late fails."""
    if machine.role == "gateway":
        start_time = agree_on_start_time(machine, name, len(machine.layout.hosts["gateway"]))
        run_generator(machine, name, start_time, bench_flags)


def write_initial_keys(machine: Machine, name: str, bench_flags: list[str]) -> None:
    """Write the keys that later runs with --origin and the same --keys and --size read."""
    if machine.role == "gateway":
        run_generator(machine, name, None, [*bench_flags, "--origin", "--warmup=0s", "--duration=1ms", "--put-percent=0"])


def record_history(machine: Machine, name: str, seconds: float) -> None:
    """Record a history on the first gateway machine, read its keys back and check that it is linearizable."""
    if (machine.role, machine.index) == ("gateway", 0):
        flags = ["-gateways", machine.gateway_url, "-duration", f"{seconds}s", "-workers", "12", "-skip-end-state"]
        flags += ["-think-time", "20ms", "-large-write-interval", "10s", "-feature-workers", "0"]
        flags += ["-output", f"{machine.data_directory}/{name}.history.jsonl.gz"]
        run_with_log(machine, machine.build_command(*flags, program="historycheck"), f"{name}.history.log")


def check_replicas(machine: Machine, name: str) -> None:
    """Run 'zalstore fsck --deep' on each gateway machine, for its share of the keys and failure domains."""
    if machine.role != "gateway":
        return
    other_buckets = [entry["bucket"] for entry in list_entries(machine) if entry["bucket"] != BENCH_BUCKET]
    domains = [f"zone-{zone}" for zone in range(machine.layout.zone_count)] or machine.layout.hosts["volume"]
    scopes = [f"--orphans-in={domain}" for domain in domains]
    scopes += [f"--prefix={prefix}" for prefix in BENCH_PREFIXES + other_buckets]
    share = scopes[machine.index :: len(machine.layout.hosts["gateway"])]
    run_with_log(machine, machine.build_command("fsck", "--deep", "--json", *share), f"{name}.fsck.log", f"{name}.fsck.json.gz")
