# A copy onto itself that asked for encryption got 400

**Symptom.** The manual recommends a copy to encrypt a plaintext object, but one with only `x-amz-server-side-encryption: AES256` was refused for changing
nothing. The error advised `REPLACE`, which discards `Content-Type`. Release 33daf671 has it.

**Fix.** The header counts as a change. It was not compared with S3 itself.

**Test.** `s3.TestCopyOntoItselfThatAsksForEncryptionKeepsItsHeaders`. On real processes, the request got 400 before and 200 after.
