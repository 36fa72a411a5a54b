"""A backup, further writes, a move, the loss of one cell's coordinators, and docs/disaster-recovery.md."""

import hashlib
import io
import json
import random
import re
import time
from pathlib import Path

from machines.disk_faults import delete_directory

from . import conversions, locks
from .cell import Cell
from .cluster import BACKUP_DIRECTORY, Cluster
from .moves import BACKUP_FLAG, SlotMover
from .notifications import Webhook
from .objects import Content, Endpoint, Snapshot, check_equality, get_client, read_snapshot, select_current_objects

BUCKETS = ["restore-plain", "restore-versioned"]
LARGE_OBJECT_BYTES = 9 << 20
RECLAMATION_SECONDS = 10
MOVED_SLOT_COUNT = 400
CONTENT_REFUSAL_PATTERN = r'^"([^/]+)/(.+)" is unchanged: .*a put would destroy its present content'


def put_objects(endpoint: Endpoint, indexes: range) -> dict[tuple[str, str], Content]:
    """Write a key for each index to each of BUCKETS. Some are multi-chunk puts or multipart uploads."""
    client, generator, contents = get_client(endpoint), random.Random(indexes.start), {}
    for bucket in BUCKETS:
        for index in indexes:
            key = f"photo-{index}"
            body = generator.randbytes(LARGE_OBJECT_BYTES if index % 25 < 2 else generator.randint(1, 2 << index % 19))
            if index % 25 == 0:
                client.upload_fileobj(io.BytesIO(body), bucket, key)
                response = client.head_object(Bucket=bucket, Key=key)
            else:
                response = client.put_object(Bucket=bucket, Key=key, Body=body)
            contents[bucket, key] = Content(response["ETag"].strip('"'), hashlib.sha256(body).hexdigest())
    return contents


def create_buckets(endpoint: Endpoint) -> dict[tuple[str, str], Content]:
    """Create and fill BUCKETS, and return their objects."""
    for bucket in BUCKETS:
        get_client(endpoint).create_bucket(Bucket=bucket)
    get_client(endpoint).put_bucket_versioning(Bucket=BUCKETS[1], VersioningConfiguration={"Status": "Enabled"})
    return put_objects(endpoint, range(50))


def restore_cell(cluster: Cluster, cell: Cell) -> str:
    """Follow steps 1 to 3 of "Restore one of several cells", and return the cell's new cluster ID."""
    # The manual defines the latest backup only among the names with one cell and cluster ID.
    name_pattern = f"cell-{cell.number}-{cell.get_status()['cluster_id']}-*.zbak"
    for node in cell.coordinators:
        node.stop_process()
        delete_directory(node.data_directory)
    first, latest_backup = cell.coordinators[0], max(Path(BACKUP_DIRECTORY).glob(name_pattern))
    flags = [f"--data-dir={first.data_directory}", f"--advertise={first.address}", "--yes", "--json"]
    cluster_id: str = json.loads(cell.run_command("restore", str(latest_backup), *flags))["cluster_id"]
    for node in cell.coordinators:
        node.start_process()
    for node in cell.volumes:
        node.arguments.append(f"--move-to-cluster={cluster_id}")
        node.restart_process()
    cell.wait_until_volumes_are_writable()
    cluster.run_command("cell", "reconcile", "--yes")
    cluster.run_command("backup", f"--dir={BACKUP_DIRECTORY}")
    return cluster_id


def reinstate_writes(cluster: Cluster, cell: Cell, lines: dict[tuple[str, str], str]) -> None:
    """Reinstate lines, and force only those that are refused because their key's present content still exists."""
    Path("confirmed.json").write_text("".join(lines.values()))
    result = cluster.try_command("retained", "reinstate", "confirmed.json", "--yes", *cell.flags)
    if result.returncode == 0:
        return
    refused_names = re.findall(CONTENT_REFUSAL_PATTERN, result.stderr, re.MULTILINE)
    # The manual permits --force only in a bucket that had no versioning after the backup.
    forced_lines = [lines[bucket, key] for bucket, key in refused_names if bucket == BUCKETS[0]]
    if f"only {len(lines) - len(forced_lines)} of {len(lines)} objects were reinstated" not in result.stderr:
        raise RuntimeError(f"'retained reinstate' failed for a reason that does not permit --force: {result.stderr}")
    cluster.record_event(f"force the reinstatement of {len(forced_lines)} of {len(lines)} objects")
    Path("forced.json").write_text("".join(forced_lines))
    cell.run_command("retained", "reinstate", "forced.json", "--yes", "--force")


