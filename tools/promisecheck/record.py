"""The record of a run: its events, its commands and its failed checks."""

import os
import subprocess
import time
from collections import Counter
from pathlib import Path

from machines.nodes import wait_until

RECOVERY_TIMEOUT_SECONDS = 300


class Record:
    """Writes events.txt and commands.log in directory. Commands run with self.binary."""

    def __init__(self, directory: Path, binary: Path) -> None:
        self.directory, self.binary = directory, binary
        self.failures: list[str] = []
        self.fault_counts: Counter[str] = Counter()

    def record_event(self, message: str) -> None:
        with open(self.directory / "events.txt", "a") as events:
            print(f"{time.time():.3f} {time.strftime('%T')} load={os.getloadavg()[0]:.0f} {message}", file=events)

    def record_fault(self, kind: str, details: str) -> None:
        self.fault_counts[kind] += 1
        self.record_event(f"{kind} {details}")

    def record_check(self, has_passed: bool, description: str) -> None:
        message = f"{'PASS' if has_passed else 'FAIL'}: {description}"
        print(message, flush=True)
        self.record_event(message)
        if not has_passed:
            self.failures.append(description)

    def record_counts(self, description: str, counts: Counter[str], names: list[str]) -> None:
        """Record a check that passes if counts is positive for all of names."""
        details = ", ".join(f"{name}: {counts[name]}" for name in names)
        self.record_check(all(counts[name] for name in names), f"{description} ({details})")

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
