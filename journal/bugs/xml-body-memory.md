# XML bodies multiplied in memory

Found by independent testing of dc80f07.

## Symptom

Two completions of 8 MiB with 2 million attributes each took a gateway to over 500 MiB.

## Cause

`encoding/xml` collects all attributes of an element before it returns it, and keeps a stack entry for each open
element. Only the children of one element were bounded.

## Fix

`decodeXML` bounds the elements and their depth. Attributes cannot be counted in time through the decoder, so a scan
first bounds the `=` between two `<`, a character that no attribute value may contain.

## Test

`TestXMLBodyThatWouldMultiplyInMemoryIsRefused`.

## Cost

One more pass over each XML body.
