# `undelete` reverted a put that took effect after its preview

Found by independent testing of 073afa6; dc80f07 has it too. A put was being sent when the command started, and was acknowledged
while the prompt waited. The preview counted 1 key, and the run restored 2: it copied the old version over the new photo.

## Cause

A put of one chunk gets its version ID when it begins. `LastVersionID` therefore covered it, as if it had preceded the start.

## Fix

`Undelete` waits until the puts below its prefix that have such an ID are decided, and then lists. The put then precedes
the preview, which counts its key. The tester's script now stops at its precondition, that the put is still undecided after the preview.

## Test

`client.TestUndeleteRevertsNoPutThatTakesEffectAfterItsDryRun` failed on the old logic.

## Cost

One more query for each call, and the wait for those puts.
