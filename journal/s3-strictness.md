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
| Server error in DeleteObjects | Report it for the key, or fail the request | Fail the request, because clients retry only that. It is `SlowDown` only if no key may have been deleted. |
| XML that `encoding/xml` reads only in part | A check per document, or one derived from the Go type | One check. `<Key>a<i>x</i>b</Key>` deleted `ab`, and a second `Key` or `VersionId` replaced the first. |
| Signature Version 2 | Refuse it, or refuse what it cannot protect | The latter, because boto3 presigns with it by default. It signs no listing parameter and escapes no value, so listings and values that contain a signed parameter are refused. Splitting a signed value cannot be detected. |
| Lifetime of a form | Limit it like a URL, or not | Not. Its holder cannot change it, and pages embed forms for longer than a week. |
| `Transfer-Encoding` with `Content-Length` | 400, or serve and close | Serve and close, also after a bare line feed or a folded line. Nothing can follow on that connection, and no working client breaks. `http.ReadRequest` hides all three, so the received bytes are inspected. |
| `metadata=true` in a listing | Look up every key, or ignore it as S3 does | Ignore it. With that, a second `mc mirror --preserve` copied nothing, and modes and times came back. |
| `100 Continue` for an absent bucket | Query for each put, or remember buckets | Remember them. A stale entry only restores the late refusal. |
| Checksum of a part | List all parts, or look up one | One. Listing would make a download by parts quadratic; only an upload with gaps in its numbers is still scanned. |
| Body of a refused request | Read it before the response, or after | After, so that the error is not delayed. Before, 256 KiB and 0.5 s were read, and a refused photo closed its connection. |
| Size of a logged field | A check per field in `Apply`, or a default in the leader | The leader, since `Apply` runs after replication. An 8 MB ETag caused elections. Commands of up to 4 KiB skip the check. |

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
- Both signature versions sign the lines of a header as one list, but the gateway read only the first line. The holder of
  a signed copy of `a,b` could split the header and copy `a`. Lines are now joined when they are parsed.
