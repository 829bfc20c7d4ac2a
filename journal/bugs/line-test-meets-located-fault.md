# Two more line tests met a located fault

Found by `fenmark fuzz`. Each row names its regression case in `internal/check/fuzz`.

| Case | Cause | Fix |
| --- | --- | --- |
| `seed-200056865` | A new cabinet's first report held only its own trip, sensed ahead of the sag. Its record then began open, so its passage counted as an indicator's error, and the faulted segment as clear. | A first event that trips a switch which is logged as closed, with both sides still live, starts the record closed. |
| `seed-200057491` | Four trips in a loop overlapped. A switch's passages were counted only back to a reversal of direction, so one exit was counted without its entry. The fault was then only unproved. | Entries from the other supply count toward a fault that has ended in the segment. They never lower a verdict. |
