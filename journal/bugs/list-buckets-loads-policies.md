# ListBuckets loaded every policy

**Found by** independent testing of fe2d984.

**Symptom.** With 4,000 policies of 18 KB, 12 concurrent ListBuckets took a gateway to 2.6 GB of RSS.

**Cause.** The gateway fetched each bucket's policy and CORS configuration, but needs only its name and date.

**Fix.** An internal context value makes `Client.ListBuckets` ask the coordinator to omit both. `zalstore ls` and the check of a key's grants
use it too. The listings then raised the peak RSS by under 1 MB. It was already 574 MB after the 4,000 PutBucketPolicy requests, which
had made a first version with an exported method look incomplete.

**Test.** `regressions.TestGatewayListsBucketsWithoutFetchingTheirPolicies`.

**Cost.** None.
