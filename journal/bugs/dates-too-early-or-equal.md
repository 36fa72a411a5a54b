# Dates were too early, fell, or hid a new version

Found by independent testing of dc80f07.

| how it showed | cause | fix | test |
|---|---|---|---|
| A gateway that was 10 minutes behind returned its own time as `Last-Modified`. | It lowered dates in its future. | It returns the stored date. | `gateway.TestLastModifiedIgnoresTheGatewaysClock` |
| Under a leader that was 450 ms behind, `undelete` restored 0 of 200 keys. | Its clock was used within 500 ms of the median. | It is used only within the measured round trip (R27). | `regressions.TestLeaderWithSmallClockErrorDatesByTheMajority` |
| A date fell after a delete and a put. | No row kept the deleted version's date. | From cluster version 2, a row keeps it while it is under 4 s old. | `regressions.TestPutAfterDeleteLowersNoDate` |
| Two writes in one second gave a wrong 304. | HTTP dates have whole seconds. | From cluster version 2, the later version records that it shares its second, and counts as modified since then. | `regressions.TestVersionsOfOneSecondAreMarked` |

The first test replaces `TestLastModifiedIsNeverInTheFuture`. That limit protected caches from equal dates in the future
([dates.md](../dates.md)), which the last fix now does. Never answering 304 for an equal date was rejected: it is the usual revalidation.

**Model.** `spec/dates` covers the last two rows.

**Cost.** A version that shares its second gets no 304 by its own date, and gets 412 for `If-Unmodified-Since` with it. ETags are
unaffected. Until the raise, two versions whose dates were stored in the future can give a wrong 304.
