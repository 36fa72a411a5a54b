"""Processes with their own network namespace, file system and clock."""

import contextlib
import fcntl
import os
import re
import signal
import struct
import subprocess
import urllib.request
from http.client import HTTPException
from pathlib import Path

from machines.nodes import wait_until

# This range is reserved for benchmarks (RFC 2544).
SUBNET = "198.18.0"
DRIVER_HOST = f"{SUBNET}.1"
MAX_HOST_NUMBER = 130
METRICS_PORT = 9900
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
EXIT_TIMEOUT_SECONDS = 90


def run_program(*arguments: str | Path, input_text: str = "") -> None:
    subprocess.run(arguments, input=input_text, text=True, check=True, stdout=subprocess.DEVNULL)


def format_hardware_address(host: str) -> str:
    return f"02:00:00:00:00:{int(host.rpartition('.')[2]):02x}"


def list_neighbour_commands(device: str) -> list[str]:
    """Return commands for permanent ARP entries, because the limit of dynamic ones is shared by all namespaces."""
    hosts = [f"{SUBNET}.{number}" for number in range(1, MAX_HOST_NUMBER + 1)]
    return [f"neighbour add {host} lladdr {format_hardware_address(host)} dev {device}" for host in hosts]


def create_bridge() -> None:
    commands = ["link set lo up", "link add name hub up type bridge", f"address add {DRIVER_HOST}/24 dev hub"]
    # Without its own hardware address, a bridge changes it whenever a port is added.
    commands += [f"link set hub address {format_hardware_address(DRIVER_HOST)}", *list_neighbour_commands("hub")]
    run_program("ip", "-batch", "-", input_text="\n".join(commands))


class Process:
    """A zalstore command that runs under shift_clock, and can be restarted."""

    def __init__(self, directory: Path, name: str, binary: Path, arguments: list[str]) -> None:
        self.directory, self.name, self.binary, self.arguments = directory, name, binary, arguments
        self.offset_file = directory / "data" / f"{name}.offset"
        self.command_prefix: list[str] = []
        self.launcher: subprocess.Popen[bytes] | None = None
        self.pid = self.monotonic_offset_seconds = 0
        self.set_clock_offset(0)

    def start_process(self) -> None:
        pid_file = Path(f"{self.offset_file}.pid")
        pid_file.write_text("")
        command = [*self.command_prefix, f"{self.directory}/shift_clock", str(self.offset_file), str(self.binary)]
        with open(self.directory / f"{self.name}.log", "a") as log:
            self.launcher = subprocess.Popen(
                command + self.arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        wait_until(lambda: pid_file.read_text() != "", f"{self.name} has started")
        self.pid = int(pid_file.read_text())

    def is_running(self) -> bool:
        return self.launcher is not None and self.launcher.poll() is None

    def describe_exit(self) -> str:
        return f"{self.name} exited with {self.launcher and self.launcher.returncode}"

    def send_signal(self, number: signal.Signals) -> None:
        if self.is_running():
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def stop_process(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(number)
        if self.launcher:
            self.launcher.wait(EXIT_TIMEOUT_SECONDS)

    def restart_process(self) -> None:
        self.stop_process(signal.SIGTERM)
        self.start_process()

    def set_clock_offset(self, wall_seconds: int, monotonic_step_seconds: int = 0) -> None:
        self.monotonic_offset_seconds += monotonic_step_seconds
        temporary_file = self.offset_file.with_suffix(".new")
        temporary_file.write_text(f"{wall_seconds * 1000} {self.monotonic_offset_seconds * 1000}")
        temporary_file.replace(self.offset_file)


class Node(Process):
    """A coordinator, volume or gateway on the bridge. The first two have an ext4 file system on a loop device."""

    def __init__(self, directory: Path, role: str, name: str, address: str, binary: Path, flags: list[str]) -> None:
        super().__init__(directory, name, binary, [role, f"--listen={address}", *flags])
        self.role, self.address, self.host = role, address, address.partition(":")[0]
        self.mount_point = directory / "data" / self.name
        self.image = self.mount_point.with_suffix(".img")
        self.old_copy = self.mount_point.with_suffix(".old")
        self.data_directory = self.mount_point / "node"
        self.arguments.append(f"--metrics-listen={self.host}:{METRICS_PORT}")
        self.create_namespace()
        if role != "gateway":
            self.arguments.append(f"--data-dir={self.data_directory}")
            self.mount_point.mkdir()
            run_program("mkfs.ext4", "-q", "-J", "size=16", self.image, "8G")
            self.mount_disk()

    def create_namespace(self) -> None:
        namespace_file = self.mount_point.with_suffix(".netns")
        namespace_file.touch()
        run_program("unshare", f"--net={namespace_file}", "true")
        self.command_prefix = ["nsenter", f"--net={namespace_file}"]
        link = f"link add name port-{self.host.rpartition('.')[2]} up master hub type veth peer name eth0 netns"
        run_program("ip", *link.split(), namespace_file)
        commands = ["link set lo up", f"link set eth0 address {format_hardware_address(self.host)} up"]
        commands += [f"address add {self.host}/24 dev eth0", *list_neighbour_commands("eth0")]
        run_program(*self.command_prefix, "ip", "-batch", "-", input_text="\n".join(commands))

    def is_ready(self) -> bool:
        try:
            urllib.request.urlopen(f"http://{self.host}:{METRICS_PORT}/readyz", timeout=1).close()
        except OSError:
            return False
        return True

    def fetch_metrics(self) -> dict[str, float]:
        """Return the metrics of Zalstore that have no labels, or none if the node does not answer."""
        try:
            with urllib.request.urlopen(f"http://{self.host}:{METRICS_PORT}/metrics", timeout=0.5) as response:
                text = response.read().decode()
        except (OSError, HTTPException):
            return {}
        return {name: float(value) for name, value in re.findall(r"^zalstore_(\w+) (\S+)$", text, re.MULTILINE)}

    def mount_disk(self) -> None:
        run_program("mount", "-o", "loop,discard", self.image, self.mount_point)

    def shut_down_disk(self) -> None:
        """Drop all writes that have not reached the loop device. The file system then needs remount_disk."""
        if not self.mount_point.is_mount():
            raise RuntimeError(f"{self.mount_point} is not a mount point")
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def remount_disk(self) -> None:
        run_program("umount", self.mount_point)
        self.mount_disk()


def apply_firewall_rules(nodes: list[Node], hosts: set[str], rules: str) -> None:
    """Run the nftables commands of rules in the network namespaces of hosts, which are those of nodes or the driver."""
    command_prefixes = {DRIVER_HOST: []} | {node.host: node.command_prefix for node in nodes}
    for host in hosts:
        run_program(*command_prefixes[host], "nft", "-f", "-", input_text=rules)
