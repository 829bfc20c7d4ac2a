# The size of a replica

## Problem

At 200,000 controllers the leader held 8.3 GiB, against a target of 6. Its live heap was 5.1 GiB, and the collector adds 40%. Four of the 1,050,000 switches in five are fuses, and most tables had an element for each.
The contact's `Flush` and the intake took a quarter of the loop, nearly all of it in cache misses on those tables.

## What changed

Sizes are from heap profiles of the leader in `readbench -profiles DIRECTORY measure`, with 25,000 outages, on a loaded machine. Each change left `simulate`'s traces identical in three storms, ideal and ordinary, and the fuzzer's counters in 20 to 60 ordinary seeds.

| change | what it gains by itself | cost |
| --- | --- | --- |
| Links and contacts are indexed by controller. The other switches share one of each, which nothing changes. | Links fell from 393 to 76 MB, and contacts from 216 to 41. The sweep for overdue heartbeats reads a fifth as much. | One more load for each access, from a table of 8 MB. A sweep after a failover polls 10,000 controllers at most, not 26,000. |
| The fuses of laterals share one switch record until their first change. | 272 to 86 MB in each of three states. | The shared record has no index, and a pointer to it does not show the first change. |
| The index of laterals has no pointers. | Its entries take 16 bytes for each segment, not 56, in each of two states. | None found. |
| The model's ids and short lists share arrays. | 12.4 to 2.2 million objects. One collection took 0.80 s of CPU, against 1.11 s. | One more pass when a model is built. |
| A grant's peers are found without the laterals, and cached until a manual switch or the mark of an indicator changes. | That search was 4 to 11% of the loop in five profiles at full size. Its gain was not timed apart. | 32 bytes for each controller. A test compares the cache with the search after random commits. |
| A collector has masks of its queues, so a waiting queue's first contact is not read. | `drainCollector` had 1 to 6% of the loop in its own lines. Not timed apart. | |
| A snapshot's parts are encoded on the workers, 16,384 indexes in a step. | It was 6% of the loop in one profile. Not timed apart. | A step is twice as long on one core. |
| The snapshot's buffer is allocated beside the loop, and the parts are joined on the workers. | Not timed. At full size, five stacks of turns over 0.4 s ended in the function that allocated it. | The parts are a second copy until the snapshot ends. |

Together, with the other changes of that hour, the leader's live heap fell from 5,058 to 3,829 MB, and its resident size from 7,328 to 5,402 MiB. Each is one run.
At full size at `dc681f36`, the leader's live heap early in `hurricane-full` was 3,456 MB, against about 4,950. In `grid-return` a follower's reached 5,175 MB, so that storm probably still exceeds 6 GiB.

## The collector's cost

I expected assists to take much of the loop. In five profiles at full size they took at most 0.2% of it, and write barriers 0.7 to 2.4%. Allocation itself took 8 to 12%.
The background workers took 0.15 to 0.6 cores. Their real harm was [a timer that did not fire](bugs/busy-leader-sends-no-notice.md).

## What is left

- **Segments take 326 MB in each of three states.** The same sharing would save little in a storm, since each outage writes the records of its laterals. Callers also hold a segment's record across its update.
- The model's buses and their map take 520 MB. Lists by offset would save about 120 MB, and change every walk.
- The field's keys and routes are indexed by address, which fuses also have: about 330 MB.

The fuses' shared record needed one check that no test gives: a list of each function that holds a switch's record across a call that may update it. All of those concern controllers, or copy the record. One query read its index, and was changed.