def recover_writes(cluster: Cluster, cell: Cell, acknowledged: dict[tuple[str, str], Content]) -> None:
    """Follow steps 1 and 2 of "Recover writes after a restore", with acknowledged as the application's records."""
    result = cluster.try_command("retained", "recover", *cell.flags)
    cluster.record_check(result.returncode == 0, f"'retained recover' exits with {result.returncode}")
    confirmed_lines = {}
    for line in result.stdout.splitlines():
        write = json.loads(line)
        name = write["bucket"], write["key"]
        if write["state"] == "recovered" and name in acknowledged and write["etag"] == acknowledged[name].etag:
            confirmed_lines[name] = line + "\n"
    cluster.record_check(bool(confirmed_lines), f"{len(confirmed_lines)} later writes were recovered")
    reinstate_writes(cluster, cell, confirmed_lines)


def check_restore(mover: SlotMover, webhook: Webhook, cell: Cell, endpoint: Endpoint, before: Snapshot) -> None:
    """Check that a restore of cell loses no acknowledged object or lock. before is the present state of all buckets."""
    cluster, buckets = mover.cluster, sorted({version.bucket for version in before})
    # The manual says to repeat a backup that follows a volume's removal.
    cluster.repeat_command("backup", f"--dir={BACKUP_DIRECTORY}")
    later_writes = put_objects(endpoint, range(25, 100))
    conversions.put_s3_rules(endpoint, BUCKETS)
    conversions.wait_until_converted(endpoint, BUCKETS)
    deleted_names = [(bucket, f"photo-{index}") for bucket in BUCKETS for index in range(10)]
    expected = select_current_objects(before, buckets) | later_writes
    for bucket, key in deleted_names:
        get_client(endpoint).delete_object(Bucket=bucket, Key=key)
        del expected[bucket, key]
    # The backup then owns slots whose replicas the cell has dropped.
    first_slot = mover.owners.index(cell.number)
    end_slot = [slot for slot, owner in enumerate(mover.owners) if owner == cell.number][:MOVED_SLOT_COUNT][-1] + 1
    mover.move_slots((cell.number + 1) % len(cluster.cells), range(first_slot, end_slot))
    time.sleep(RECLAMATION_SECONDS)

    earlier_event_count = len(webhook.events)
    cluster_id = restore_cell(cluster, cell)
    for bucket, key in deleted_names:
        get_client(endpoint).delete_object(Bucket=bucket, Key=key)
    recover_writes(cluster, cell, later_writes)
    cluster.run_command("cell", "drop", BACKUP_FLAG)
    cell.wait_until_healthy()
    cell.run_command("retained", "release", "--yes")
    for bucket in buckets:
        cluster.run_command("bucket", "lifecycle", "resume", bucket, "--yes")
    cluster.run_command("bucket", "lock", "resume", locks.BUCKET, "--yes")
    cluster.run_command("rm", "--recursive", "--yes", f"recovered-{cluster_id}")
    cluster.run_command("bucket", "remove", f"recovered-{cluster_id}")

    after = read_snapshot(endpoint, buckets)
    check_equality(cluster, "current objects after the restore", expected, select_current_objects(after, buckets))
    old_versions = {version[:3]: content for version, content in before.items() if version.bucket != BUCKETS[0]}
    kept_versions = {version[:3]: content for version, content in after.items() if version[:3] in old_versions}
    check_equality(cluster, "versions and delete markers of the backup", old_versions, kept_versions)
    cluster.wait_until_healthy()
    cluster.record_check(cluster.try_command("fsck", "--deep").returncode == 0, "deep fsck after the restore")
    webhook.check_restore_events(earlier_event_count)
