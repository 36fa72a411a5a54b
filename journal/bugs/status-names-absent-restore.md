# `status` warned of a restore that had not happened

Found by earlier reviews and checks. After a volume had lost both copies of `identity`, `status` warned of "the writes that the
restore undid".

**Cause.** The text assumed that only a restore begins a retention. A dismissal and a lost `identity` or `retention` do too.

**Fix.** The warning names all causes. The steps that end it are the same for each, and volumes do not record the cause.

**Test.** `TestLastVolumeServesWithoutEitherCopyOfAMirroredFile`.
