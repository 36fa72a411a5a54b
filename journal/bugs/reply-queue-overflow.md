# Queued replies made intact objects unreadable

Found by independent testing of dc80f07.

## Symptom

With 64 readers of 8 MiB objects on a link of 1 Gbit/s, 243 of 555 gets failed.

## Cause

A volume read every requested chunk at once, and closed a connection on which over 128 MiB waited. Two more limits took
a queue for a failure: the read's timeout, and a write deadline that only payloads of 512 KiB extended.

## Fix

A read now waits, before it takes memory, until its connection has less than 48 MiB of replies. A client's read outlasts
its timeout while other delayed reads succeed, and any 512 KiB extend the write deadline. A network that delays even
pings by 4 s still counts as broken.

## Test

`TestVolumeAnswersMoreReadsThanFitItsSendQueue` and `TestGetsThatQueueBehindASlowLinkSucceed`.

## Cost

Two more acquisitions of a connection's mutex per read. Beside a slow link, a read from 3 hung disks can wait for up to
30 minutes.
