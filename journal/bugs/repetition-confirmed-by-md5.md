# A repeated S3 write was confirmed by its MD5

Found by [independent testing](../review-of-repeated-writes-and-mirrors.md). No release has it.

**Symptom.** Two bodies with the same MD5 were sent through one presigned URL. Both got 200, and a get returned the first. The same held for a
large put, a part and a form. Release 33daf671 stores the second.

**Cause.** The request ID of R28 and the comparison with the key both used only the MD5, unless the sender had added a checksum.

| Option | Verdict |
|---|---|
| SHA-256 of every body in the request ID | Not built. Every first use pays for it, and the comparison with the key would still have only the MD5. |
| Confirm only the version that the first use wrote | Not built for objects: it refuses a retry after an equal object was stored again. |
| Write the part again if the MD5 is equal | Not built: a part that arrives between the comparison and the write would be undone. |
| **Read the object, and compare its XXH3-128 with the body's** | Chosen. It also refuses to confirm an unreadable object. |
| **For a part, store its ID and that hash as the call ID** | Chosen, because an open upload's part cannot be read. |

**Cost.** A write without an invocation ID hashes its body once more with XXH3: 13 to 15 µs and 3 allocations per 400 KB in a microbenchmark, against 560 µs for its MD5. A confirmed repetition reads the object.
Colliding content is refused, not stored, and so is a repeated part after an equal part has replaced the first. XXH3 is not a cryptographic hash: it
separates the MD5 collisions that exist, but a sender that constructs a collision of both hashes could still lose its own write.

**Tests.** `TestRepetitionIsNotConfirmedByOtherContentWithTheSameMD5` and `TestRepeatedPartIsNotConfirmedByOtherContentWithTheSameMD5` in
`test/regressions/requests` fail without the fix.

**Independent check.** On separate processes, 360 presigned URLs for puts, parts and conditional puts each got both colliding bodies three times, four of those at once,
through 2 gateways, while the leader was killed 15 times. Only the stored body was ever acknowledged, each put added one version, and no repetition after a delete restored its key.
