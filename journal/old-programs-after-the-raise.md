# Old volumes and callers after the raise

The first release ignores unknown fields and checks no peer's version. Coordinators are stopped by the entry format, but
nothing stopped an old volume, gateway or Go client from working beside a cluster that follows newer rules.

## Volumes

The raise checks the live volumes, but one can be paused during the raise, or rolled back between the check and the
entry. It then still has a current epoch, so refusing its registration is not enough.

| option | why not, or cost |
|---|---|
| Store each volume's version in its row | Rows at version 0 must equal the first release's, so at the raise every row says 0. All volumes would have to register again before any put commits. |
| The raise increments the epochs of absent volumes | The leader's list of absent volumes is stale when the entry applies, which leaves the rollback case open. |
| **Each vote states the volume's version** | 2 bytes per vote. Old clients and leaders pass unknown fields on, so votes carry it before the raise too, and transactions in doubt at the raise commit. |

Heartbeats of an old volume are refused as well. Otherwise it would stay live, be chosen, and abort every such put.

## Callers

| option | why not, or cost |
|---|---|
| Check when a caller connects | Connections outlive the raise. |
| Refuse only the rows that an old caller would misread | Version 1 has no such row yet, so the check could not be tested. An old gateway also cannot keep the rule about abandoned writes, whatever the rows are. |
| **Refuse every read and mutation of an old caller** | It breaks old programs, but at a moment that the operator chooses, after a preview that names their hosts. An old gateway cannot refresh its access keys, so it stops being ready. |

A read is checked after its rows were read, and a mutation in `Apply` after its stored outcome. A check in the leader's
reply would report a refusal for a delete that had taken effect.

The preview first was to list the hosts that had sent an old request in the last 10 minutes. A gateway that has just
been upgraded would have stayed in that list, so it lists open connections instead. A Go client that is not connected
does not appear.
