# Speed of `simulate`

The 90-minute storm at 12,000 controllers should take 5 minutes or less, with the production state
machines, authenticated datagrams and unchanged traces. [randomized-simulation.md](randomized-simulation.md)
has the first attempts. The profile is flat: HMAC is 13%, garbage collection 7%, and most other
entries are the first access to some controller's state, which has left the cache since its last heartbeat.

## Changes tried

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

## Result

Three runs of the 90-minute storm, at the same time and under `nice`, at load averages from about 5
to 18. All three traces are identical.

| build | wall | user | system |
| --- | --- | --- | --- |
| before | 408 s | 439 s | 7 s |
| after | 337 s, 338 s | 361 s, 362 s | 6 s, 7 s |

That is 17% less, and still 12% over the target.

## Not tried

| idea | share of the original profile that it addresses |
| --- | --- |
| prefetch the telemetry links of a relayed batch, and decode the batch without copies | 9% |
| store the two HMAC midstates in each link key | about half of 13% |
| index a replica's link keys by a slice instead of a map | 3% |
