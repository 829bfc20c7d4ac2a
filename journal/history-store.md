# Keeping history beyond the log

## Problem

The log is compacted, and the snapshot keeps only the last 10,000 plans and keyed receipts. Timelines, the audit log and the storm report must last, agree between
replicas, and never delay or stop a restoration.

## Options

None of the alternatives was built, so they have no measurements.

| option | verdict |
| --- | --- |
| Keep history in the replicated state | The snapshot would grow without bound, and it is encoded on the event loop. |
| Have the leader log ready-made events | Every entry would grow, with text that the records already imply. |
| Derive events from each entry and the state before it, on every replica | Chosen. The result is deterministic, so (index, sequence) is a key, a replay overwrites equal values, and any peer can supply a missing range. |

The store records which ranges of the log it covers, in the same transaction as their events. A gap is therefore a fact, whatever caused it: a snapshot, a lost
file, or writes dropped on a full disk. One mechanism reports and fills all three. It uses the replicas' existing TLS connections, since a replica holds no API token.

The file is bbolt and not a second Pebble: it is one file that can be copied or moved away, and a failed write is an ordinary error. bbolt has no
checksum on data pages, so each event has one, and it panics on a damaged page, so each transaction recovers from that. It syncs twice for each transaction,
so writes are batched to five a second.

## What failed

- The first version refused to start on a damaged file. That made a copy of data that two peers hold able to take a replica down. It is now set aside and filled again.
- The first hook treated a change of the model as a snapshot, which dropped that change's own audit event. The recorder now reads the receipt from the entry.
- A forecast of 10,000 steps made an event of hundreds of kilobytes, which broke the size estimate for a reply of 1,000 events. An event now keeps 2,000 bytes of a request.
- The first test on real processes timed out: it killed the follower once any replica had compacted. It passes since it waits for that follower's own snapshot, without which
  a replay of the log leaves no gap to fill.

## Minutes avoided

It needs a baseline that no record holds. "Everyone waits for the repair" flatters the system, since crews switch by hand long before a repair. The report assumes
the earlier of the repair and 60 minutes, which is an assumption with no source, cuts that at the end of the period, and says so beside the figure.

The run's report replays the trace without the auditor's code. On a simulated storm of 60 faults, both gave 100,472 customer-minutes, and a test compares them on the demo's scenario.

## Retention and backups

The options were compared on paper.

- **Deleted entries become a gap.** Leaving them in the coverage would have told a peer that they had no events, and a report that it was complete. A gap that ends
  before the limit is not requested or listed, so no new stored field is needed, and a replaced replica learns the boundary from its first reply.
- **Retention is off by default**, because the audit log cannot be recomputed.
- **A backup's history is a second file.** The backup is read into memory under the 512 MiB input limit, which a long history would pass, and the restore would then fail when it is needed.
- **It is copied through `WatchEvents`**, not as bbolt's own file: that verifies each event, ends at the backup's version, and holds no read transaction open, which would block the file's growth.

## The move to Pebble

The choice of bbolt above was wrong twice. One flipped bit in a page header ends the process with an error that `recover` cannot catch. And with every disk at 50 IOPS,
its ten syncs a second took the peak storm's p99 from 10 s to 70 s.

**Syncs.** Until the log is compacted, it can derive any lost event again. So a write now only reaches the kernel, and a compaction requests the sync. Pebble's own syncs run one at a
time, each followed by a pause of ten times its excess over 20 ms. In 600 writes of 16,800 events, the history made 11 syncs, where bbolt makes 1,200. Opening takes 13 more, so it
happens in the background. Events can still be lost if every replica loses power between a compaction and the sync that follows it.

Two guesses about Pebble were wrong, and tests showed both:

- *A failed write is a panic that can be recovered from.* During a rotation of the write-ahead log it becomes `unlock of unlocked mutex`, which is fatal. The file system wrapper now never returns
  a write error. It records the error and blocks the caller, and the history stays unavailable until a restart.
- *Checksums reveal any damage.* A flipped bit in the last record of the manifest passes for a torn write. Pebble dropped a table, and the newer coverage record still claimed its events. Each
  update now deletes the numbered coverage record of the one before, so a missing run of updates leaves two records, or no format record.

**Old files.** Reading them with bbolt would have kept the crash, and a child process would have kept the dependency. A reader of 180 lines checks every offset instead. A file of 560,000 events (138 MB)
migrated in 6.5 s to 38 MB, with the same texts as the released code read. A replay keeps an entry's stored events, so a new wording does not rewrite the past.
