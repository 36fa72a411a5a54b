"""Divides the duration of a run's requests among their stages, from a gateway's request log."""

import gzip
import json
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

from .layout import Machine, MeasurementError

OPERATIONS = ("PutObject", "GetObject")
MAX_PARSED_BYTES = 100_000_000
# Fractions of the requests, in the order of their duration.
GROUPS = {"typical": (0.45, 0.55), "slowest 1%": (0.99, 1.0)}


def read_report(path: Path) -> dict[str, Any]:
    """Return a generator's report, with its start as a Unix time."""
    report = json.loads(gzip.decompress(path.read_bytes()))
    return report | {"start": parse_time(report["start_time"])}


def parse_time(text: str) -> float:
    """Return the Unix time of an RFC 3339 time. Python 3.10 parses neither Z nor nanoseconds."""
    seconds, _, fraction = text.removesuffix("Z").removesuffix("+00:00").partition(".")
    return datetime.fromisoformat(f"{seconds}+00:00").timestamp() + float(f"0.{fraction or 0}")


def read_requests(path: Path, start_time: float, end_time: float) -> dict[str, list[dict[str, int]]]:
    """Return the stages, in microseconds, of an even sample of the successful requests that ended in the interval."""
    requests = defaultdict(list)
    stride = path.stat().st_size // MAX_PARSED_BYTES + 1
    with open(path, "rb") as log:
        for index, line in enumerate(log):
            if index % stride == 0 and b'"stage_us"' in line and line.endswith(b"}\n"):
                record = json.loads(line)
                if record["status"] == 200 and start_time <= parse_time(record["time"]) <= end_time:
                    requests[record["operation"]].append(record["stage_us"])
    return requests


def average_stages(requests: list[dict[str, int]]) -> dict[str, float]:
    """Return the mean milliseconds of each stage."""
    sums: Counter[str] = Counter()
    for stages in requests:
        sums.update(stages)
    return {stage: microseconds / 1000 / len(requests) for stage, microseconds in sums.items()}


def summarize_stages(machine: Machine, name: str) -> None:
    """Write the stages of the typical and of the slowest requests of a finished run to NAME.stages.json.

    The gateways need --log-all-requests and --log-format json, and the time zone UTC.
    """
    if machine.role != "gateway":
        return
    report = read_report(machine.output_directory / f"{name}.json.gz")
    log_file = machine.output_directory / "nodes.log"
    requests = read_requests(log_file, report["start"], report["start"] + report["seconds"])
    if not requests:
        raise MeasurementError(f"{log_file} has no JSON record of a request of {name}")
    summary = {}
    for operation in OPERATIONS:
        ordered = sorted(requests[operation], key=lambda stages: sum(stages.values()))
        for group, (low, high) in GROUPS.items():
            if selected := ordered[int(low * len(ordered)) : int(high * len(ordered))]:
                summary[f"{operation}, {group}"] = average_stages(selected)
    (machine.output_directory / f"{name}.stages.json").write_text(json.dumps(summary))
