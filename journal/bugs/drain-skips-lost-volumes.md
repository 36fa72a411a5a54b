# `volume drain --domain` skipped lost volumes

Found by independent testing of dc80f07. The procedure for a rack that is down failed once its volumes had been declared
lost. In a mass outage, nothing else starts their repair.

## Cause

The command excluded lost volumes from a selection by domain or machine.

## Fix

It selects all of them.

## Test

`test.TestDrainOfADomainIncludesItsLostVolumes`.

## Cost

None.
