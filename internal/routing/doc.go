// Package routing finds the coordinator for a call and repeats the call across failures and elections. Every method
// that is called through it must be safe to execute more than once.
//
// # Confirming gets (R8)
//
// A get's row must be valid at or after the commit index of a leader that has committed in its term, and a majority of
// that leader's voters, past R16, must report that term. No lease or cache stands in for this.
//
//   - The gateway or client runs the round, beside the lookup and the volume read. No answer
//     leaves before the round has ended, 304 and 412 included. The round and the row must come from the same cluster.
//   - A row is valid through the last entry that its coordinator has received, committed or not, if no unapplied entry
//     can write its key. That entry must have the leader's term.
//   - Otherwise, and for a missing key or a listing, the coordinator runs the round. It answers once it has applied
//     every command up to the commit index that can write the key.
//
// A gateway or client runs that round for its gets, and starts one when the last has ended or has run for 1 ms. It
// sends their lookups when the round starts. The member then answers without a round, and names the end of its log. A
// row that ends before the round's commit index is looked up again. While a client's rounds fail or take over 500 ms,
// it leaves them to the members.
//
// A key's lookups go to the same member, unless the client has 1.5 times as many reads pending there, plus 2, as at the
// key's second choice. The leader gets none while 3 other members are trusted. Up to a tenth of the lookups are sent to
// a second member after twice the mean latency plus 2 ms.
//
// # Cells
//
// Cells keeps one Router for each cell, and derives a Map of the slots' owners from their views. CallOwner follows
// Code_WRONG_CELL and waits out Code_SLOT_MOVING. Every cell has its own cluster ID, and a router accepts only the
// views of its own cell number, so the check below also keeps a call out of another cell.
//
// # Identity of peers
//
// A caller states the address that it expects a node to advertise and, for a lookup or a call to the leader, the
// cluster ID. Any other node refuses the call unexecuted, and the caller resolves the address again. A volume stays
// with the cluster on its disk. A gateway or client changes to another cluster only once most of its volumes are live
// there, as after a restore. A new one chooses none while its configured addresses show two clusters with unrelated
// volumes, or while as many of them are silent and unknown to a cluster as are its present or initial members.
//
// Every dial looks the name up. If the lookup fails or takes over 200 ms, the dial uses the last known addresses while
// the lookup continues for up to 30 s. Only "no such host" discards them. A call fails after 3 s without a connection,
// but a TLS handshake continues for a random 6 to 12 s, and the next dial waits for it instead of adding to a busy
// peer's work.
package routing
