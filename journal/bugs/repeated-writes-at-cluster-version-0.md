# Two promises did not hold at cluster version 0

Found by earlier reviews and checks. Both were reproduced in the client's tests.

| how it showed | cause | fix | test in `client` |
|---|---|---|---|
| The slow retry of a fast put restored a deleted key. | The hold on outcomes is a logged field of version 1, and a fast put stored no link. | At version 0, every put under a token stores its link. | `TestLateRepetitionOfAFastPutTakesNoEffectAtClusterVersion0` |
| A copy onto itself reverted a concurrent change of headers. | Version 0 can only compare the ETag. | Version 0 refuses such a copy unless it replaces the headers and the ETag guards it. | `TestSelfCopyRevertsNoHeaderAtClusterVersion0` |

The third case, dates from one clock, is covered by R27 at every cluster version once the coordinators are upgraded. Nothing can cover
what a gateway or leader of the first release does itself.

**Cost.** Until the raise, a put under a token takes one more log entry, and a copy onto itself that keeps its headers is refused.
