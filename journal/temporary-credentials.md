# Temporary credentials

## Problem

A phone could not get credentials for its own prefix. An application had to presign each request, including every part of a video. Grants
name whole buckets, and a cluster holds 10,000 access keys for 40 million users.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| An access key per session, in the log | Rejected. Each login would be a write to every cell, and every gateway mirrors all keys. |
| A token that a cluster-wide key signs or encrypts | Rejected. That key needs storage and rotation, and revoking an issuer would need a second check. |
| A plain token whose secret is HKDF of the parent's secret and the token's text | Chosen. A changed token fails the request's signature, so there is no separate check to forget. It ends with its parent. |
| Map a policy's actions to the grants' actions | Rejected. The grant `put` includes changing tags, on which lifecycle rules act, so `s3:PutObject` would have allowed more than it says. A scope has S3's own actions. |
| A cache of derived keys | Not built. A request with a token derives its secret and signing key again, which is 6 HMACs. Requests without one only look for the header. |

The gateway treats a session as a copy of its parent's key with another signing secret. Limits, logs, request IDs and the checks for revocation
therefore needed no change. `hasAccess` took the object's key as a new parameter, so the compiler listed every check.

Nothing is stored, so the feature needs no cluster version. A gateway of the previous release does not know the temporary key's ID, and refuses it.
Refusing `AssumeRole` until the raise was considered and rejected. The old gateway grants nothing, no application of the previous release uses the call, and
a refusal would also apply while all gateways are upgraded and the operator only keeps the rollback open.

## Cases that reading found

- `"s3:prefix": null` decodes to an empty string, which would list every key. It is refused.
- An empty `Policy` parameter is refused. Treating it as absent would give all of the parent's access after a failed template.
- A condition on `s3:prefix` never matches a get in AWS. Ignoring the condition would allow every key, so such a statement is refused.
