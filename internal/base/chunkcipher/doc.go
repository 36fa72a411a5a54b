// Package chunkcipher encrypts chunks and derives their keys (R25).
//
// Each encryption has its own AES-256 key, derived from a data key and a random salt. A block's GCM nonce is the
// chunk's length and the block's index, so it is unique under that key, and a block verifies at no other position and
// in no other chunk. The tags are kept apart, in a Seal, so ciphertext has the length and the offsets of its plaintext.
//
// # Conditions of R25 in other packages
//
//   - A reader takes the header (algorithm, key ID and salt) and the length from the owner row. A retry sends the same
//     ciphertext, or draws a new salt.
//   - The header and the tags end the chunk's table of block checksums. The chunk's checksum therefore covers them, and
//     every footer and copy has them.
//   - Ciphertext may leave TLS. A stage and a copy then have a MAC whose one-time key is inside. A client's read has
//     none, so a wrong tag counts as damage only when a second read, with a MAC, has it too.
//   - The leader refuses a Begin without the current data key, and the client then fetches that key. Apply aborts a
//     write whose key ID names another root key.
//   - The first logged root key is final. In a new cluster it precedes the first volume; any other gets it from an
//     operator.
//   - Before its first vote for ciphertext, a volume durably records the root key's hash. It then registers only in a
//     cluster with that key, unless an operator declares the key lost. A cluster that refuses a volume for this reason
//     gives no backup, and gets only that key. Until most of its volumes are live, one without a root key gets none
//     and, if it was restored, gives no backup.
package chunkcipher
