# Where the cluster version is logged

## Problem

R18 needs one entry from which a new version holds, a check that no member lacks it, and a new cluster that is at the
highest version before it serves anything.

## Options

| option | verdict |
|---|---|
| A command of the state machine | Rejected. A member can be added between the check and the command, and consensus would have to ask the state machine which entry format to write. |
| A third kind of entry | Rejected. It needs its own rule against a concurrent change of members. |
| A field of the configuration | Chosen. Changes are already made one at a time, and the log's uncommitted configurations are already tracked. |

The leader writes the format of the *last* configuration in its log, applied or not. With the applied one, the entries
between the raise and its application would have format 1 at version 1. `Apply` compares each entry's own version with
the one in force and stops on a difference.

| a new cluster's version | verdict |
|---|---|
| The first leader logs a raise before it announces itself | Rejected. Followers serve reads before that, and every new cluster would run the raise's path for old data. |
| Recorded with the cluster ID at formation | Chosen. Members already copy that record from each other, and a restore writes it. |

A member's supported version travels in every Raft message, for 2 bytes. Asking once would miss a member that was
restarted with the older release afterwards. One that is downgraded between the check and the commit still stops, because
it cannot decode the raise.
