# Writes ignored conditions and checksums

Found by independent testing of dc80f07.

## Symptom

These overwrote an object: a form with a condition, a checksum or an unsupported feature as an HTTP header; a copy with
a wrong checksum; an upload created with `If-None-Match: *` and completed with `If-Match: *`; a copy whose date
condition had a day of one digit.

## Cause

One list of supported headers applied to all writes, and each operation read only some of them. A completion's condition
replaced that of its upload. A malformed date was ignored, as HTTP requires of a get.

## Fix

- `restrictions.go` names the operations that enforce each restriction, and every write passes through it. That also
  covers conditions on parts, aborts and bucket operations.
- A form refuses a restriction in its headers, in its query or after its file.
- A copy verifies its content against a checksum or `Content-MD5`. The digest of an empty body describes the request.
- A completion must satisfy both conditions.
- Common variants of the date format are evaluated. A copy refuses any other date, and an empty condition.

## Test

`test/s3/restrictions_test.go`.

## Cost

Requests whose restriction was ignored now fail.
