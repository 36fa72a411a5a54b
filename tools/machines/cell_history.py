"""Records a history during slot moves and conversions, and stops the nodes of one zone."""

import json
import re
import time
from concurrent.futures import Future, ThreadPoolExecutor

from . import cells, load, nodes, procedures
from .layout import Machine, MeasurementError

MOVED_SLOTS = range(1024)
HISTORY_BUCKET_COUNT = 3
STEP_INTERVAL_SECONDS = 5
MOVE_RETRY_TIMEOUT_SECONDS = 300
# No fault within the bounds may cause these errors of 'cell move'.
FATAL_MOVE_ERROR_PATTERN = re.compile("copy differs from the source|the source has lost content")


def list_history_buckets(machine: Machine) -> set[str]:
    return {entry["bucket"] for entry in load.list_entries(machine) if entry["bucket"].startswith("history-")}


def add_transition_rules(machine: Machine, existing_buckets: set[str]) -> None:
    """Add a transition rule to each bucket that historycheck creates."""
    expected_count = len(existing_buckets) + HISTORY_BUCKET_COUNT
    nodes.wait_until(lambda: len(list_history_buckets(machine)) >= expected_count, "historycheck has created buckets")
    time.sleep(STEP_INTERVAL_SECONDS)  # historycheck sets its expiry rules after it has created the bucket.
    flags = ["--all-keys", "--min-size=64KiB", "--transition-after=1s", "--transition-noncurrent-after=1s", "--yes"]
    for bucket in list_history_buckets(machine) - existing_buckets:
        machine.run_zalstore("bucket", "lifecycle", "add", bucket, "convert", *flags)


def move_slots_with_retries(machine: Machine, destination_cell: int) -> None:
    def try_move() -> bool:
        try:
            cells.move_slots(machine, MOVED_SLOTS, destination_cell)
        except MeasurementError as error:
            if FATAL_MOVE_ERROR_PATTERN.search(str(error)):
                raise
            print(f"{time.time():.2f} move to cell {destination_cell} failed: {str(error).splitlines()[-1:]}")
            time.sleep(STEP_INTERVAL_SECONDS)
            return False
        return True

    nodes.wait_until(try_move, f"the move to cell {destination_cell} succeeds", MOVE_RETRY_TIMEOUT_SECONDS)
    print(f"{time.time():.2f} moved {len(MOVED_SLOTS)} slots to cell {destination_cell}", flush=True)


def run_moves_and_backups(machine: Machine, checker: Future[None], deadline: float) -> tuple[int, int]:
    """Return the number of moves and the highest observed number of stripes.

    MOVED_SLOTS alternate between cells 1 and 0 until deadline, and end in cell 0. Backups, which free former replicas,
    continue until checker is done.
    """
    move_count = max_stripe_count = 0
    while not checker.done() or move_count % 2:
        status = json.loads(procedures.run_command(machine, "status", "--json") or "{}")
        max_stripe_count = max(max_stripe_count, status.get("stripes", {}).get("chunk_count", 0))
        if time.monotonic() < deadline or move_count % 2:
            move_count += 1
            move_slots_with_retries(machine, move_count % 2)
        procedures.run_command(machine, "backup", f"--dir={cells.get_backup_directory(machine)}", "--keep=2")
        time.sleep(STEP_INTERVAL_SECONDS)
    return move_count, max_stripe_count


def record_cell_history(machine: Machine, name: str, seconds: int) -> None:
    """On the first gateway machine, run historycheck while slots move and objects are converted to stripes."""
    layout = machine.layout
    if not 2 <= layout.cell_count <= cells.SLOT_COUNT // len(MOVED_SLOTS):
        raise MeasurementError(f"cell_count is {layout.cell_count}, expected 2 to 4")
    if (machine.role, machine.index) != ("gateway", 0):
        return
    for cell in (0, 1):
        if not json.loads(machine.run_zalstore("status", "--json", f"--cell={cell}"))["stripes"]["shape"]:
            raise MeasurementError(f"no stripe shape fits the volumes of cell {cell}; increase volumes_per_machine")
    gateway_urls = ",".join(f"http://{host}:{layout.base_port}" for host in layout.hosts["gateway"])
    flags = [f"-gateways={gateway_urls}", f"-duration={seconds}s", "-moves-slots", "-max-outage=30s"]
    flags += ["-workers=9", "-feature-workers=9", "-conversion-workers=3", "-large-write-interval=60s"]
    flags += ["-think-time=20ms", f"-output={machine.data_directory}/{name}.history.jsonl.gz"]
    command = machine.build_command(*flags, program="historycheck")
    existing_buckets, deadline = list_history_buckets(machine), time.monotonic() + seconds
    with ThreadPoolExecutor() as executor:
        checker = executor.submit(load.run_with_log, machine, command, f"{name}.history.log")
        add_transition_rules(machine, existing_buckets)
        move_count, max_stripe_count = run_moves_and_backups(machine, checker, deadline)
    print(json.dumps({"move_count": move_count, "max_stripe_count": max_stripe_count}))
    checker.result()
    if not move_count or not max_stripe_count:
        raise MeasurementError(f"move_count is {move_count} and max_stripe_count is {max_stripe_count}, expected > 0")


def run_zone_outage(machine: Machine, zone: int, seconds: int) -> None:
    """Kill the coordinators and volumes of ZONE in all cells, and restart them after SECONDS."""
    if not 0 <= zone < machine.layout.zone_count:
        raise MeasurementError(f"zone is {zone}, expected 0 <= zone < zone_count ({machine.layout.zone_count})")
    if machine.zone == zone:
        nodes.stop_nodes(machine)
        print(f"{time.time():.2f} killed the nodes of {machine.host}", flush=True)
        time.sleep(seconds)
        nodes.start_nodes(machine, wipe=False)
        print(f"{time.time():.2f} restarted the nodes of {machine.host}")
