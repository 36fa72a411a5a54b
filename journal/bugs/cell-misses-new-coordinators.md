# A cell never learned of coordinators that were replaced during its outage

Found by independent testing of 37b44834.

**Symptom.** All coordinators of cell 1 moved to new addresses while another cell was down. Afterwards that cell could hand over no slot to cell 1. If it was the home cell, no setting could change.

**Cause.** A leader took a cell's addresses only from that cell's answer, which it requested at the old addresses.

**Fix.** Each poll already returns the other cell's list. If that has outdated addresses for the poller, the poller sends its record. The receiver accepts it only with the listed cluster ID and outside
a reconciliation, so a replaced cluster cannot displace its restore. Taking records from third cells was rejected, because records have no order.

**Left.** Two cells that each replace all coordinators while they cannot reach each other have no address to call.

**Test.** `TestCellLearnsTheCoordinatorsThatWereReplacedDuringItsOutage` and `TestReceivedRecordChangesNoClusterID`.
