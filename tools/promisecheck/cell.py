"""One cell of the cluster under test, and the operator's procedures for it."""

import json
from typing import Any

from machines.disk_faults import delete_directory
from machines.nodes import wait_until

from .nodes import SUBNET, Node
from .record import RECOVERY_TIMEOUT_SECONDS, Record

# The volumes and failure domains of each cell. They give the shapes 4+3, 3+3 and 3+2, with one volume to spare.
CELL_SIZES = [(8, 4), (7, 3), (6, 6)]
HOSTS_PER_CELL = 50
COORDINATOR_FLAGS = ["--deletion-grace=5s", "--volume-lost-timeout=30s", "--root-key-file=config/root.key"]
COORDINATOR_FLAGS += ["--metadata-cache-size=64MiB"]


class Cell:
    """3 coordinators and their volumes. The constructor generates the cell's files with 'zalstore init'."""

    def __init__(self, record: Record, number: int) -> None:
        self.record, self.number = record, number
        self.manifest_file = f"config/cell-{number}/cluster.json" if number else "config/cluster.json"
        # These select the cell in a command. They change once it is one of several.
        self.flags = [f"--cluster={self.manifest_file}"]
        first_host = HOSTS_PER_CELL * number
        addresses = [f"{SUBNET}.{first_host + 10 + index}:7100" for index in range(3)]
        self.coordinator_addresses = ",".join(addresses)
        cell_flags = [f"--cell={number}"] if number else []
        record.run_command("init", "--dir=config", f"--coordinator-addresses={self.coordinator_addresses}", *cell_flags)
        self.coordinators = [
            self.create_node("coordinator", index, address, *COORDINATOR_FLAGS)
            for index, address in enumerate(addresses)
        ]
        volume_count, domain_count = CELL_SIZES[number]
        self.volumes = []
        for index in range(volume_count):
            address = f"{SUBNET}.{first_host + 20 + index}:7200"
            domain_flag = f"--failure-domain=rack-{index % domain_count}"
            self.volumes.append(self.create_node("volume", index, address, domain_flag))
        self.nodes = self.coordinators + self.volumes
        # The last known leader.
        self.leader = self.coordinators[0]

    def create_node(self, role: str, index: int, address: str, *flags: str) -> Node:
        all_flags = [f"--cluster={self.manifest_file}", f"--secret-file=config/{role}.secret", *flags]
        name = f"cell-{self.number}-{role}-{index}"
        return Node(self.record.directory, role, name, address, self.record.binary, all_flags)

    def start_nodes(self) -> None:
        for node in self.nodes:
            node.start_process()
        self.wait_until_volumes_are_writable()
        self.wait_until_healthy()

    def run_command(self, *arguments: str) -> str:
        return self.record.run_command(*arguments, *self.flags)

    def get_status(self) -> Any:
        return json.loads(self.record.try_command("status", "--json", *self.flags).stdout or "{}")

    def wait_until_healthy(self) -> None:
        self.run_command("status", f"--wait={RECOVERY_TIMEOUT_SECONDS}s")

    def wait_until_volumes_are_writable(self) -> None:
        def are_writable() -> bool:
            volumes = self.get_status().get("volumes") or []
            return sum(volume["state"] == "writable" for volume in volumes) == len(self.volumes)

        wait_until(are_writable, f"all volumes of cell {self.number} are writable", RECOVERY_TIMEOUT_SECONDS)

    def repair_disks(self, nodes: list[Node]) -> None:
        """Remove all latent damage from nodes, so that others may lose data within the fault bounds."""
        for node in nodes:
            node.stop_process()
            delete_directory(node.old_copy)
            if node.role == "coordinator":
                delete_directory(node.data_directory)
            node.start_process()
        self.wait_until_healthy()
        self.record.repeat_command("fsck", "--deep", "--repair", *self.flags)
        # A volume that has lost both copies of its identity retains its replicas. --force skips the replaced disks.
        if any(volume["retaining"] for volume in self.get_status()["volumes"]):
            self.record.repeat_command("retained", "release", "--yes", "--force", *self.flags)
        for volume in self.get_status()["volumes"]:
            if volume["state"] == "lost":
                self.record.repeat_command("volume", "remove", "--yes", str(volume["id"]), *self.flags)
        self.wait_until_healthy()
