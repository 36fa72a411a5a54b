// Package statecheck proves that a coordinator's metadata is the cluster's (R19). Every member compares its state with
// that of the others once a second, and draws conclusions only about itself.
//
// A storage library can take damage for a torn write, and open an older or inconsistent database without an error.
// Three checks find that:
//
//   - At a start, the store must reach the index in a record that is written after each flush, before the log may be
//     truncated, and its sequence numbers must continue above its tables'. This finds a lost or damaged end of the
//     manifest.
//   - Every second, members compare a fingerprint at common indexes. It covers a sum of the hashes of all rows, which
//     Apply updates, the transactions in doubt, the counters, and the outcomes without their text. This finds a lost
//     batch, a different result, or a write over a wrong row.
//   - Weekly, at the raise, after a mismatch and after a volume's removal, each member adds up its rows. Healthy
//     members differ from their stored sum by the same amount. This finds a wrong row that nothing has touched.
//
// # Conclusions
//
//   - A member whose store fails the start check, a checksum or an invariant is damaged. So is one that differs from
//     verified voters who agree and are a majority of all voters. It stops answering and leading, and installs a
//     checkpoint. It keeps its log, term and vote unless those are damaged too, and moves its store aside only once the
//     checkpoint is installed.
//   - Without such a majority a difference stops nobody, and raises an alert.
//   - A member that has installed a checkpoint or a backup is unverified, and counts in no majority of R19, and in R20
//     only for recent failed writes. It is verified once its fingerprint and its own recount match most of the other
//     voters, if these are verified, or else all of them.
//   - That includes a checkpoint which the first release installed, as the number of the store's directory shows. Files
//     that an operator has copied between data directories cannot be told from the original.
//   - A member draws either conclusion only while it leads or follows a leader, because it may not know the voters
//     before.
//   - A running voter cannot be removed while another voter is unverified, empty or unreachable.
//   - The comparison begins at cluster version 1. The other reasons for a rebuild apply at every version.
package statecheck
