# `undelete` reverted a put that took effect after its preview

Found by independent testing of 073afa6; dc80f07 has it too. A put was being sent when the command started, and was acknowledged
while the prompt waited. The preview counted 1 key, and the run restored 2: it copied the old version over the new photo.

## Cause

A put of one chunk gets its version ID when it begins. `LastVersionID` therefore covered it, as if it had preceded the start.

## Failed attempt

The first fix waited for such puts before the listing. The preview was then right, but independent testing of 72b98e85 showed that
every such put was now reverted, also with `--yes`.

## Fix

The transaction ID in `LastVersionID` is lowered below the first undecided put of the prefix. Other changes are compared by their counter,
so an earlier delete is still undone. The scripts of both testers then held.

## Test

`client.TestUndeleteKeepsAPutThatWasUndecidedAtItsStart` failed on the old logic and with the first fix.

## Cost

One more query. A put of one chunk that began after the oldest undecided one counts as later, and is reported as `skip-changed`.
That cost was [a wrong answer](undelete-skips-overwrites.md), so the comparison of dates has replaced this fix.
