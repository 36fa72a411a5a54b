# `retained reinstate` succeeded without setting a line's lock

Found by independent testing of 37b44834.

**Symptom.** The command exited with 0, and the version had no legal hold. Either the key already had the content and the put was refused, or an earlier run had reinstated the line without `lock`.
In the first case it also deleted the recovered copy, so a corrected line "succeeded" too.

**Cause.** After a refused put, the command took a current version with the line's ETag and headers as proof of an earlier success.

**Fix.** That version must also have at least the line's hold and retention. Otherwise the line is refused, and its recovered copy stays.

**Test.** `TestReinstatementReportsALockThatItHasNotSet`.
