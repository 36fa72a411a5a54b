# Three gaps in the record of a signed write

Found by [independent testing](../review-of-repeated-writes-and-mirrors.md) of R28, each on separate processes.

| Symptom | Cause | Fix |
|---|---|---|
| A signer's clock was 10 s ahead. A presigned delete that was repeated 9 s after its success destroyed a later photo. | The signature then seemed under 2 s old, so the repetition was a new write. | The stored call ID says whether the signature was postdated at the first success. Its repetitions are then never new. |
| A conditional put got 412, and succeeded 10 minutes later. After 5 more minutes and a delete, a repetition brought the key back. | The refusal under the first request ID had expired, so the repetition ran under that ID and never reached the success. | A write renews each refusal that it passes for 19 minutes, which outlasts its own success. |
| A URL with `If-None-Match: *` got 412 twenty times, and then 403 although the key was absent and the URL had never applied. | Each refusal used one of the 16 request IDs. | After a refusal, a lookup evaluates the condition. Only if it holds does the write take a further ID. |

Requiring that the first success be under 2 s old was rejected for the first row, because it would compare the clocks of two gateways. Raising the 16
was rejected for the last, because each use reads all earlier refusals.

**Cost.** A write that fails its condition is followed by a lookup instead of a probe and a second write. Any other refusal costs one more probe.

**Not fixed.** If a postdated signature first succeeds within 2 s of its date, a delayed attempt in the same 4 s applies again, as with a right clock.
Sixteen refusals for another cause, such as a missing bucket, still use up a URL.

**Tests.** `TestPostdatedSignatureAppliesOnceWhenItBecomesRecent`, `TestSuccessAfterARefusalAppliesOnceWhenThatRefusalIsOld` and
`TestPresignedURLAppliesAfterItsConditionHasFailedOften` in `test/regressions/requests` fail without the fixes. `spec/replay` has the second
as `WITHOUT_RENEWAL_OF_REFUSALS`. It has no clocks.
