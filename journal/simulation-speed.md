# Speed of `simulate`

The 90-minute storm at 12,000 controllers should take 5 minutes or less, with the production state
machines, authenticated datagrams and unchanged traces. [randomized-simulation.md](randomized-simulation.md)
has the first attempts. The profile is flat: HMAC is 13%, garbage collection 7%, and most other
entries are the first access to some controller's state, which has left the cache since its last heartbeat.

## First round

Each figure is user plus system CPU seconds for a 210-second storm (`--faults 13 --duration 3m`), with
the CPU profiler on. The builds in a row ran at the same time, not alternately, on a shared 32-core AMD
EPYC virtual machine. One build varied by up to 10% between rows, so compare only within a row.
Every build gave the same trace and counters.

| change | before | after | kept |
| --- | --- | --- | --- |
| transparent huge pages for the heap (`madvise`) | 20.7, 20.1 | 18.4, 17.6 | yes |
| prefetch the next event's controller and datagram, with a dense table of radio failures | 17.6 | 16.2 | yes |
| a heap with branch-free comparisons | 16.2 | 16.4 | no |
| a timer wheel in front of both large heaps | 16.1, 17.2, 17.0 | 16.3, 17.0, 17.2 | no |
| the wheel, and the grant's version and period copied into the controller | 15.8, 16.2 | 15.9, 16.1 | no |
| `GOGC=400` | 16.4 | 16.1, with more wall time | no |
| profile-guided optimization of the original build | 20.1 | 18.1 | no |
| the same, after huge pages, prefetching, the wheel and the copies | 15.9, 16.1 | 18.6, 19.3 | no; the cause was not found |

Huge pages raised the peak resident size from 221 MiB to about 255 MiB. Prefetching needs a few lines
of amd64 assembly, since Go exports no such intrinsic. It does nothing on other architectures.

### Result of the first round

Three runs of the 90-minute storm, at the same time and under `nice`, at load averages from about 5
to 18. All three traces are identical.

| build | wall | user | system |
| --- | --- | --- | --- |
| before | 408 s | 439 s | 7 s |
| after | 337 s, 338 s | 361 s, 362 s | 6 s, 7 s |

That is 17% less, and still 12% over the target.

## Second round

The storm has 37 million statuses and 71 million datagrams, so the first round ended at about 9 µs a
status. Sixteen SHA-256 compressions were about 1 µs of that, and only eight are needed. Cache misses were
spread over a dozen tables, and each heartbeat allocated about 500 bytes, which evicted those tables again.

Each build adds one change to the row above. The figures are wall seconds for the 210-second storm, with
about 1.3 s of loading and writing. The builds ran one after another, in six rounds, on an otherwise idle
32-core AMD EPYC virtual machine on a shared host. All 12 give the same trace.

| change | commit | six runs | median | fastest |
| --- | --- | --- | --- | --- |
| none | 22e1287 | 12.3, 13.5, 13.2, 13.3, 11.4, 15.9 | 13.2 | 11.4 |
| both HMAC midstates in each link key | 3554e95 | 11.7, 12.2, 12.3, 12.2, 11.6, 15.0 | 12.2 | 11.6 |
| a replica's link keys in a slice | 0756218 | 10.8, 10.5, 10.2, 12.1, 11.8, 14.8 | 11.3 | 10.2 |
| a timer wheel that sorts each 1 ms slot | 5679979 | 11.3, 11.0, 10.5, 13.9, 11.0, 13.5 | 11.2 | 10.5 |
| relaying without a copy of each status | e7a326a | 14.5, 10.5, 9.9, 9.6, 13.9, 14.3 | 12.2 | 9.6 |
| prefetching links and keys, in stages | 01aa309 | 11.1, 10.3, 9.8, 9.9, 11.7, 10.4 | 10.4 | 9.8 |
| prefetching the controller's grant and output | ed39d8d | 10.0, 11.7, 9.6, 10.5, 14.4, 10.5 | 10.5 | 9.6 |
| prefetching the leader's records | 87f15e4 | 9.6, 10.8, 9.1, 9.3, 11.8, 10.6 | 10.1 | 9.1 |
| reusing the leader's acknowledgement | 46294f6 | 10.0, 10.7, 8.6, 9.3, 11.7, 10.4 | 10.2 | 8.6 |
| reusing the replica's `Output` | 9fd92c3 | 8.4, 12.3, 9.1, 9.3, 10.6, 9.6 | 9.4 | 8.4 |
| radio packets queued by pointer | 7b0513c | 9.8, 10.1, 9.9, 8.7, 12.4, 9.4 | 9.9 | 8.7 |
| decoding only a heartbeat's flags in the radio (runs 1 to 3 are a draft) | ffa419b | 10.1, 10.4, 9.2, 9.0, 10.9, 9.1 | 9.6 | 9.0 |

