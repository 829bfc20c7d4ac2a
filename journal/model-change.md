# Changing the model while running

## Problem

Every log record names elements by index, and a controller's address and key were its switch's index. Restarting replicas with an
edited file would have applied the old log to the wrong elements, tags included, and nothing checked for that.

## Options

Only the chosen ones were built. The others were rejected by reasoning, so they have no numbers.

| question | option | verdict |
| --- | --- | --- |
| stable addresses | Keep a removed switch as a placeholder in `Model.Switches`. | Every loop over switches, in the planner, console and auditor, would have to skip it. |
| | An `address` field in the network file. | Files come from a GIS export or `import`, and would lose it. |
| | **An address table beside the model, inherited by id.** | Only the gateway, the socket and key provisioning read it. |
| what is logged | The file, with each replica converting its state. | Apply would hold logic that two releases could disagree on. |
| | **The file and the converted state, as a snapshot.** | Apply is the existing snapshot path. The leader proposes nothing until it commits, then starts afresh as after an election. |
| a replica's `network.json` | Rewrite it at each change. | A replaced replica may replay the log from index 1, which needs the first network. |
| | **It stays the initial network**, and each entry carries a 10-byte digest field. | A wrong file stops the replica before it misreads a record. |

## What the tests found

The randomized simulation commits shuffled copies of the network just after events. Every index changes and nothing physical does,
so the auditor must see no difference. With that on in every perturbed seed, 1,200 seeds had 12 failures against 6 without it.

Four of the new ones were slow isolation. A grant named its segment by index, so controllers that held grants from either side of a
change ignored each other's reports. I had judged that harmless, since all grants are replaced within a heartbeat; but a majority
lost in that moment keeps them mixed. A segment is now named by its lowest terminal, which comes from the addresses.

After that, 2,500 seeds with 20,091 installs of a model on a replica had 16 failures against 13, none of them in isolation. Of the three
extra, two still fail when shrunk to a case with no model change. The third (stranded load) had its changes 3 s before the first fault,
and was not traced further. This checks reordering only. Splits and merges are covered by unit tests and one test on real processes,
whose switches always see voltage; no audited storm has run across one.

Rules that came from asking what could clear a restriction:

- Voltage on any part of a segment ends its outage and clears its fault. So a dead segment may not be merged with a live one.
- A switch installed after a fault reports "no passage", which would clear everything behind it. So its indicator starts as bad.
- Indications can withdraw a suspicion. So a suspect segment whose boundary changes becomes faulted.
- A restore rewinds the address count, and a key already issued would then fit another switch. So the cluster directory, which is the
  only source of keys, keeps the highest count and sends it with each change.

## Cost

Three replicas with no controllers on one shared 32-core machine; three changes each, of one bus's load.

| feeders | file, and after gzip | `apply` | followers install after the leader | election |
| --- | --- | --- | --- | --- |
| 1,500 | 5.4 MB, 0.9 MB | 2.6 to 2.8 s | 0.19 to 0.26 s | none |
| 15,000 | 55 MB, 8.7 MB | 25 to 27 s | 1.8 to 2.2 s | each time |

The leader parses and compares off its event loop and reuses that model. Followers parse on theirs. Parsing there in the background
would need a replica that applies entries asynchronously, which a rare, planned operation did not justify.

## The proof by a complete log

After an election that could have lost entries, each open switch is in doubt until it reports, or until every replica matches the leader's log. Any model change voided the
second proof, so the fuzzer found a silent tie that stayed in doubt for good. Since f8f7e5e, only a new controller loses it (`model-change-after-unproved-election`).
