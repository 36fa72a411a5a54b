package protocol

import "github.com/zalvora/zalstore/internal/rpc"

// MethodAnnounceCell gives a coordinator the record that another cell lists for its address (R33).
var MethodAnnounceCell = rpc.NewMethod[CellRecord, Empty](238, "AnnounceCell", rpc.Control, rpc.TrustedToCoordinator)
