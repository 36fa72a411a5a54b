# What the gateway accepts and what it refuses

## Problem

An S3 application should need only a new endpoint and credentials, which argues for leniency. A request for a missing
feature must never succeed silently, which argues for strictness.

## Decisions

These were reasoned, and then checked against six clients and Chromium.

| Question | Options | Choice |
| --- | --- | --- |
| Unknown `x-amz-*` header | Refuse a list of known features, or accept a list of implemented ones | A write accepts only listed headers: ignoring a new one, such as `x-amz-write-offset-bytes`, would replace an object instead of appending to it. A read refuses only known features. The risk is that a future SDK adds a harmless header to writes. |
| Unknown query parameter | Ignore or refuse | Refuse, except `x-*` and, in a get, parameters with a value, which pages use to bypass caches. |
| Region of a signature | Require the gateway's, or accept any | Any. A key is valid in one cluster only, so the region protects nothing. |
| Checksum in a presigned URL | Ignore or enforce | Enforce, except the checksum of an empty body, which the JavaScript SDK puts in every URL. |
| Access keys | Query for each request, or cache | Cache, refreshed every second and for an unknown key. A copy older than 5 s is not used, so a paused gateway cannot revive a revoked key. |
| Signing keys | Derive for each request (11.3 µs, 49 allocations) or cache (2.3 µs, none) | Cache. One run each of `BenchmarkVerifyRequest`. |
| Server error in DeleteObjects | Report it for the key, or fail the request | Fail the request, because clients retry only that. |

## Wrong guesses

- `x-amz-copy-source` was decoded as a path. s5cmd encodes a space as `+`, so its copy asked for another key.
- `If-Range` matched a date. Two versions can share a second, so a resumed download could have joined their bytes.
- Refusals were assumed safe to forward. `NoSuchKey` told any holder of a presigned URL a coordinator's address.
- A body truncated after its first chunk got 503 instead of `IncompleteBody`: net/http cancels the context when a read
  fails, and the chunk in flight reported that first.
- `encoding/xml` gives an element with a run-time name `xmlns=""`. The Go SDK accepted that; a test of the raw text found it.
- A Signature Version 2 URL covered only the first `Content-Type` line, but all lines were stored. The holder of a URL
  for `image/png` could store `image/png,text/html`.
- The idle timeout was set for each read of the body. The chunked decoder of net/http reads until its destination is
  full, so a slow chunked upload timed out while it made progress. The timeout now applies to each read of the socket.
