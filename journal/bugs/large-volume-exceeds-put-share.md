# An emptier volume got 4 times the mean of the puts

Found by independent testing of dc80f07. The documented limit is about twice the mean.

## Cause

The limit was twice the mean of the weights before they were limited, which the large weight itself raises.

## Fix

The limit is now twice the mean of the limited weights. The same volume then got 1.9 times the mean.

A first version applied that to every cluster, and `TestAddVolumeToNearlyFullClusterUnderLoad` failed because no photo was
rebalanced. With 3 empty volumes among 7, it sent puts to the nearly full ones, whose deleted replicas probably lowered the
estimate of their fullness. Up to 7 volumes, none can get over 2.3 times the mean, so those keep the earlier limit.

## Test

`placement.TestLimitedWeightIsTwiceTheMeanOfTheLimitedWeights`.

## Cost

An empty disk among nearly full ones fills more slowly.
