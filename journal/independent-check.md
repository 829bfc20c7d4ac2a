# The independent check

## Problem

The auditor judges the plant's trace and one API client's queries. Nothing checked what several
operators see at once, or the outcome of a write whose answer was lost. The check was written, and the
supervisor reviewed, by a model that wrote none of the product.

## Design of `fenmark soak`

| question | choice | rejected without a trial |
| --- | --- | --- |
| What is an operation? | Each attempt at one replica, so that `NOT_LEADER` must have no effect and retries must be idempotent. | The Go client's whole call, which hides its retries. |
| How large is porcupine's state? | One tag. Lists are projected onto it, and two checks on versions restore their atomicity. | All tags: each cached state holds a bit for every call, and a run has 215,000. |
| Thousands of unknown outcomes? | They return at infinity, and only the first for each key is kept, since it can take effect whenever a later one can. | Keeping all, which is exponential during an outage. |
| Was a tag energized? | The tags become scenario events and trace records for the auditor. | A second model of supply. |

Seventeen doctored histories each give the expected violation.

## Runs

300 feeders, packed, on a shared 32-core machine.

| commit | flags | result |
| --- | --- | --- |
| `b1b0d46` | `--duration 5m --replicas 5 --seed 5` | 198 faults, 45,793 calls, no violation |
| `b1b0d46` | `--seed 2027` (30 minutes) | 1,188 faults, 262 replica failures, 215,305 calls, 12,725 unknown outcomes. Failed: two tagged switches opened under a revoked grant. Nothing else. |
| `eb92ae7` | `--duration 12m --replicas 5 --seed 8` | Aborted at about 290 s with status 3: an event started 0.64 s late on the overloaded machine. Its 44,222 calls passed the history checks; the partial trace could not be audited. |
| `2a5e8dd` | `--duration 8m --replicas 5 --seed 8` | 317 faults, 81,522 calls, no violation |
| `d803f60` | `--seed 2027`, on an 8-core machine | Aborted at 1,240 s with status 3: an event started 0.8 s late, at about the time that files were copied to the machine. Its 147,806 calls passed the history checks, except the one for progress at the end; the partial trace could not be audited. |
| `6f2ca4e` | `--duration 12m`, seeds 3023 to 3026, each on an 8-core machine | 1,896 faults, 367,721 calls, no violation |

## Findings

Reading the code against the invariants found more than the runs did. Neither the fuzzer nor the soak
reached an unseen rollback of a confirmed tag; each of those scenarios was written for its case.

| finding | shown by | outcome |
| --- | --- | --- |
| After an unseen rollback the lost tag was energized: the controllers' proof went unnoticed. | 4 of 4 seeds | Fixed. The review blamed an overwritten witness; the root cause was a reused term. |
| A second, proved election dropped the checks of the unproved one. | 2 of 4 seeds | Fixed: they are in the log. |
| After a detected loss, an operator could still close onto the lost tag. | scenario | Fixed: every close stops. |
| The first fix added 1,000 to the term, and two unproved recoveries reached the same term. | 8 of 8 seeds | Fixed: the gap is random. |
| A rollback, and an empty disk on the only boundary controller that answers. | 25 of 25 seeds | Open, and documented. |
| A controller on an old disk opened a tagged switch under its revoked grant. | scenario, then twice in the soak | First taken to need a radio outage, and only documented. The soak showed that it does not. Fixed unless no leader answers for 2 s: 39 of 40 seeds of a small scenario before, 0 after. |
| An idempotency key reused for another bus printed "tag 1 is confirmed" for an untagged bus. | live cluster | Fixed. |
| With all replicas down and wall clocks set back, an old repair cleared a new fault. | 3 of 3 seeds | Fixed. |
| With no line test, a second fault behind a silent controller was energized again. | 1 of 4,000 fuzz seeds | Fixed. |
| A switch tag was confirmed while the mechanism moved. A switch opened by a lost entry was not in doubt. | reading only | Fixed. |
| Three of the fuzzer's excuses were too broad; one turned off restoration checks in 12% of seeds. | 3,000 seeds with no excuses: 18 failures of progress | Narrowed to the stated cause. |

Not found: 48 runs that raced a tag against a delayed close and a leader kill, 36 with a repair followed by an
unseen second fault, and 24 simulations of the five-replica soak with its tags were all clean.
