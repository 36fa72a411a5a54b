# Routing to cells

## Problem

A client must find the cell that owns a key while slots move and cells are added. The outage of one cell must not delay
the keys of another, and a cluster of one cell must not pay for any of it.

## Decisions

| Subject | Choice | Alternative |
|---|---|---|
| The slot map | Each cell's view names its own slots. The client combines the views, and rebuilds the map when it next needs it. | A map that the home cell serves would make its outage stop new gateways. |
| Discovery | Views list the cells, so a running gateway connects to a new one. `--cell-addresses` only lets it start while the first cell is down. | A configured list needs a restart of every gateway. |
| Identity | Each cell has its own cluster ID, which the handshake already checks. The router compares the cell number in the view. | A cell number in the handshake would change the wire format and detect nothing more. |
| The chunk cache | One cache, whose key includes the cell, because chunk IDs are unique only within a cell. | A cache per cell would divide the memory regardless of popularity. |
| `WRONG_CELL` and `SLOT_MOVING` | The call waits for the map to change, and is repeated with the same request ID within its deadline. The outcomes move with the slot. | A new request ID could apply a write twice. |
| A part in progress | It stays in the cell that holds its chunks, and fails at a move. The caller repeats it. | The client does not keep the content to write it again. |
| Admission | One controller, upload window and queue per cell. One cell's requests can take only a share of the buffers. | Requests for a silent cell would fill a shared limit. |
| Access keys | The gateway follows each cell's list, and a tombstone in any of them stops the key. | The home cell's list alone cannot change during its outage. |

## Listings

A page asks every cell that owns slots. Each answer names the slots that it covers, and the page is accepted only if
they cover every slot exactly once. Otherwise it is read again.

Asking each of 16 cells for 1,000 entries would read 16,000 rows. Keys are hashed, so a cell is asked for its expected
share plus 3.5 standard deviations and 4: 93 entries, or about 1,490 rows in all. The merged page ends where the first
truncated answer ends. If that leaves it short, the cells are asked for the whole limit.

## Evidence

`client/cells_test.go` covers moves, additions and outages. `TestS3WithCells` runs the S3 suites on three cells,
`TestOutagesOfCells` checks the history of real processes, and `TestRandomFaultsInSeveralCells` that of a simulation
without moves. A program of 33daf671 is refused by the cluster version. [The measurements](runs/cells.md) have the costs.

## Cost

- A get that is routed by a stale map to a former owner that is down succeeds only after about 3.5 s. At first a map changed only with a refusal, so the first request after a cell's retirement always
  met that. A client of several cells now polls each once a second, which leaves an owner that fails within a second of its hand-over. Ending the calls that wait would need a context per call, on every get.
- Gateways report their status to the first cell only.
- The rate of listings does not grow with the cells.
