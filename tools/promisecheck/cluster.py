"""The cluster under test, its operator's procedures and the record of failed checks."""

import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

from machines.disk_faults import delete_directory
from machines.nodes import wait_until

from .nodes import SUBNET, Node, Process

VOLUME_COUNT = 8
FAILURE_DOMAIN_COUNT = 4
RECOVERY_TIMEOUT_SECONDS = 300


class Cluster:
    """3 coordinators, VOLUME_COUNT volumes and 2 gateways. Commands run with self.binary."""

    def __init__(self, directory: Path, binary: Path) -> None:
        self.directory, self.binary = directory, binary
        self.failures: list[str] = []
        self.mirrors: list[Process] = []
        addresses = [f"{SUBNET}.{10 + index}:7100" for index in range(3)]
        self.coordinator_addresses = ",".join(addresses)
        self.run_command("init", "--dir=config", f"--coordinator-addresses={self.coordinator_addresses}")
        os.environ["ZALSTORE_CLUSTER"] = f"{directory}/config/cluster.json"

        def create_node(role: str, index: int, address: str, secret_name: str, *flags: str) -> Node:
            return Node(directory, role, index, address, binary, [f"--secret-file=config/{secret_name}.secret", *flags])

        flags = ["--deletion-grace=5s", "--volume-lost-timeout=30s", "--root-key-file=config/root.key"]
        self.coordinators = [
            create_node("coordinator", index, address, "coordinator", *flags) for index, address in enumerate(addresses)
        ]
        self.volumes = []
        for index in range(VOLUME_COUNT):
            domain_flag = f"--failure-domain=rack-{index % FAILURE_DOMAIN_COUNT}"
            self.volumes.append(create_node("volume", index, f"{SUBNET}.{20 + index}:7200", "volume", domain_flag))
        self.gateways = [
            create_node("gateway", index, f"{SUBNET}.{40 + index}:9000", "client", "--cache-size=16MiB")
            for index in range(2)
        ]
        self.nodes = self.coordinators + self.volumes + self.gateways

    def record_event(self, message: str) -> None:
        with open(self.directory / "events.txt", "a") as events:
            print(f"{time.time():.2f} {time.strftime('%T')} load={os.getloadavg()[0]:.0f} {message}", file=events)

    def record_check(self, has_passed: bool, description: str) -> None:
        message = f"{'PASS' if has_passed else 'FAIL'}: {description}"
        print(message, flush=True)
        self.record_event(message)
        if not has_passed:
            self.failures.append(description)

    def try_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.binary), *arguments]
        result = subprocess.run(command, input="", capture_output=True, text=True, timeout=2 * RECOVERY_TIMEOUT_SECONDS)
        self.record_event(f"command exit={result.returncode} {' '.join(arguments)}")
        with open(self.directory / "commands.log", "a") as log:
            print(f"{time.strftime('%T')} $ {' '.join(arguments)}\n{result.stdout}{result.stderr}", file=log)
        return result

    def run_command(self, *arguments: str) -> str:
        """Return the standard output of a zalstore command, or raise if it fails."""
        result = self.try_command(*arguments)
        if result.returncode:
            last_line = result.stderr.strip().rpartition("\n")[2]
            raise RuntimeError(f"'{' '.join(arguments)}' exited with {result.returncode}: {last_line}")
        return result.stdout

    def repeat_command(self, *arguments: str) -> None:
        """Repeat a zalstore command until it succeeds, for up to RECOVERY_TIMEOUT_SECONDS."""
        description = f"'{' '.join(arguments)}' succeeds"
        wait_until(lambda: self.try_command(*arguments).returncode == 0, description, RECOVERY_TIMEOUT_SECONDS)

    def wait_until_healthy(self) -> None:
        self.run_command("status", f"--wait={RECOVERY_TIMEOUT_SECONDS}s")

    def get_status(self) -> Any:
        return json.loads(self.try_command("status", "--json").stdout or "{}")

    def wait_until_volumes_are_writable(self) -> None:
        def are_writable() -> bool:
            volumes = self.get_status().get("volumes") or []
            return sum(volume["state"] == "writable" for volume in volumes) == VOLUME_COUNT

        wait_until(are_writable, "all volumes are writable", RECOVERY_TIMEOUT_SECONDS)

    def start_gateways(self) -> None:
        for node in self.gateways:
            node.start_process()
            wait_until(node.is_ready, f"{node.name} is ready")

    def upgrade_nodes(self, binary: Path, destination: Process) -> None:
        """Follow "Restart or upgrade" in docs/operations.md. The mirrors' destination keeps its cluster version."""
        self.run_command("backup", "data/before-upgrade.zbak")
        self.binary = binary
        for process in [*self.nodes, destination, *self.mirrors]:
            self.record_event(f"upgrade {process.name}")
            if not process.is_running():
                self.record_check(False, f"{process.describe_exit()} before its upgrade")
            process.binary = binary
            process.restart_process()
            self.wait_until_healthy()
        self.run_command("cluster-version", "raise", "--yes")
        self.run_command("backup", "data/after-raise.zbak")
        version = self.get_status()["cluster_version"]
        self.record_check(version > 1, f"upgrade under load, and raise to cluster version {version}")

    def repair_disks(self, nodes: list[Node]) -> None:
        """Remove all latent damage from nodes, so that others may lose data within the fault bounds."""
        for node in nodes:
            node.stop_process()
            delete_directory(node.old_copy)
            if node.role == "coordinator":
                delete_directory(node.data_directory)
            node.start_process()
        self.wait_until_healthy()
        self.repeat_command("fsck", "--deep", "--repair")
        # A volume that has lost both copies of its identity retains its replicas. --force skips the replaced disks.
        if json.loads(self.run_command("fsck", "--json"))["is_retaining"]:
            self.run_command("retained", "release", "--yes", "--force")
        for volume in self.get_status()["volumes"]:
            if volume["state"] == "lost":
                self.repeat_command("volume", "remove", "--yes", str(volume["id"]))
        self.wait_until_healthy()
