# `retained reinstate` replaced an original that versioning had kept

Found by earlier reviews and checks. Versioning was enabled after the backup, and a photo was edited. The restore undid the setting,
so reinstating the edit destroyed the original, with exit code 0.

**Cause.** The command trusted the restored setting. A replica does not record whether its bucket had versioning.

**Fix.** Unless versioning is enabled, a line is refused while the key's present content differs and is readable, is unreachable or
has a recovered copy. Content that an overwrite has freed needs no decision. `--force` replaces the rest.

**Rejected.** A record of the setting on the volumes would follow the change by up to 250 ms, and earlier releases write none. A copy
of the original in the recovery bucket would be deleted with that bucket in the procedure's last step.

**Tests.** `TestReinstatementKeepsOriginalIfVersioningBeganAfterBackup` and `TestReinstatementReplacesFreedContentWithoutForce`.

**Cost.** A key that was overwritten within the deletion grace before the disaster needs `--force`. Each line of a bucket without
versioning costs one more inspection.
