# A revoked key kept writing through open requests

Found by independent testing of dc80f07.

## Symptom

A key sent the headers of a put and of a DeleteObjects, and their bodies 80 s after its revocation. Both destroyed
objects.

## Cause

A request was authorized only before its body.

## Fix

A write checks its key at the end of its body, and again in each attempt, where it checks its sender (R23). Both checks
fail if the gateway's keys are over 5 s old.

Every read of a body and every segment of a download also ends if the key is known to be revoked. That check accepts old
keys, so an outage of the coordinators interrupts no transfer.

## Test

`TestS3/TestRevocationEndsRequestsInProgress`.

## Cost

A map lookup per read. Revoking a key interrupts its transfers.
