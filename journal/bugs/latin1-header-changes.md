# A header in ISO 8859-1 came back in UTF-8

Found by independent testing of dc80f07.

## Symptom

A client that sent "café" in ISO 8859-1, as `fetch()` and Python do, read "cafÃ©".

## Cause

Stored headers must be UTF-8, so the gateway converted the value, and never converted it back.

## Fix

The stored header `x-zalstore-latin1` lists the converted ones, and a response converts those back. Go clients still see
UTF-8. Objects that were stored earlier have no such list.

At first the mirror did not convert them back. Independent testing found that it then changed such headers, and never
copied metadata that exceeded 2 KiB only in UTF-8.

## Test

`TestS3/TestLatin1HeaderIsStoredAsUTF8AndReturnedUnchanged`, which had asserted the conversion, and
`TestS3DestinationGetsAHeaderInItsOriginalEncoding`.

## Cost

One more stored header for such an object.
