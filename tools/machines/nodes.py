"""Starts, signals and stops the node processes of one machine."""

import contextlib
import glob
import json
import os
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from .layout import Machine, MeasurementError

TIMEOUT_SECONDS = 45
POLL_SECONDS = 0.2


def wait_until(condition: Callable[[], bool], description: str, timeout_seconds: float = TIMEOUT_SECONDS) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise MeasurementError(f"timed out after {timeout_seconds} s waiting until {description}")
        time.sleep(POLL_SECONDS)


def list_node_pids(machine: Machine) -> list[int]:
    """Return the running processes of start_nodes, without zombies and reused process IDs."""
    pids = []
    pid_file = machine.output_directory / "nodes.pid"
    for pid in pid_file.read_text().split() if pid_file.exists() else []:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if f"/zalstore\0{machine.subcommand}\0" in Path(f"/proc/{pid}/cmdline").read_text():
                pids.append(int(pid))
    return pids


def send_signal(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, number)


def stop_nodes(machine: Machine) -> None:
    """Kill this machine's nodes."""
    pids = list_node_pids(machine)
    send_signal(pids, signal.SIGKILL)
    wait_until(lambda: not any(is_running(pid) for pid in pids), "the nodes have exited")
    if pids:
        ports = range(machine.layout.base_port, machine.layout.base_port + 2 * machine.node_count)
        wait_until(lambda: all(can_listen(machine, port) for port in ports), "the nodes' ports are free")


def can_listen(machine: Machine, port: int) -> bool:
    try:
        socket.create_server((machine.layout.listen_host or machine.host, port)).close()
    except OSError:
        return False
    return True


def is_running(pid: int) -> bool:
    """Return whether any thread is not yet a zombie."""
    for path in glob.glob(f"/proc/{pid}/task/*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if Path(path).read_text().rpartition(")")[2].split()[0] not in "ZX":
                return True
    return False


def build_node_command(machine: Machine, node_index: int) -> list[str]:
    port = machine.layout.base_port + 2 * node_index
    listen_host = machine.layout.listen_host or machine.host
    flags = ["--listen", f"{listen_host}:{port}", "--metrics-listen", f"{listen_host}:{port + 1}"]
    if machine.role != "gateway":
        flags += ["--advertise", f"{machine.host}:{port}", "--data-dir", f"{machine.data_directory}/nodes/{node_index}"]
    if machine.zone is not None:
        flags += ["--failure-domain", f"zone-{machine.zone}"]
    flags += machine.layout.node_flags.get(machine.role, [])
    return machine.build_command(machine.subcommand, *flags, cell=machine.cell)


def start_nodes(machine: Machine, wipe: bool) -> None:
    """Start this machine's nodes in the background, after killing those that run."""
    stop_nodes(machine)
    nodes_directory = machine.data_directory / "nodes"
    if wipe and nodes_directory.exists():
        shutil.rmtree(nodes_directory)
    for directory in (nodes_directory, machine.output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    output_directory = machine.output_directory
    with open(output_directory / "nodes.log", "a") as log, open(output_directory / "nodes.pid", "w") as pid_file:
        for node_index in range(machine.node_count):
            command = build_node_command(machine, node_index)
            node = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
            print(node.pid, file=pid_file)


def is_first_node_ready(machine: Machine) -> bool:
    # The command line of a process that has just started is still empty.
    time.sleep(POLL_SECONDS)
    if len(list_node_pids(machine)) < machine.node_count:
        raise MeasurementError(f"a node is not running; see {machine.output_directory}/nodes.log")
    try:
        urllib.request.urlopen(f"{machine.monitoring_url}/readyz", timeout=1).close()
    except OSError:
        return False
    return True


def wait_until_ready(machine: Machine) -> None:
    """Wait until this machine's first node is ready and every volume of its cell is writable."""
    if machine.role == "non-voting":
        return
    wait_until(lambda: is_first_node_ready(machine), "the first node is ready")
    wait_until_cell_writable(machine, machine.cell)


def wait_until_cell_writable(machine: Machine, cell: int) -> None:
    hosts = machine.layout.list_cell_hosts("volume", cell)
    volume_count = len(hosts) * machine.layout.volumes_per_machine

    def are_volumes_writable() -> bool:
        status = json.loads(machine.run_zalstore("status", "--json", "--wait", f"{TIMEOUT_SECONDS}s", cell=cell))
        addresses = [volume["address"] for volume in status["volumes"] if volume["state"] == "writable"]
        return sum(address.rpartition(":")[0] in hosts for address in addresses) >= volume_count

    wait_until(are_volumes_writable, f"{volume_count} volumes of cell {cell} are writable")


def add_non_voting(machine: Machine) -> None:
    """Add the non-voting coordinators to the cluster, and wait until they serve lookups."""
    if machine.role == "non-voting":
        machine.run_zalstore("coordinator", "add", "--non-voting", machine.address)
        wait_until(lambda: is_first_node_ready(machine), "the coordinator is ready")


def remove_non_voting(machine: Machine) -> None:
    """Remove the non-voting coordinators from the cluster. They keep running, and can be added again."""
    if machine.role == "non-voting":
        machine.run_zalstore("coordinator", "remove", "--yes", machine.address)
