"""The cluster under test: its cells, gateways and mirrors."""

import json
import os
from pathlib import Path

from machines.nodes import wait_until

from .cell import Cell
from .nodes import SUBNET, Node, Process
from .record import RECOVERY_TIMEOUT_SECONDS, Record

BACKUP_DIRECTORY = "data/backups"
# A cache can hide unreadable content, so one gateway has none.
GATEWAY_CACHE_SIZES = ["16MiB", "0"]


class Cluster(Record):
    """Cell 0 and 2 gateways, to which start_cell adds further cells."""

    def __init__(self, directory: Path, binary: Path) -> None:
        super().__init__(directory, binary)
        self.cells = [Cell(self, 0)]
        os.environ["ZALSTORE_CLUSTER"] = f"{directory}/config/cluster.json"
        self.mirrors: list[Process] = []
        self.gateways = []
        for index, cache_size in enumerate(GATEWAY_CACHE_SIZES):
            flags = ["--secret-file=config/client.secret", f"--cache-size={cache_size}"]
            gateway = Node(directory, "gateway", f"gateway-{index}", f"{SUBNET}.{40 + index}:9000", binary, flags)
            # The previous release ignores the variable, but would refuse the flag.
            gateway.command_prefix += ["env", f"ZALSTORE_FAILURE_DOMAIN=rack-{index}"]
            self.gateways.append(gateway)

    def list_nodes(self) -> list[Node]:
        return [node for cell in self.cells for node in cell.nodes] + self.gateways

    def start_cell(self) -> None:
        """Start the nodes of the next cell, which is a separate cluster until 'cell add'."""
        cell = Cell(self, len(self.cells))
        cell.start_nodes()
        self.cells.append(cell)

    def start_gateways(self) -> None:
        for node in self.gateways:
            node.start_process()
            wait_until(node.is_ready, f"{node.name} is ready")

    def create_access_key(self, name: str) -> tuple[str, str]:
        """Return the ID and the secret of a new key with all actions of the present cluster version."""
        key = json.loads(self.run_command("key", "create", name, "--allow=*=all", "--json"))
        return key["access_key_id"], key["secret_access_key"]

    def wait_until_healthy(self) -> None:
        self.run_command("status", f"--wait={RECOVERY_TIMEOUT_SECONDS}s")

    def raise_version(self) -> None:
        """Follow the last steps of "Restart or upgrade" in docs/operations.md."""
        previous_version = self.cells[0].get_status()["cluster_version"]
        self.run_command("cluster-version", "raise", "--yes")
        self.run_command("backup", "data/after-raise.zbak")
        version = self.cells[0].get_status()["cluster_version"]
        description = f"upgrade under load and faults, and raise from cluster version {previous_version} to {version}"
        self.record_check(version > previous_version, description)
