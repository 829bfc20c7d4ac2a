# Changing the group while it runs

The group's size was fixed at `init`. After a takeover, the full group returned only by an offline backup and a restore.
Raft's joint consensus alone is not enough here, because an old disk also restores an old membership.

## The protocol

`spec/group.pml` has a counterexample for the absence of each of these rules.

| rule | without it |
| --- | --- |
| The witnesses save the joint entry, even if every replica has it. | After growth from three to five, two old disks are a minority of the new group and a majority of the old. Writes that all five held were never witnessed, so those two elect a leader without them. |
| A recovery counts in the membership of the longest reported log. | A replica on an old disk is proved by the reports of a group that no longer decides. |
| "Every replica" includes the manifest's learners. | A group of one that has grown, and returns on its old disk, has every report that it knows of: none. |

The first design had removed replicas store their removal. The witness rule makes that needless: they hold the joint entry, or are a minority, or need the witnesses.
The leader also has the witnesses save an entry before it begins. Otherwise a survivor with poor radio could enter a joint group that it cannot leave.

**Membership applies at the append, not at the apply.** etcd's library applies it with the commit, but a commit index is stored late and a rollback can undo a commit.
As a function of the log alone, it needs no further state. The entries are of the library's type for that, and the node sets the library's configuration itself.
One exception avoids a deadlock: a replica that the final entry removes stays joint until that commits. Its log may be the longest, and nobody else could then win.

**Learners are not in the log.** They count in no quorum, so the leader simply tracks each replica that the manifest admits.

**A restart in a joint group deposes the leader.** Forgetting a follower's progress takes simple changes, which the library refuses then. The joint group usually lasts one round of the witnesses.

The random test first failed on progress alone: a leader that inherited a joint group dropped the outgoing replicas at its end, where one that began it kept them as learners.

## The manifest

Its majorities could have been joint too. But then a change whose new replicas have died could not be cancelled. They stay those of the earlier group until the last
manifest, and the logged digest outranks them, as before. The leader takes its target only from the logged manifest, so the command can tell from one replica that no earlier change is still to come.

A restore used to add every removed replica again. After a move of the whole group, that would give six replicas of which three are gone. It now keeps the group.

## The model's size

With five replicas, three restarts and a write at any of three indexes, the search had not ended at 3.7 GB. With one restart it had 1.1 million states.
The script now checks five replicas with two restarts and the write last (6.3 million states), and the other orders with three and four replicas.

## The soak

The auditor knows one fixed group. So a removal happens while that replica is killed, which leaves the majority of an odd group as it was.
A takeover loses its majority in two steps, after which the survivors hold every commit, and no acknowledged write may be lost. Closing stays stopped until the full group is back.
So the soak covers neither a takeover that loses writes nor closes by the survivors alone. The tests in `deploy/` and `execute/takeover_test.go` do.

## What a review of the takeover found

- **A tag of the old majority could be closed onto.** That majority confirms a tag with the controllers beside it, after the operator's resume. The new cluster later fenced those controllers and closed.
  Its log now records where it left the old one, so a later witness stops closing like any loss. The price is one more stop whenever a hidden controller returns while the old majority runs.
  A restore does not do this: nearly every controller is ahead of a backup, so a scripted resume would race with their first reports.
- **A restore did not fence.** It now does. A silent switch then blocks more until `finish-takeover`.
- **A survivor on a disk from before its takeover** took the witnesses for those of a later cluster, and stopped for good.
- **A takeover forgot the log's skips of terms.** The history compares skips to find lost entries, so the next skip deleted every event since the first one. The soak found it.
- **The audit log lacked the last writes that a takeover kept,** since only secured entries have events. The survivor with the newest log now publishes it first. The soak found this too.
- **The settings of a removed replica** stayed in force for ever.

Three limits remain. A gateway that both clusters reach already carries the replies that stop the old one, and one that only the old reaches cannot know.
A majority that hears no survivor and no fenced controller cannot tell a takeover from a lost minority. And a replica on an old disk has only randomness with which to avoid a forgotten term:
a clock or its index would repeat too, and a wider draw would exhaust the 53 bits that a restore needs.

## A second reading

A model that had not written the change read `internal/replication`, `cluster/group.go`, the commands and `spec/group.pml` against etcd raft v3.7.0 (`raft.go`) and the witness rules.

It found one defect: [a removal could prove the log complete](bugs/removal-proves-log-complete.md). The model has no skip of terms in its logs, so it could not show that.

| question | finding |
| --- | --- |
| The library's own checks of a change are off. What replaces them? | A proposal needs an applied entry of the leader's term, the previous membership applied, and the library's configuration equal to the log's. That is Raft's rule for a membership that applies at the append. |
| Can the joint entry commit under the old group alone? | No. The configuration changes in the same `drainReady` that sends the entry, and the leader's own acknowledgement waits for its disk. |
| Can a candidate count votes in an outdated group? | A follower's configuration is stale by design. Both ways into a campaign rebuild it, and a change during one restarts the node before any vote arrives. |
| Does the library leave the joint group by itself? | Only with `AutoLeave`, which an explicit transition and the snapshots never set. |
| Does `resetProgress` shrink a quorum for a moment? | No, also in a group of even size: the placeholder enters first, and never matches. |
| Is a single voter's shortcut for reads safe while the final entry is uncommitted? | Yes. Every other log that can win has the joint entry, and so needs that voter. |
| Does a proved recovery hold if the longest reported log lacks the latest membership? | Yes. Its reporters meet every majority of that log's group, and a later group is in force only after such a majority has the joint entry. |
| Can a reused index vote with its predecessor's promises? | No. Its store is empty, so it joins only by a proof, and votes only once it has caught up. |

Two limits stay. An order to campaign that arrives with the last entries, and finds the configuration stale, drops those entries with the restart, so an ordinary election may follow.
And the model has one leader and gives every replica the newest manifest, so a successor's part in a change is covered only by the random test, and an old manifest only by the list of what is not covered.
