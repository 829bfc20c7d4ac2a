# Randomized simulation: what to draw, what counts as caught, and speed

## Placing failures

A restoration takes about 0.7 s on one feeder, so failures that are uniform in time and place would
nearly always miss it. Each failure is therefore placed relative to a drawn fault: on its boundary,
its ties or its feeder, and within 0.9 s of it or just after one of those switches moves. Each seed
enables a random subset of the features, so most cases still get as far as closing a switch. Uniform
placement was not measured.

The first 1,500 seeds (030665a) took 53 ms of CPU each, and 22 failed, in a system that had just
passed its first generated storm with no violation. They held 3,908 faults, 527 resolved in-doubt
closes, 80 expired commands, 359 refused epochs and 118 detected rollbacks. Most failures shrank to
between two and five events. The common kinds needed two or three faults on one feeder and little else.

The promises alone missed one kind. Seed 46218 failed only narrowly on `restore_s`, but its trace
showed a return to normal and a load transfer undoing each other every 6 s, each interruption well
within its limit. The search now also fails a case that has not settled in its quiet end.

## Crash points as scenario events

A crash between a write and a send needs a precise moment, but the auditor must know of every
failure, and a failure must replay from a scenario file. Spontaneous crashes inside the simulator
satisfy neither. So a kill with a `torn` disk waits up to 40 ms for the node's next write. That is
less than the 50 ms between the command lifetime and the limit in promise 5, so the late death cannot
excuse a close. Of those 1,500 seeds' kills, 72 hit a replica's write and 9 a controller's.

## When is a planted bug caught?

The first test accepted any failure of a seed that passes without the bug. That was too weak: a
planted bug also shifts the radio's draws. "Acting before commit" was "caught" by seed 39 through a
repeated line test, which was also a known fault of the real code then. The test now requires the
promise that the safeguard protects.

| bug | any failure | its own promise (b011d0e) |
| --- | --- | --- |
| no fencing | seed 5 | 5 |
| no expiry | 1 | 1 |
| in doubt taken as open | 46 | 46 |
| no reservation | 10 | 172 |
| acting before commit | 39 | 160 |
| no fsync | 25 | 25 |
| voting on an empty disk | 23 | 23 |
| stale read | 1 | 1 |

## Draws and checks that were withdrawn

Each of these failed first, and was then judged to be outside the design. They make the search less
strict, and docs/simulation.md lists them.

- Seed 13 killed every controller and restarted a bare majority, which then has no witness and waits.
- Seed 2602 combined no line test, a wrong indicator and a silent controller, where promises 1 and 6 conflict.
- Cases with moves by hand reported stranded segments that the supervisor holds on purpose. Skipping
  the restoration checks for the whole case is coarse: it also hides a real stranding in such a case.
- Some seeds left segments dead beside a silent controller after an unproved election, or
  where only a missing line test could clear them. These are excused by segment, on the leader's own
  stated cause, so a wrong cause could hide a fault. They remain misses of promise 6.

The shrinker once removed a fault and kept its repair. The result failed with the same message, for
another reason: a false repair report. It now keeps them paired.

## Speed of `simulate`

The 90-minute storm at 12,000 controllers is 32 million heartbeats, each sealed, carried, opened,
relayed and acknowledged. The first version took 8 min 40 s. All figures are single runs on a shared
32-core virtual machine at a load average of 40 to 200; the runs in one row ran at the same time.

| change | before | after | kept |
| --- | --- | --- | --- |
| flat link keys (field-link.md), statuses on the stack, no wake-up for a cancelled timer; 90 virtual s | 10.8 s | 9.3 s | yes |
| shared default pacing, uplink key inline; 210 virtual s | 20.4 s | 20.0 s | yes |
| a timer wheel in front of the controllers' heap; 210 virtual s | 20.0 s | 19.6 s | no: 50 lines for 2%, never committed |
| `GOGC=300`; 210 virtual s | 19.6 s | 19.9 s | no |

With the first two it took 7 min 12 s and 6 min 40 s (bde1d3c), which misses the target of 5 minutes.
[simulation-speed.md](simulation-speed.md) has the later changes and figures.

The profile is now flat. SHA-256 is the largest entry at 8%, and the next ones are each the first
touch of some controller's state, in the radio, the controller or a replica. Running the field and
the replicas on two cores was considered and not built: the shortest downlink is about 2 ms, so the
two would synchronize every 0.2 ms of real time.

## Runs of 100,000 seeds

Each used seeds that no earlier run had.

| commit | first seed | failed | outcome |
| --- | --- | --- | --- |
| `d803f60` | 1000001 | 111 | Three broke promise 3, all fixed. A delayed status reopened a switch that voltages had proved closed (1057389). After a state reload, the status that ended an outage was taken as its start, which hid the cold load (1046416, 1061201). |
| `9bc1579` | 2000001 | 105 | 98 of progress, 5 line tests, 2 of promise 4. None of promise 3. |
| `e4fd08a` | 3000001 | 97 | 88 of progress, 6 of promise 1, 2 of promise 4, 1 of promise 7. Counters: 45,695 in-doubt closes resolved, 6,401 expired commands, 35,986 refused epochs, 7,858 detected rollbacks. 489 cases had excused segments. |

Later sweeps, each on new seeds, and each followed by the fixes in [evidence.md](evidence.md) and [cold-load-bounds.md](cold-load-bounds.md).
From `78bb959` on, a crew reports its move of a switch with no controller.

| commit | failed | of | per 100,000 | note |
| --- | --- | --- | --- | --- |
| `22e1287` | 182 | 200,000 | 91 | |
| `5ab0b02` | 87 | 160,000 | 54 | |
| `78bb959` | 40 | 160,000 | 25 | |
| `999e489` | 49 | 150,000 | 33 | |
| `8115b09` | 57 | 180,000 | 32 | |
| `356a68e` | 37 | 150,000 | 25 | |
| `aeb9712` | 46 | 200,000 | 23 | |
| `0651838` | 30 | 150,000 | 20 | |
| `9eeb88a` | 31 | 192,000 | 16 | |
| `b928988` | 30 | 300,000 | 10 | 10 repeated line tests, so I gave up that gain |
| `681585d` | 81 | 300,000 | 27 | about half from one wrong tolerance |
| `b061542` | 45 | 300,000 | 15 | 6 of promise 1 |
| `6437d0e` | 17 | 100,000 | 17 | |
| `df18c4a` | 22 | 200,000 | 11 | 3 of promise 1 |
| `5b1efff` | 8 | 80,000 | 10 | 2 of promise 1 |
| `c0e16cd` | 7 | 80,000 | 9 | none of promise 1 |
| `efa64e7` | 28 | 204,000 | 14 | 3 of promise 1 |
| `8622569` | 34 | 204,000 | 17 | 14 from my fix for one of those three, which took any undated entry of current as evidence |
| `bb61c12` | 18 | 204,000 | 9 | 4 of promise 1 |

The rate falls slowly because the causes are now nearly all different: the 45 failures at `b061542` had over 20.

The planted defect `act-before-commit` was first caught so rarely that an unrelated change moved its seed past 1,000.
Partitioning the leader just after a fault catches it at seed 3.
