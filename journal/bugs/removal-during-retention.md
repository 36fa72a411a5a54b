# A volume with retained writes could be removed

Found by independent testing of dc80f07. After a restore, 3 volumes were drained and, as `status` advised, removed.
`retained recover` then exited with 0 without the writes that only they held.

**Cause.** A volume counted as empty if the metadata named no replica on it, and a drain moves no retained write.

**Fix.** `CheckRemoval` refuses a volume that retains replicas or is ahead, and one that is down while another does. The
advice, the preview and the removal all call it. An empty volume now retains too, so that it shows that a release is
pending.

Independent testing of that fix then removed 3 volumes before any had moved, and 16 of 300 writes were omitted: only the
heartbeats of live volumes showed a retention. A restore now logs every volume as dismissed. While one is, a silent volume can
be removed only if a live one reports that its retention has been ended. At cluster version 0, which logs no dismissal, any live
volume that does not retain suffices. The check has also moved into the leader, so that an earlier command cannot skip it.

**Tests.** `TestVolumeThatMayRetainWritesIsNotRemoved` and `TestLeaderRemovesNoVolumeBeforeAnyHasMoved`.

**Cost.** Dead volumes stay in the list until the release.
