# Field link: authentication cost, fresh peer evidence, pacing

All timings are from a shared 32-core AMD EPYC virtual machine at a load average of 40 or more, so
compare them only within a table.

## HMAC state: cached or recomputed

The first version (37a2f92) cached a `crypto/hmac` object for each link, the usual advice, since it
saves two of the four SHA-256 compressions. A profile of `simulate` at 12,000 controllers showed
`HMAC.Reset` at 12% of all samples and the compression itself at 3%. Each cached state is five heap
objects, and a controller is heard once in 2 s, so each was a cache miss.

| `Open` of a 54-byte heartbeat, three alternating runs | one hot key | 120,000 keys, random order | heap |
| --- | --- | --- | --- |
| cached `crypto/hmac` (e087a24) | 268, 309, 248 ns | 2464, 2340, 1735 ns | 77.5 MiB |
| 32-byte key in a flat map, HMAC recomputed on the stack (b011d0e) | 424, 428, 466 ns | 1060, 1055, 960 ns | 11.5 MiB |

The hot benchmark picks the wrong design. The second is kept. Its price is ten lines of HMAC over
`sha256.Sum256`, which a test compares with `crypto/hmac` at every datagram length.

## Proving that a peer's report is about this outage

A report that says "dead, no passage" from an earlier outage, delayed or replayed, would make a
healthy segment look faulted. Controllers share no clock. Only the last option was built.

| option | objection |
| --- | --- |
| compare the time since the loss | A replay carries its old duration, and can arrive at any moment. |
| challenge and response at the fault | One more radio hop, 30 ms at the median, on the critical path. |
| periodic beacons that bound the peer's clock | Steady traffic, and a tolerance of several hundred ms, within which a segment can be re-energized and trip again. |
| echo a reading that the receiver sent after the segment last became live | None: exact, one exchange for each energization, and challenge and response is its own fallback. |

One hole remains in the plain form of the last. A peer that has not yet sensed the return of voltage
could echo the new reading in a report about the old outage. So a dead side does not adopt a reading
that was sent while live, and the receiver also compares the two durations.

## Pacing

`simulate` at b011d0e, 400 feeders, three storms of 160 faults in 60 s, no radio or replica failure.
The rows pool the located faults (about 416) and the segments that they de-energized (about 2,820).
Each row changes one setting. Times are in seconds; peer datagrams include the exchange at start-up.

| setting | `isolate_s` p50 | p99 | `restore_s` p50 | p90 | p99 | statuses | peer datagrams |
| --- | --- | --- | --- | --- | --- | --- | --- |
| default | 0.233 | 0.320 | 0.700 | 1.042 | 3.19 | 444,131 | 116,510 |
| `UrgentCopies=1` | 0.232 | 0.310 | 0.706 | 1.049 | 4.04 | 440,543 | 115,992 |
| `UrgentCopies=2` | 0.231 | 0.325 | 0.697 | 1.034 | 3.24 | 442,184 | 116,454 |
| `UrgentCopies=4` | 0.232 | 0.313 | 0.697 | 1.084 | 3.37 | 446,147 | 116,301 |
| `EvidenceCopies=2` | 0.231 | 0.321 | 0.704 | 0.972 | 3.28 | 446,171 | 116,197 |
| `EvidenceCopies=3` | 0.228 | 0.323 | 0.698 | 1.082 | 3.54 | 448,113 | 115,225 |
| `CopyGap=12ms` | 0.230 | 0.311 | 0.697 | 0.989 | 3.14 | 445,571 | 120,686 |
| `Retry=80ms` | 0.234 | 0.328 | 0.711 | 0.941 | 3.22 | 449,772 | 116,897 |
| `PeerCopies=1` | 0.234 | 0.369 | 0.708 | 1.038 | 3.32 | 444,045 | 95,338 |
| `PeerCopies=2` | 0.231 | 0.311 | 0.697 | 0.931 | 3.26 | 444,238 | 109,491 |
| `PeerCopies=4` | 0.232 | 0.311 | 0.695 | 0.987 | 3.15 | 444,541 | 120,862 |
| `RadioBacklog=5ms` | 0.234 | 0.312 | 0.699 | 0.953 | 3.18 | 444,484 | 113,424 |
| `RadioBacklog=1s` (no limit) | 0.232 | 0.317 | 0.703 | 0.997 | 3.22 | 444,532 | 118,870 |

These runs predate the fixes that the randomized simulation led to, and each row had up to 6
violations, so they compare settings and are not speed results.

I expected the copies to matter far more, as they do in a model of the radio alone. Only a single
peer copy is clearly worse, by 50 ms at the p99 of `isolate_s`. The likely reason is that the
supervisor isolates in parallel, and its polls and commands draw replies, which are further copies.
The p90 and p99 of `restore_s` move without a trend: they belong to feeders with several faults. The
defaults stay. `isolate_s` is 23 ms above its floor of 0.21 s, and the backlog limit showed no gain
at this size of segment; it stays because it bounds the wait of an urgent status on any network.
