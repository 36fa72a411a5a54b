# Stalled HTTPS downloads held all buffers

Found by independent testing of dc80f07.

## Symptom

1,500 stalled downloads of one access key made 10 of 10 gets of another fail.

## Cause

If the socket filled during the last TLS record of a segment, the segment counted as accepted. The download read the
next one, and `TryWrite` then sent the backlog under the idle timeout while its caller held that memory.

## Fix

`TryWrite` sends the backlog under its own short deadline, and accepts no data while some remains. The download then
frees its buffers as for any slow receiver.

## Test

`TestTryWriteDoesNotWaitForTheBacklog`.

## Cost

None.
