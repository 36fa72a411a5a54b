"""Adds cells and keeps moving slots, by the procedures of docs/cells.md."""

import json
import random
import re
import threading
import time
from collections import Counter

from .cluster import BACKUP_DIRECTORY, Cluster
from .nodes import Process

SLOT_COUNT = 4096
MOVED_SLOT_COUNTS = (32, 512)
MOVE_TIMEOUT_SECONDS = 600
CANCELLATION_PROBABILITY = 0.2
MAX_CANCELLATION_DELAY_SECONDS = 2
BACKUP_FLAG = f"--backup-dir={BACKUP_DIRECTORY}"
# No fault within the bounds may cause these errors of 'cell move'.
WRONG_ERROR_PATTERN = r"copy differs from the source|the source has lost content"


class SlotMover:
    """Each call of take_step adds a cell or finishes a move. Faults may signal self.command meanwhile."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.generator = cluster, random.Random(f"{seed} moves")
        self.command = Process(cluster.directory, "move", cluster.binary, [])
        self.owners = [0] * SLOT_COUNT
        self.has_added_cells = threading.Event()
        cell_count = len(cluster.cells)
        shares = [range(SLOT_COUNT * n // cell_count, SLOT_COUNT * (n + 1) // cell_count) for n in range(cell_count)]
        self.first_moves = list(enumerate(shares))[1:]
        self.move_count = 0

    def take_step(self) -> None:
        if not self.has_added_cells.is_set():
            self.add_cells()
        elif self.first_moves:
            self.move_slots(*self.first_moves[0])
            del self.first_moves[0]
        else:
            slot_counts = Counter(self.owners)
            destination = min((cell.number for cell in self.cluster.cells), key=lambda number: slot_counts[number])
            first_slot = self.generator.choice([slot for slot, owner in enumerate(self.owners) if owner != destination])
            end_slot = min(first_slot + self.generator.randint(*MOVED_SLOT_COUNTS), SLOT_COUNT)
            self.move_slots(destination, range(first_slot, end_slot))

    def add_cells(self) -> None:
        for cell in self.cluster.cells[1:]:
            self.cluster.repeat_command("cell", "add", str(cell.number), cell.manifest_file, "--yes", BACKUP_FLAG)
        for cell in self.cluster.cells:
            cell.flags = [f"--cell={cell.number}"]
        self.has_added_cells.set()

    def move_slots(self, destination: int, slots: range) -> None:
        """Repeat the move until it succeeds, and try to cancel some of its runs."""
        cluster, command = self.cluster, self.command
        command.arguments = ["cell", "move", f"--slots={slots[0]}-{slots[-1]}", f"--to={destination}", "--yes"]
        command.arguments += [BACKUP_FLAG, *self.generator.choice([[], ["--rate=4MB/s"]])]
        description, deadline = " ".join(command.arguments[:4]), time.monotonic() + MOVE_TIMEOUT_SECONDS
        while True:
            cluster.record_event(description)
            command.start_process()
            if self.generator.random() < CANCELLATION_PROBABILITY:
                time.sleep(self.generator.uniform(0, MAX_CANCELLATION_DELAY_SECONDS))
                cluster.try_command("cell", "cancel")
            assert command.launcher
            exit_code = command.launcher.wait(MOVE_TIMEOUT_SECONDS)
            cluster.record_event(f"move-end exit={exit_code}")
            if exit_code == 0:
                break
            if time.monotonic() > deadline:
                raise RuntimeError(f"'{description}' has not succeeded within {MOVE_TIMEOUT_SECONDS} s; see move.log")
            time.sleep(1)
        self.owners[slots.start : slots.stop] = [destination] * len(slots)
        self.move_count += 1

    def check_moves(self) -> None:
        """Check that the first moves have finished, that each slot has the expected owner, and that no copy remains."""
        cluster, output = self.cluster, (self.cluster.directory / "move.log").read_text()
        cancellation_count = output.count("the move has been cancelled")
        description = f"{self.move_count} moves, with {cancellation_count} cancellations, include the first ones"
        cluster.record_check(not self.first_moves, description)
        actual_slots = []
        for cell in json.loads(cluster.run_command("cell", "list", "--json"))["cells"]:
            for phase, ranges in cell["slots"].items():
                for first, last in re.findall(r"(\d+)(?:-(\d+))?", ranges):
                    actual_slots += [(slot, cell["cell"], phase) for slot in range(int(first), int(last or first) + 1)]
        expected_slots = [(slot, owner, "owned") for slot, owner in enumerate(self.owners)]
        cluster.record_check(sorted(actual_slots) == expected_slots, "each slot has its expected owner and no copy")
        errors = re.findall(WRONG_ERROR_PATTERN, output)
        cluster.record_check(not errors, f"errors of 'cell move' that no fault explains: {errors}")
