# `undelete --delete-newer` deleted keys that had existed

Found by independent testing of dc80f07. A key whose version from `--at` had expired got a delete marker, and a
lifecycle rule then removed its last content.

## Cause

A key without a version from that time was taken for one that was created later. Removing the oldest version leaves no
trace, so the two could not be told apart.

## Fix

From cluster version 2, a version records whether its key had no version before it. `--delete-newer` needs a proof: such
a first version after `--at`, or a marker that was current then. Other keys are reported as `skip-unknown`. Recording
removals instead was rejected, because those from before the raise would be missing.

At first, a key whose whole history was removed, and that was then written again, counted as created. A row for each erased
key would grow without bound and keep its name. A bucket therefore records one date, after which none of its erased keys had an
object, and a first version copies it. The expiry of an old delete marker counts with the marker's date.

Independent testing then found two more ways to lose a key's history: a restore, and the recreation of its bucket. A volume's move,
which follows every restore and dismissed rollback, now advances each bucket's date. The restored cluster's first entry could not, because
it has no date. The client takes no key for new if `--at` precedes its bucket.

## Tests

`client.TestUndeleteDeletesOnlyKeysThatWereProvablyAbsent`, `client.TestUndeleteKeepsAKeyThatWasErasedAndPutAgain`,
`client.TestUndeleteKeepsAKeyOfARecreatedBucket` and `test.TestUndeleteKeepsAKeyThatARestoreHadLost`.

The model is `spec/undelete`.

## Cost

3 to 8 bytes per key in a versioned bucket. `--delete-newer` skips the keys that were created before the raise, and those
with the raise, a volume's move, the bucket's creation or the erasure of any key between `--at` and their creation.
