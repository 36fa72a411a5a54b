"""The stateless echo of 3 hops, which measures the latency that the machines alone cause."""

import contextlib
import subprocess
import time
from collections.abc import Iterator

from . import load
from .layout import ECHO_PORT_OFFSET, Machine

WARMUP_SECONDS = 1
DRAIN_SECONDS = 3


@contextlib.contextmanager
def serve_echo(machine: Machine) -> Iterator[None]:
    """Run this machine's echo server for the duration of the context."""
    layout = machine.layout
    port = layout.base_port + ECHO_PORT_OFFSET
    address = f"{layout.listen_host or machine.host}:{port}"
    command = [f"{layout.binary_directory}/zalstore", "bench", "echo", "--listen", address]
    if machine.role == "gateway":
        for role in ("coordinator", "volume"):
            command += ["--hop", ",".join(f"http://{host}:{port}" for host in layout.hosts[role])]
    with subprocess.Popen(command) as server:
        try:
            yield
        finally:
            server.kill()


def run_echo_generator(machine: Machine, name: str, start_time: float, bench_flags: list[str]) -> None:
    command = [f"{machine.layout.binary_directory}/zalstore", "bench", "--interface=echo", "--json"]
    command += ["--endpoint", machine.echo_url, "--start-at", load.format_time(start_time), *bench_flags]
    load.run_with_log(machine, command, f"{name}.bench.log", f"{name}.json.gz")


def run_echo(machine: Machine, name: str, seconds: int, bench_flags: list[str]) -> None:
    """Run the generators against an echo on each gateway machine, which calls a coordinator and a volume machine."""
    with serve_echo(machine):
        start_time = load.agree_on_start_time(machine, name, sum(map(len, machine.layout.hosts.values())))
        if machine.role == "gateway":
            flags = [f"--warmup={WARMUP_SECONDS}s", f"--duration={seconds}s", *bench_flags]
            run_echo_generator(machine, name, start_time, flags)
        else:
            time.sleep(max(0, start_time + WARMUP_SECONDS + seconds + DRAIN_SECONDS - time.time()))
