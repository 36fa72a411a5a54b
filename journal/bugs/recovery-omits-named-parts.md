# Intact uploads were reported as incomplete

Found by independent testing of dc80f07. After a dismissal, `retained recover` called 43 of 60 uploads incomplete,
although all their chunks were intact.

**Cause.** A part was assembled only from retained replicas. Volumes that had been reverted with the coordinators
retained nothing, although the open upload named their replicas.

**Fix.** A part also takes the replicas that its open upload names. Those of a completed upload are not used, because
they would prove the record of a completion that failed.

**Tests.** `TestUploadIsRecoveredWithPartThatOnlyMetadataNames`.

**Cost.** One lookup for each part.
