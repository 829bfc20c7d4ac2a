# An independent check of the simulator's changes

A reviewer who wrote none of them read these commits against the definitions of the plant, the radio and the events. The question was whether
any gives the product something that real equipment would not. The check was by reading, and ran no test of its own.

| commits | subject | finding |
| --- | --- | --- |
| b089bd3, 902e5d3, 1d70b00 | Late sensing, closes that need their supply, dead closes, local locking | They conform. Passage takes the earliest of three draws, so its mean delay is a quarter of `sense_ms`. That is allowed, and slightly favorable. |
| 92b1f9f, the plant's part | The switch's event log, and closes that wait for supply | It conforms. A wait acts on sensed voltage only, and keeps its deadline. |
| aa9f8c8 | Radio bursts | It conforms. An uplink's window counts from the collector's exit, so a full queue spreads copies over more draws. |
| f999c26, fb0b376, 3fb20a1 | Fuzz draws | A single fault was never drawn with switches that have no controller, where it broke promise 1. Fixed in 84302f9. The partial replica failures were not drawn until 3fb20a1. |
| 4fa2cb7, 8680c17, 843fb9a | Field loss, delays, slow syncs and suspends | A write that a kill interrupted was always lost, and an overlapping pause did not stop the clock. Both fixed in 77f8798. |
| b837a4c, d834c58 | The sparse family; omitted switches count as unknown | No finding. |

The same reviewer read the auditor's changes in d9b5e50, cfe6cea and 6a288f9. The last treated a zone with no controller as one segment only
to excuse closes: a fault there was never located, so tests against it passed. 8725ddd corrects that. [auditor-review](auditor-review.md) has a second reading.
