"""Reads the CPU, network and disk counters of Linux."""

import contextlib
import glob
import os
import socket
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# Indexes in /sys/block/*/stat.
DISK_FIELDS = {"reads": 0, "writes": 4, "written_sectors": 6, "write_ms": 7, "flushes": 15, "flush_ms": 16}
SECTOR_BYTES = 512
REPORTED_PROGRAM_COUNT = 6


@dataclass(frozen=True)
class Counters:
    time: float
    cpu_ticks: Counter[str]
    process_ticks: Counter[tuple[str, str]]  # By process ID and program.
    network: Counter[str]
    disk: Counter[str]


def read_process_ticks() -> Counter[tuple[str, str]]:
    """Return each process's CPU time. A zalstore process is named after its subcommand."""
    ticks: Counter[tuple[str, str]] = Counter()
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):  # The process has exited.
            program, _, remainder = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
            if program == "zalstore":
                program = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
            program = program.partition("/")[0]  # A kernel worker's name changes after the slash.
            user_ticks, system_ticks = remainder.split()[11:13]
            ticks[pid, program] = int(user_ticks) + int(system_ticks)
    return ticks


def read_disk_counters() -> Counter[str]:
    """Return the sums over the disks, without loop and mapped devices."""
    counters: Counter[str] = Counter()
    for device in glob.glob("/sys/block/*/device"):
        fields = Path(device).with_name("stat").read_text().split()
        counters.update({name: int(fields[index]) for name, index in DISK_FIELDS.items()})
    return counters


def read_network_counters() -> Counter[str]:
    """Return the TCP retransmissions, and the traffic of each interface other than loopback."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    counters = Counter(retransmissions=int(values[names.index("RetransSegs")]))
    for interface in {name for _, name in socket.if_nameindex()} - {"lo"}:
        for name in ("rx_packets", "tx_packets", "rx_bytes", "tx_bytes"):
            counters[f"{interface}.{name}"] = int(Path(f"/sys/class/net/{interface}/statistics/{name}").read_text())
    return counters


def read_counters() -> Counters:
    cpu_ticks = Counter(dict(zip(CPU_STATES, map(int, Path("/proc/stat").read_text().split()[1:]))))
    return Counters(time.monotonic(), cpu_ticks, read_process_ticks(), read_network_counters(), read_disk_counters())


def summarize_counters(previous: Counters, current: Counters) -> dict[str, float]:
    """Return the rates and means between two readings."""
    seconds = current.time - previous.time
    cpu_ticks, disk = current.cpu_ticks - previous.cpu_ticks, current.disk - previous.disk
    program_ticks: Counter[str] = Counter()
    for (_, program), ticks in (current.process_ticks - previous.process_ticks).items():
        program_ticks[program] += ticks
    summary = {f"cpu_percent.{state}": 100 * ticks / cpu_ticks.total() for state, ticks in cpu_ticks.items()}
    for program, ticks in program_ticks.most_common(REPORTED_PROGRAM_COUNT):
        summary[f"cores.{program}"] = ticks / os.sysconf("SC_CLK_TCK") / seconds
    for name, count in (current.network - previous.network).items():
        summary[f"network.{name}_per_s"] = count / seconds
    return summary | {
        "disk.reads_per_s": disk["reads"] / seconds,
        "disk.writes_per_s": disk["writes"] / seconds,
        "disk.written_bytes_per_s": disk["written_sectors"] * SECTOR_BYTES / seconds,
        "disk.write_ms": disk["write_ms"] / max(1, disk["writes"]),
        "disk.flush_ms": disk["flush_ms"] / max(1, disk["flushes"]),
    }
