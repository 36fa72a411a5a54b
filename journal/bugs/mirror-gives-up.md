# The mirror failed where a copy was possible

Found by independent testing of dc80f07. The mirror never copied metadata with a tab, or with a non-ASCII space at its
end. It exited if one side was down at its restart. With `--once`, it cancelled a healthy copy 30 s after a single
failure.

## Cause

The SDKs disagree on the canonical form of a header. The one for Go keeps tabs and trims Unicode white space, botocore
collapses both, and the gateway knew a third rule only. The checks at the start were not repeated. A key counted as
failing until its next attempt had ended.

## Fix

The gateway accepts a signature under any of the three rules. A mirror that has a state file repeats its checks during
an outage; a refusal, such as that of a wrong credential, still ends it. `--once` waits for the attempts that began
within the 30 s, and tries each key again after the last success.

## Tests

`sigv4.TestVerifyAcceptsTheWhiteSpaceRulesOfEachSDK`, `mirror.TestResumedMirrorWaitsThroughAnOutage` and
`mirror.TestSlowCopiesFinishAfterOneFailureEach`.

## Cost

A wrong signature costs the gateway 6 computations instead of 2.
