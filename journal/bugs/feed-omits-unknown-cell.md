# A client read a feed without a cell that it had not discovered

Found by independent testing of 37b44834.

**Symptom.** A mirror was paused during `cell add`, a move of slots to the new cell and their move back. It then panicked on a page without events. `GetFeed` of such a client returned a cursor without the
new cell, whose old events then followed it.

**Cause.** Answers that cover all slots were taken for those of all cells. A cell that has given its slots back still has their events.

**Fix.** The client also requires an answer from each cell that a barrier names, and otherwise refreshes its map. A lost cell cannot block this, because leaving it out restarts the feeds.

**Test.** `TestIdleClientFindsTheCellOfEventsWhoseSlotsHaveReturned`.
