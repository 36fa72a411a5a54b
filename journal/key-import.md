# The same access keys at a second site

## Problem

A mirror's site had the objects, but only keys that it had generated itself. A failover therefore meant giving every application new credentials, and it
invalidated all presigned URLs and temporary credentials.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The mirror copies keys and revocations continuously | A restore of the first site would bring revoked keys back at the second, and a mistaken revocation would reach both. A mirror handles one bucket, while keys belong to the cluster. |
| `key export` writes a file, and `key import` reads it | The file holds every secret, and is left behind. Whoever runs a mirror with `--to-cluster` has both clusters' files already. |
| `key import ID SECRET`, with the grants as flags | The secret enters the shell's history, and retyped grants can differ. `Client.ImportAccessKey` covers a key that comes from elsewhere. |
| `key import --from-cluster`, after a preview | Chosen. It copies the grants too, and prints no secret. |

`CreateAccessKey` has always carried an ID and a secret that the client chose, so no command or format changes, and the import works at cluster version 2.

## What it refuses

- An ID that exists with another secret or other grants. The command compares all keys first, so such a conflict imports nothing.
- IDs with small letters, because `key revoke` ignores the letter case and could then select the wrong key.

It revokes nothing. The absence of a key from the source is no proof of its revocation: the source may have been restored, or the key may be the second site's own.
The preview lists such keys. The destination [keeps the IDs that it has revoked](bugs/import-restores-revoked-key.md), and refuses them.
