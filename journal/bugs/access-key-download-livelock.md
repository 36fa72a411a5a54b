# A new access key made the gateways download the others for ever

Found by independent testing of 33daf671. A gateway polls an index of the access keys' digests, and downloads the page that begins with
each key that it lacks. A page had up to 8 MiB, and a refresh has 2 s. With 17 MB of keys and under 34 Mbit/s for each gateway, the page never
arrived. The gateway discarded it and began again, so the new key never worked, and the downloads delayed the lookups until gets failed.

| Option | Verdict |
|---|---|
| A longer timeout, or a download that outlives its refresh | Rejected. One key of 100 bytes would still cost 8 MiB for each gateway, and delay the polls that carry revocations. |
| A request that names the missing keys | Not built. It transfers the least, but needs a new field, and gateways of 33daf671 would keep the bug. |
| Pages of 128 KiB | Chosen. It changes one constant on the coordinators, and older gateways benefit too. The largest key has about 73 KB. |

The test had 300 keys of 1,000 grants, created 6 more, and then sent gets for 30 s. Each row is one run of separate processes.

| Coordinators | Gateways | Link | Sent to the gateways | Failed gets | Newest key | Refused after its revocation |
|---|---|---|---|---|---|---|
| 33daf671 | 1 of 33daf671 | 25 Mbit/s | 118 MB | 4 of 67 | 503 | |
| fixed | 1 of 33daf671 | 25 Mbit/s | 2.0 MB | 0 of 290 | works | 0.74 s |
| fixed | 4, fixed | 8 Mbit/s | 13 MB | 0 of 205 | works | 0.95 s |
| 33daf671 | 1, fixed | 1 Gbit/s | 26 MB | 0 of 292 | works | 0.41 s |

The last row shows only that this mix works. The bug remains until the coordinators are upgraded, which is the first step of an upgrade.

Two other paths read all keys for one. A coordinator hashed every row again after each change, and now reads only the changed ones.
`CreateAccessKey` under an idempotency token listed all keys to return one, and now reads one page.

**Tests.** `metadata.TestPagesOfAccessKeysSuitSlowLinks` and `TestAccessKeyIndexReadsOnlyChangedKeys` fail without the fix. No test counts the
pages of a repeated creation.

**Cost.** A starting gateway needs a round trip for each page: 150 instead of 3 for those keys. A listing is a snapshot only within a page,
which now holds about 1,000 small keys. The index is still sent whole after each change. At the limit of 10,000 keys it has about 420 KB, so
by calculation, a gateway needs 2.2 Mbit/s to receive it and a page within 2 s.
