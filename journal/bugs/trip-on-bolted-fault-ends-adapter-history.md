# A recloser's trip on a bolted fault ended its adapter's history

Found by `fuzz --single-fault --devices dnp3`: 13 of the 700 seeds from 93000001 failed, with one fault and no other failure. In eight, the report lacked the fault, whose zone stayed `unproved` (`adapter-restart-leaves-fault-unproved`).

A bolted fault just beyond a recloser removes the voltage of both sides, and the trip returns that of the supply side. Each point reports at its own time.

| seeds | cause | fix | why no passage is missed |
| --- | --- | --- | --- |
| 93000088, 93000189, 93000212, 93000253 | That return ended the passage for both sides, so the later loss of a side had none. | A return ends it only for its own side, and only for the losses after it. | The loss is still within `sense_ms` of the passage, with no supply of that side between them. |
| 93000194, 93000503, 93000601 | A pending return kept every earlier change waiting for the last one. With `report_ms` near half of `sense_ms`, the lease ended first. | Only a close, or a flag that may belong to the supply of a side that was dead before, keeps them waiting. | The flag is recorded with the first loss either way. A second loss of that side still ends the history. |
| 93000418 | A flag had kept rising, and the current ended just after a reset. The device dated the loss later than one `report_ms` after that reset. | The loss may be a second `report_ms` late, as any point may. | The last rise is still within `sense_ms` of the loss. |

The other five are `trip-near-sense-time-strands-load`. [Its entry](early-flag-ends-adapter-history.md#the-band-near-the-sense-time) has the attempt.

**Cost.** None was found. Of the 700 seeds of `--ordinary --practices --devices dnp3` from 83000001, none fails that passed before.

**Tests.** `TestTripOnABoltedFaultKeepsTheHistory`, in which 24 of 54 orders of the points failed, `TestSlowTripJustAfterAResetKeepsTheHistory`, and the case `answer-dnp3-trip-invents-blown-fuse`, which was expected to fail.
