# Ports for multi-process tests

**Problem.** `dev` needs consecutive ports, test packages run in parallel, and a killed node must get its port back.

**Options.**

1. Listen on port 0, close, and reuse the number. It gives no consecutive ports, and the number is in the ephemeral
   range, where any outgoing connection may take it while the node is down.
2. Pass listening sockets to the nodes. A dead node's port would keep accepting connections, unlike after a real crash,
   and the manifest's command lines would not be enough to restart a node.
3. Blocks of 32 ports below the ephemeral range, each locked by listening on one further port. The kernel releases the
   lock when the test process dies, and it needs no shared directory. Chosen; the others were rejected on paper.

There are 174 blocks. A default cluster takes one, and 300 volumes take 20.
