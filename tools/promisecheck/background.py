"""Threads whose failures fail the run."""

import threading
import traceback
from collections.abc import Callable

from .record import Record


class BackgroundTask:
    """Calls action repeatedly, with a pause of interval_seconds, until stop_task or an exception."""

    def __init__(self, record: Record, action: Callable[[], None], interval_seconds: float) -> None:
        self.record, self.action, self.interval_seconds = record, action, interval_seconds
        self.is_stopping = threading.Event()
        self.thread = threading.Thread(target=self.repeat_action, daemon=True)
        self.thread.start()

    def repeat_action(self) -> None:
        try:
            while not self.is_stopping.wait(self.interval_seconds):
                self.action()
        except Exception as error:
            traceback.print_exc()
            self.record.record_check(False, f"a background task ended early: {error}")

    def stop_task(self) -> None:
        """Return once the current call of the action has."""
        self.is_stopping.set()
        self.thread.join()
