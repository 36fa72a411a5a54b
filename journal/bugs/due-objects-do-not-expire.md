# Due objects did not expire, and some expiries were in no log

Found by independent testing of dc80f07.

| how it showed | cause | fix | test in `regressions` |
|---|---|---|---|
| A key stayed while clients repeated puts that got 412. | `Apply` refused an expiry while any put was in doubt. | The expiry queues behind the key's earlier writes, as a delete does. From cluster version 2 it also aborts those that stall (R4). | `TestRefusedPutsDoNotBlockExpiry` |
| A version behind 1,000 delete markers stayed. | `Apply` counts the kept versions among at most 1,000 rows. | From cluster version 2 the command names them, and `Apply` checks each. Removing the bound would let one key stall `Apply`. | `TestVersionBehindManyDeleteMarkersExpires` |
| Expiries around a change of leader were in no log. | Only the proposal's callback wrote the line. | It is written when the command applies, by its proposer and by the current leader. | `TestExpiriesThatOutliveTheirLeaderAreLogged` |

**Cost.** An expiry can make a put that has stalled for 100 ms start again. An expiry around an election can be in two logs.
