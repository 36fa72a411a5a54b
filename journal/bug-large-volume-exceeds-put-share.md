# An emptier volume got 4 times the mean of the puts

Found by independent testing of dc80f07. The documented limit is about twice the mean.

## Cause

The limit was twice the mean of the weights before they were limited, which the large weight itself raises.

## Fix

The limit is now twice the mean of the limited weights. The same volume then got 1.9 times the mean.

## Test

`placement.TestLimitedWeightIsTwiceTheMeanOfTheLimitedWeights`.

## Cost

An empty disk among nearly full ones fills more slowly.