One build varies by up to 50%, so the total is established and no single row is. The changes were kept
on the evidence of CPU profiles, taken on a busy machine:

| entry, in CPU seconds | 22e1287 | after the first nine changes |
| --- | --- | --- |
| the whole event loop | 14.9 | 9.7 |
| HMAC | 2.26 | 1.75 |
| receiving relays | 1.83 | 0.78 |
| the leader's `Begin` | 2.47 | 1.18 |
| popping radio packets | 0.99 | 0.38 |
| allocation | 1.13 | 0.58 |

The wheel by itself gained nothing, as in the first round. It stays because it names the next eight
events, and a prefetch that follows pointers needs that distance. Queuing by pointer took the radio's
`Flush` from 14% to 9% of the loop. The midstates avoid the five heap objects of [field-link.md](field-link.md):
they are 64 bytes inside the key, loaded into a `crypto/sha256` digest on the stack.

| rejected | measured | reason |
| --- | --- | --- |
| padding HMAC messages without `Sum` (bc0d448) | 231, 230, 208 ns a tag against 236, 258, 247 | under 2% of a run, for more cryptographic code |
| the same, with both hashes in one function (a draft, not committed) | 203, 206, 207 ns; the storm in 8.5, 8.7, 9.3 s against 10.1, 10.4, 9.2 | the tag's time predicts 3%, and the rest is within the noise |
| profile-guided optimization | 12.1, 12.2 s against 10.0, 10.8, run at the same time | it moves each digest to the heap: 1.9 GB more allocation |

### Result of the second round

| 90-minute storm | wall | user |
| --- | --- | --- |
| ffa419b, alone on the machine; it includes other changes to the supervisor | 241 s, 235 s, 230 s | 249 s, 243 s, 238 s |
| 22e1287, on a busy machine | 313 s | 332 s |
| 22e1287 with only these changes, at the same time; the same trace and counters | 201 s | 207 s |

The target is met. The first and last rows ran on different hosts and different code; which of the two
explains their difference was not measured.

`fuzz --seeds 300` took 15.2, 15.9 and 15.7 user seconds against 16.5, 16.8 and 17.2, alternately, with the
same counters. Its profile is 40% Raft heartbeats and read proofs, mostly allocation. A 2-second
simulation of 120,000 controllers, which is nearly all start-up, took 18.6 s against 26.5 s, in one run each.

## Not tried

| idea | expected gain |
| --- | --- |
| several cores | One random stream orders the radio, and a replica's output is due 0.5 ms after its input, or about three heartbeats. With unchanged traces only tags and followers could move, which are 25% of the loop. More needs a random stream for each substation, and so new traces. |
| SHA-256 compression in the project's own assembly | about half of HMAC's 18% |
| a faster varint decoder in the generated code | about 4% |

## Third round: what is left on the simulator's side

The new targets are 2 minutes for the 90-minute storm, and a million fuzz seeds. `BenchmarkStorm` and `BenchmarkSeed` profile both.
At e04539a, at a load of 40 on 32 cores, the 210-second storm took 15 s and a seed 127 ms. That projects to about 6 minutes and to
35 core-hours, so the first target is missed.

| share of CPU, with the libraries that each part calls | storm | fuzz |
| --- | --- | --- |
| simulator: loop, queues, radio, plant, driver | 22% | 14% |
| prefetching | 12% | |
| field link and controllers | 24% | 7% |
| supervisor | 21% | 20% |
| replica and replication | 12% | 51% |

A simulator that cost nothing would not reach the target. Fewer or cheaper heartbeats would.

| idea | result |
| --- | --- |
| `GOGC` 200, 1,000 and 4,000 for 80 seeds, twice | 9.8 and 8.8; 7.7 and 8.1; 7.5 and 7.7 user seconds. It stays at 1,000. |
| profile-guided optimization, 50 seeds, alternately | 6.1, 3.6 and 4.3 s against 5.8, 4.3 and 5.1. Within the noise; not kept. |
| no debug records in `bench --mode simulate` | Logging was 10% of a blackout's profile. Kept. |
| fewer queries, or a shorter quiet end, in each fuzz case | Not built. Either makes each seed check less. |
| the field and the replicas on two cores | Not built. Only the queues' 10 ms of serialization is a safe lookahead, since a log-normal delay has no minimum. The storm would need a million barriers for at most 1.8 times, and triggered events would start late. |

On two feeders of 250 buses, choosing the polls took cubic time, because each segment of a fault zone listed all of the zone's missing reports.
Commit d944422 polls each once, which took one simulation from 34.6 to 24.8 s.
