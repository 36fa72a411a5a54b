"""Samples a machine's kernel counters, its network round trips and the metrics of its first node."""

import base64
import contextlib
import http.client
import json
import re
import socket
import statistics
import time
import urllib.request

from . import kernel
from .layout import Machine

PROBE_INTERVAL_SECONDS = 0.25
TIMEOUT_SECONDS = 1
BUCKET_PATTERN = re.compile(r'(\w+)_bucket\{(.*?),?le="(.+)"\}')


def fetch_metrics(machine: Machine) -> dict[str, float]:
    """Return the zalstore_* series of the first node, without that prefix."""
    with urllib.request.urlopen(f"{machine.monitoring_url}/metrics", timeout=TIMEOUT_SECONDS) as response:
        series = re.findall(r"^zalstore_(.+) (\S+)$", response.read().decode(), re.MULTILINE)
    return {name: float(value) for name, value in series}


def summarize_metrics(previous: dict[str, float], current: dict[str, float], seconds: float) -> dict[str, float]:
    """Return gauges, rates of counters, and each histogram's rate, mean and the upper bound of its p99 bucket."""
    increases = {name: max(0, value - previous.get(name, value)) for name, value in current.items()}
    summary: dict[str, float] = {}
    for name, increase in increases.items():
        family = name.partition("{")[0]
        if match := BUCKET_PATTERN.fullmatch(name):
            histogram, labels = match[1], f"{{{match[2]}}}" if match[2] else ""
            count = increases[f"{histogram}_count{labels}"]
            key = ".".join([histogram.removesuffix("_seconds"), *re.findall(r'"(.*?)"', labels)])
            if count > 0 and increase >= 0.99 * count and f"{key}.per_s" not in summary:
                summary[f"{key}.per_s"] = count / seconds
                summary[f"{key}.mean_ms"] = 1000 * increases[f"{histogram}_sum{labels}"] / count
                summary[f"{key}.p99_ms"] = 1000 * float(match[3])
        elif family.endswith("_total"):
            summary[name.replace("_total", "_per_s")] = increase / seconds
        elif not family.endswith(("_sum", "_count")):
            summary[name] = current[name]
    return summary


def measure_round_trips(machine: Machine, end_time: float) -> dict[str, float]:
    """Time TCP handshakes with the monitoring ports of all coordinators and of one volume machine until end_time."""
    volume_hosts = machine.layout.hosts["volume"]
    targets = {f"coordinator{index}": host for index, host in enumerate(machine.layout.hosts["coordinator"])}
    if machine.index > 0:
        targets = {}  # One machine of each role suffices, and more would load the coordinators.
    targets["volume"] = volume_hosts[(machine.index + 1) % len(volume_hosts)]
    addresses = {name: socket.gethostbyname(host) for name, host in targets.items() if host != machine.host}
    milliseconds: dict[str, list[float]] = {}
    while time.time() < end_time:
        for name, address in addresses.items():
            with contextlib.suppress(OSError), socket.socket() as connection:
                connection.settimeout(TIMEOUT_SECONDS)
                start_time = time.monotonic()
                connection.connect((address, machine.layout.base_port + 1))
                milliseconds.setdefault(name, []).append(1000 * (time.monotonic() - start_time))
        time.sleep(max(0, min(PROBE_INTERVAL_SECONDS, end_time - time.time())))
    medians = {f"rtt.{name}.p50_ms": statistics.median(values) for name, values in milliseconds.items()}
    return medians | {f"rtt.{name}.max_ms": max(values) for name, values in milliseconds.items()}


def record_samples(machine: Machine, interval: int) -> None:
    """Append a line of diagnostics to samples.jsonl at each interval, until killed. Values of 0 are omitted.

    Metrics come from every coordinator, and from the first machine of the other roles.
    """
    previous_counters = kernel.read_counters()
    previous_metrics: dict[str, float] = {}
    while True:
        end_time = (int(time.time()) // interval + 1) * interval
        sample = measure_round_trips(machine, end_time)
        counters, metrics = kernel.read_counters(), {}
        if machine.subcommand == "coordinator" or machine.index == 0:
            with contextlib.suppress(OSError, http.client.HTTPException):  # The node may be paused or down.
                metrics = fetch_metrics(machine)
        sample |= kernel.summarize_counters(previous_counters, counters)
        sample |= summarize_metrics(previous_metrics, metrics, counters.time - previous_counters.time)
        previous_counters, previous_metrics = counters, metrics
        rounded = {name: round(value, 2) for name, value in sample.items() if round(value, 2)}
        labels = {"time": end_time, "role": machine.role, "cell": machine.cell}
        with open(machine.output_directory / "samples.jsonl", "a") as samples:
            print(json.dumps(labels | rounded, separators=(",", ":")), file=samples)


def record_profile(machine: Machine, name: str, seconds: int) -> None:
    """Save a CPU profile of this machine's first node."""
    credentials = base64.b64encode(f"zalstore:{machine.run_zalstore('password').strip()}".encode()).decode()
    url = f"{machine.monitoring_url}/debug/pprof/profile?seconds={seconds}"
    request = urllib.request.Request(url, headers={"Authorization": f"Basic {credentials}"})
    with urllib.request.urlopen(request, timeout=2 * seconds + TIMEOUT_SECONDS) as response:
        (machine.output_directory / f"{name}.pprof").write_bytes(response.read())
