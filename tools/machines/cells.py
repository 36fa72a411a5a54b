"""Forms a namespace of several cells with the commands of docs/cells.md."""

import shutil
from pathlib import Path

from . import nodes
from .layout import Machine, MeasurementError, run_checked_command

SLOT_COUNT = 4096


def write_configuration(machine: Machine) -> None:
    """Run 'zalstore init' for every cell. Run it once, and copy configuration_directory to all machines."""
    layout = machine.layout
    if not layout.configuration_directory:
        raise MeasurementError("the layout has no configuration_directory")
    command = [f"{layout.binary_directory}/zalstore", "init", "--dir", layout.configuration_directory]
    for cell in range(layout.cell_count):
        addresses = layout.format_coordinator_addresses(cell)
        run_checked_command([*command, f"--cell={cell}", "--coordinator-addresses", addresses])


def get_backup_directory(machine: Machine) -> Path:
    """Return a directory that 'start --wipe' deletes together with the cluster whose backups it contains."""
    return machine.data_directory / "nodes" / "backups"


def get_slot_range(cell: int, cell_count: int) -> range:
    return range(cell * SLOT_COUNT // cell_count, (cell + 1) * SLOT_COUNT // cell_count)


def move_slots(machine: Machine, slots: range, destination_cell: int) -> None:
    flags = [f"--slots={slots[0]}-{slots[-1]}", f"--to={destination_cell}"]
    machine.run_zalstore("cell", "move", "--yes", *flags, f"--backup-dir={get_backup_directory(machine)}")


def form_cells(machine: Machine) -> None:
    """On the first gateway machine, add all cells to cell 0 and assign them equal slot ranges."""
    if (machine.role, machine.index) != ("gateway", 0):
        return
    layout, backup_directory = machine.layout, get_backup_directory(machine)
    backup_directory.mkdir(exist_ok=True)
    # 'cell add' writes cluster IDs to its manifest, with which a wiped cluster would not start, so it gets a copy.
    manifest_copy = backup_directory.parent / "cluster.json"
    for cell in range(1, layout.cell_count):
        if not manifest_copy.exists():
            shutil.copyfile(layout.get_manifest_path(0), manifest_copy)
        nodes.wait_until_cell_writable(machine, cell)
        command = [f"{layout.binary_directory}/zalstore", "cell", "add", str(cell), str(layout.get_manifest_path(cell))]
        flags = [f"--cluster={manifest_copy}", f"--secret-file={layout.secret_file}"]
        run_checked_command([*command, *flags, f"--backup-dir={backup_directory}", "--yes"])
    for cell in range(1, layout.cell_count):
        move_slots(machine, get_slot_range(cell, layout.cell_count), cell)
    machine.run_zalstore("status", f"--wait={nodes.TIMEOUT_SECONDS}s")
    print(machine.run_zalstore("cell", "list"), end="")
