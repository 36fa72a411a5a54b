# An empty number widened a lifecycle rule

Found by independent testing of dc80f07.

## Symptom

A rule with `<ObjectSizeGreaterThan/>` was accepted, and deleted every non-empty object.

## Cause

`encoding/xml` decodes an empty element into a number or a boolean as the zero value. It also ignores attributes, so
`<Filter Prefix="a/"/>` matched every key.

## Fix

The schema check that precedes every decoding refuses an empty number or boolean, and every attribute but a namespace
declaration and `xsi:type`. It follows the Go types, so it covers all XML bodies.

## Test

`TestS3/TestEmptyNumberOrAttributeDoesNotWidenALifecycleRule`.

## Cost

`<Days/>` now gets `MalformedXML` instead of `InvalidArgument`.
