"""The layout file, and the addresses and paths that follow from it."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

ROLES = ("coordinator", "non-voting", "volume", "gateway")
CELL_ROLES = ("coordinator", "volume")
ECHO_PORT_OFFSET = 99


class MeasurementError(Exception):
    """A failure that is reported without a traceback."""


@dataclass(frozen=True)
class Layout:
    """The fields of the layout file, a JSON object. Only the paths may differ between machines."""

    hosts: dict[str, list[str]]  # By role. Without zone_count, each volume host is a failure domain.
    binary_directory: str  # Contains zalstore and historycheck.
    secret_file: str
    data_directory: str
    output_directory: str
    node_flags: dict[str, list[str]]  # By role.
    volumes_per_machine: int = 15
    base_port: int = 7100  # Each node of a machine takes two ports.
    listen_host: str = ""  # Defaults to the machine's entry in hosts.
    preload_seconds: float = 4  # Time for the generators to write their initial keys.
    min_in_doubt_count: int = 5000
    fault_time_scale: float = 1  # Below 1, shortens the failure scenario for a rehearsal.
    cell_count: int = 1  # The coordinator hosts and the volume hosts are divided into this many consecutive groups.
    zone_count: int = 0  # If positive, each cell's hosts are assigned to this many failure domains, round-robin.
    configuration_directory: str = ""  # Output of the 'configure' subcommand. Required if cell_count exceeds 1.

    def __post_init__(self) -> None:
        for role in CELL_ROLES:
            host_count = len(self.hosts.get(role, []))
            if self.cell_count < 1 or host_count % self.cell_count:
                raise ValueError(f"cell_count is {self.cell_count}, expected a divisor of {host_count} {role} hosts")
        if self.cell_count > 1 and (not self.configuration_directory or self.hosts.get("non-voting")):
            raise ValueError(f"cell_count {self.cell_count} requires configuration_directory and no non-voting hosts")

    def list_cell_hosts(self, role: str, cell: int) -> list[str]:
        host_count = len(self.hosts[role]) // self.cell_count
        return self.hosts[role][cell * host_count : (cell + 1) * host_count]

    def format_coordinator_addresses(self, cell: int) -> str:
        return ",".join(f"{host}:{self.base_port}" for host in self.list_cell_hosts("coordinator", cell))

    def get_manifest_path(self, cell: int) -> Path:
        return Path(self.configuration_directory, f"cell-{cell}" if cell else "", "cluster.json")


def read_layout(path: Path) -> Layout:
    try:
        return Layout(**json.loads(path.read_bytes()))
    except (TypeError, ValueError) as error:
        raise MeasurementError(f"parse {path}: {error}") from error


class Machine:
    """The machine on which this script runs."""

    def __init__(self, layout: Layout, role: str, index: int) -> None:
        if not 0 <= index < len(layout.hosts.get(role, [])):
            raise MeasurementError(f"the layout has no {role} host with index {index}")
        self.layout, self.role, self.index = layout, role, index
        self.host = layout.hosts[role][index]
        self.subcommand = "coordinator" if role == "non-voting" else role
        self.address = f"{self.host}:{layout.base_port}"
        self.node_count = layout.volumes_per_machine if role == "volume" else 1
        # Linux reuses ports in TIME_WAIT only for loopback addresses.
        local_host = "127.0.0.1" if layout.listen_host == "0.0.0.0" else self.host
        self.gateway_url = f"http://{local_host}:{layout.base_port}"
        self.echo_url = f"http://{local_host}:{layout.base_port + ECHO_PORT_OFFSET}"
        self.monitoring_url = f"http://{local_host}:{layout.base_port + 1}"
        self.data_directory = Path(layout.data_directory)
        self.output_directory = Path(layout.output_directory)
        self.cell = 0  # Gateways start from cell 0, and discover the other cells.
        self.zone: int | None = None
        if role in CELL_ROLES:
            self.cell, index_in_cell = divmod(index, len(layout.hosts[role]) // layout.cell_count)
            self.zone = index_in_cell % layout.zone_count if layout.zone_count else None

    def build_command(self, *arguments: str, program: str = "zalstore", cell: int = 0) -> list[str]:
        """Return a command line that connects to the coordinators of cell."""
        layout = self.layout
        if layout.configuration_directory and program == "zalstore":
            flags = ["--cluster", str(layout.get_manifest_path(cell))]
        else:
            flags = ["--coordinator-addresses", layout.format_coordinator_addresses(cell)]
        return [f"{layout.binary_directory}/{program}", *arguments, *flags, "--secret-file", layout.secret_file]

    def run_zalstore(self, *arguments: str, cell: int = 0) -> str:
        return run_checked_command(self.build_command(*arguments, cell=cell))


def run_checked_command(command: list[str]) -> str:
    """Return the standard output of command, or raise MeasurementError if its exit code is not 0."""
    result = subprocess.run(command, input="", capture_output=True, text=True)
    if result.returncode != 0:
        raise MeasurementError(result.stderr.strip())
    return result.stdout
