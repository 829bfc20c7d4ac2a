# A new leader's first turn

## Problem

At 200,000 controllers a failover took 7 s ([the first run](where-the-time-goes.md#the-first-run)). A new leader's first turn took 0.6 to 1.7 s with no outage, and 1.6 to 3.0 s with 28,000 faults.
Busy notices covered 1 s of it, so the leader was deposed and its successor repeated the work. The group recovered only once its timeouts had doubled.

`go test ./internal/supervisor -bench FirstTurn` plays that turn with no outage. It allocated 987 MB and took 0.39 s on a loaded machine whose heap was already resident.
So most of the time on the virtual machines was presumably page faults and the collector's assists. That was inferred, and not measured apart.

## What changed

| change | what it gains by itself |
| --- | --- |
| The turn that begins a term has a further 5 µs of busy notices for each switch. | It ends the chain of elections, and shortens no turn. A leader that hangs in that turn is replaced after 6 s instead of 1 s at this size, and after 1.06 s at 12,000 switches. |
| The planner's tables have pages of 64 entries, which are dropped past 512. | 1.4 GB less on 8 cores, all of which a first turn with outages allocated. The package's tests take 19.8 to 20.4 s of CPU, against 18.8 to 20.5. |
| A term takes its largest slices from the previous term, or from one that is built at the start and never runs. | The benchmark allocates 7 MB instead of 987, and takes 0.32 s instead of 0.39. Each follower holds that gigabyte, which it would need as leader anyway. |
| Round trips around a long turn are discarded. | A busy leader no longer hands over to a follower that only seems closer. |

Two designs were rejected on paper. A draft that shares the committed state's pages would break the callers that hold a pointer to a record.
A second state that each follower keeps current would save the copy of 0.6 GB, which takes about 40 ms on 8 cores, and would apply every entry twice.

What remains is serial scans of all switches or segments, each of 15 to 40 ms, and the work for each open outage.
