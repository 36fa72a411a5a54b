# Version 2 URLs lost their conditions

Found by independent testing of dc80f07. Earlier reviews found the split of a `response-*` value.

## Symptom

A URL that boto3 presigned with `IfNoneMatch="*"` and its default signature overwrote a photo. `IfMatch` and
`ContentLength` were lost too.

The holder of a URL could also split a signed `response-*` value at `&name=` into two parameters.

## Cause

boto3 omits those headers from a Version 2 URL, so the gateway sees an unconditional request. Version 2 signs parameters
without escaping them.

## Fix

Such a URL can only create its key: puts, copies and completions get `If-None-Match: *`, and deletes get 403. A browser
repeats an upload without an idempotency token, so a put may also replace an object with the same headers, tags and
SHA-256.

A valid header can contain `&name=` only inside a quoted string, so a value that ends inside quotes must be the last
signed parameter. Refusing every URL with two `response-*` parameters would have broken common downloads.

## Test

`test/s3/version2_urls_test.go`.

## Cost

Programs that overwrite or delete through a URL must presign it with Version 4.

## What cannot be fixed

A URL with a lost `ContentLength` or `IfMatch` equals one without, so it still creates an absent key of any size. An
unquoted value with `&name=` has the same signature as two parameters.
