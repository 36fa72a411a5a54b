package protocol

import "github.com/zalvora/zalstore/internal/rpc"

// MethodAnnounceCell gives a coordinator the record that another cell lists for its address (R33).
var MethodAnnounceCell = rpc.NewMethod[CellRecord, Empty](238, "AnnounceCell", rpc.Control, rpc.TrustedToCoordinator)

// MethodClearAnnouncement is the operator's confirmation that the coordinator's cluster stands in for no cell.
var MethodClearAnnouncement = rpc.NewMethod[Empty, Empty](
	206, "ClearAnnouncement", rpc.Control, rpc.TrustedToCoordinator)
