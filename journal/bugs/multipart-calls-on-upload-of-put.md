# Multipart operations accepted the upload of a large put

Found by independent testing of dc80f07.

## Symptom

During a put of 12 MiB, UploadPart and CompleteMultipartUpload succeeded with a guessed ID, and published an ETag that
was not the content's MD5.

## Cause

A large put is stored as an upload, and nothing checked the kind of an upload.

## Fix

Listing parts and completing refuse such an upload, and the gateway looks an upload up before a part or an abort.

## Test

`TestS3/TestMultipartOperationsRefuseTheUploadOfALargePut`.

## Cost

One more query per abort.
