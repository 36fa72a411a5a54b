# AES-GCM in vector assembly (rejected)

**These are prototypes that were measured against 33daf671,** on a busy Zen 5 virtual machine. Their code is not in the repository.
[put-prototypes.md](put-prototypes.md) and [get-prototypes.md](get-prototypes.md) have the methods.

## Problem

Decryption takes 133 of the 726 µs that a photo's get costs. Encryption and three GMACs are 22% of a gateway's time for a put. Go's standard library
does not use the VAES and VPCLMULQDQ instructions on AVX-512 registers.

## Gain

Two separate prototypes implemented GCM with those instructions. The output was identical, so no format would change.

| µs of CPU for 400 KB | standard library | assembly |
|---|---|---|
| AES-256-GCM, first prototype | 145–149 | 32–38 |
| AES-256-GCM, second prototype | 122–140 | 42–44 |
| GMAC | 66–84 | 19–21 |

| µs of CPU per photo, three runs | 33daf671 | assembly |
|---|---|---|
| put in a closed loop, all servers | 4,826; 5,014; 4,582 | 4,125; 4,082; 4,412 |
| the gateway's part | 1,925; 1,974; 1,813 | 1,646; 1,618; 1,731 |
| the volumes' part | 2,033; 2,162; 1,928 | 1,739; 1,690; 1,806 |
| put at 500/s on a tmpfs, gateway | 2,598; 2,760; 2,627 | 2,265; 2,288; 2,289 |
| get from memory in a closed loop, all servers | 617; 703; 632 | 525; 570; 614 |
| the same at 60% of the capacity | 897; 886; 768 | 871; 811; 743 |
| the same over HTTPS | 863; 877; 882 | 871; 799; 824 |
| HTTPS, with the assembly for TLS records too | 863; 877; 882 | 811; 779; 741 |

A saturated put needed about 15% less CPU time, of which the primitives explain about 400 µs. A saturated get was about 1.14 times cheaper. Objects of
4 KB gained nothing.

## Decision

Rejected. That gain does not justify a cipher of our own. A mistake in it could expose or lose every photo, and comparing outputs with the standard
library (for about 2,100 sizes) is no security review. The second prototype had 455 lines and needed a fallback for other processors. Using it for TLS
also meant reading private state of `crypto/tls`. Kernel TLS would be the safer way, but the test kernel lacked it.

The gain will come without that risk if the standard library adopts these instructions.
