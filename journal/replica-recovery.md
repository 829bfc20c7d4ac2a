# Replica recovery and storage

## Problem

The Raft library trusts the disk. From its source: a leader's match index never falls, so a follower
that comes back shorter panics on the next heartbeat, and a wiped voter can elect a leader that lacks
committed entries. With the planted bug that lets an empty disk vote, the package's randomized test
sees committed history change on seed 3. Without fsync it fails on seed 1.

## Decisions

**Lowering a follower's match index.** A new node ID after each loss needs a configuration change,
hence a majority, and cannot handle a loss that is not known. Forcing an election at every restart
of a follower costs a failover. Instead the leader removes the follower from its local configuration
and adds it again, with a placeholder voter so that the quorum never shrinks.

**Promises in flight.** Reports from a majority are not enough with 5 replicas. R acknowledges an
entry to the leader, loses its disk, and is proved by three peers that lack the entry. The leader then
commits with one more acknowledgement, on a quorum that no longer holds. Votes have the same race.
Waiting out a timeout would make safety depend on clocks. Instead every message carries all known
incarnations, so the acknowledgement that would complete the quorum also reveals the restart.

**Detecting an old disk.** Comparing the log with what a peer remembers is ambiguous, since Raft may
truncate a log. A count of durable writes only rises on an intact disk, and costs a few bytes a message.

**A known loss is stricter than a possible one.** A replica that knows it lost data could also join on
a bare majority and witnesses. That would widen the uncovered case from undetected rollbacks to every
wiped disk, for availability that no promise requires. It waits for a proof, or for all replicas.

**The bound on votes can block.** The longest reported log may end in uncommitted entries whose only
holder then dies. The replica drops that part of the bound after collecting witnesses.

## What the tests found

- A replica whose log had diverged, after a rollback that the protocol does not cover, accepted the
  new leader's freshness proof because its applied index was high enough. Proofs now carry the term.
- Looking that term up in the log panicked when the index had been compacted meanwhile. It now
  travels in the ReadIndex context.
- Pebble 2.1.7 creates a manifest, then a marker that names it, and syncs the directory once. The
  crash test drops unsynced directory entries independently, kept only the marker, and the store was
  set aside. `orderedFS` syncs the directory after each creation.
- Pebble reports a truncated table and a missing format marker as ordinary errors, not as corruption,
  so such a replica would never have started.

## Storage engine

One synced 200-byte append; 500 writes a run, three alternating runs; AMD EPYC virtual machine, ext4.

| engine | median (µs) | p99 (µs) |
| --- | --- | --- |
| plain file and fsync, the floor | 262, 296, 291 | 854, 767, 656 |
| **Pebble, through `diskstore`** | 271, 309, 220 | 635, 674, 401 |
| bbolt | 393, 494, 462 | 1544, 1153, 1179 |

Pebble is at the floor, has checksums, and has an in-memory file system for crash tests. Its cost is
that it cannot continue after a failed write, so the store stops at a reserve of free space instead
of running into the end of the disk. etcd's WAL was not measured.

## What a restarted leader had forgotten

The fuzzer was run with an old disk in most seeds and a majority's failure in half, 30,000 seeds at a
time. After the changes above, two such runs had no failure from lost entries. They did show one pattern:
the leader orders events by local times, and after a restart all of those are equal.

| seed | forgotten | now taken from | failures in replays, before and after |
| --- | --- | --- | --- |
| 6227913 | that a loss of voltage was a second one, so a switch with no line test closed onto the new fault | the loss numbers logged with the close | 0 of 40 after |
| 6302832 | that this outage had already been ended; exposed by the row above | the admitted cold-load factor, which an energization clears | 26 and 0 of 30 |
| 6325854 | that a switch opened before the outage | the switch's own times of its move and of the loss | 8 and 0 of 30 |
| 6226813 | that a close had expired, which only a follower had heard | followers resend the statuses of pending commands | 17 and 0 of 40 |

## Plan states

- A close whose result a reboot erased, at a switch that had opened again, went back to waiting, and the
  next amendment dropped it (3026417, 3192469). Such a step now fails, as does one answered after its expiry.
- An abort cancelled opens that a grant had just carried out (3007478). Waiting for a fresh status first
  would only narrow that race. A hold plans the same opens again, so a plan with no close left now runs on.
- A silent tie was inferred closed from a voltage that a crew had supplied through another (5052296).
- Tried and reverted: opening the dead tie of a supply-only feeder (6217084). The mode forbids it by design.
