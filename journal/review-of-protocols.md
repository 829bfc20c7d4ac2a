# Review of the protocol changes

A model that wrote none of them tried to break each with a concrete history.

## Replication

| change | verdict |
| --- | --- |
| A diverged replica votes and takes the leader's log | **Broken**, by one old disk and a paused leader. [Fixed](bugs/forgotten-leader-replaces-secured-log.md). |
| A crash while the log is set aside | Holds. The copy is named and synced before the one write that replaces the log, and acknowledgements wait for that write. |
| The quorum for a replacement | Holds, by reading: each majority with the revoked replica has a member that stores the revocation, for 2 to 5 replicas. |
| The stop on a later restore | Holds, by reading, until a restart. It is not stored, so a restart of every replica with no radio resumes the old cluster. |
| The client ignores the start of a validity period | Accepted, by reading. The issuer, the name, the key usage and the expiry are still checked. A stolen key with a certificate from the future works at once, where it would have worked later. |

## The refusal of uninformed skips

Another model read `fa13ff57` and `8bc829ae`. **The rule holds. It stalled two histories, and the test's witness had one error.** All three are fixed.

| history | fix |
| --- | --- |
| A removed controller with no uplink took its empty grant across a skip, but sent no reply through its neighbour. A tag on its switch stayed unconfirmed. | A refused skip clears the last acknowledgement. |
| Of five replicas, a forked one reported to an empty one and stopped. That report ruled out a proof for the rest of the boot, beside a healthy majority. | While reports are forked, each expires after 500 ms. |
| The random test lost a secured entry in 2 of 4,500 seeds (3748, 3906). A leader paused before its first commit, and the test's witness took it to have read a later skip, with no check. Real replicas and controllers kept the tag in 40 runs with a pause around that commit, and lost it in 14 without the rule. | The reading dates from the election. Seeds 1 to 6,000 pass. |

**Lockout and delay.** Real replicas and controllers ran 45 histories in virtual time, with and without the rule. They combine a restore,
a bare majority or twelve elections with a rebooted, empty, removed or one-way controller. With the first fix, only a rebooted controller differs:
it took the term up to 81 ms later, and a write waited 25 ms more. No open came later, but only 16 histories admit one.
Four, with a bare majority and a controller with no uplink, elected no leader in either version.
The radio had no delay, so a real refusal costs a round trip. On real processes, only the existing tests of a restore and of a bare majority ran.

**The random test.** It fails within its default seeds if its witness lacks the rule. It found fewer losses with the replicas' check of forks
disabled: 2 of 400 seeds, none among the default 100, against 5 and one before. Four scripted tests fail on that change.
Its witness never reboots or loses its disk.

**Open, by reading.** A running forked replica that reaches a recovering one, but no leader, still rules out its proof.
A removed controller takes no skipped term, so a restored cluster that has removed it before any contact does not fence it.

## Dead closes in parallel

They hold. `spec/dead.pml` now has two joints in a row, and 3,027,833 states with no violation. It has a counterexample if
admission traces no supply through a joint in doubt, or waits only for the nearest joint. The code does both.
Loops of joints are not modelled; admission refuses them by the same walk.

## The DNP3 adapter

No history closed late or twice, or gave a wrong position under a lease. Three gave a loss of voltage with no passage
although current had passed. Each has a test that fails without its fix.

| history | fix |
| --- | --- |
| A second loss came while the first was held, and its flag came within `report_ms`. | Each loss restarts the hold. |
| Two losses in one hold shared a latched flag, as after a fast reclose. | A new cabinet begins. |
| An old flag hid a passage, and was reset more than `sense_ms` before the trip. | A new cabinet begins, for a loss within 5 s of a reset on a closed, live switch. |

A map could give `closed` and an inverted `open` one point, so that a broken wire would read as open. That is now refused.

The indication bits and the meaning of the select timeout agree with vendors' public manuals. One of them resends its
last response to a repeated request, which a repeated read survives, since it keeps its first sending time.
The standard's text was not available, so the rule that another request cancels a select is unconfirmed; the deadline does not rest on it.

The device-trouble indication stays ignored, since each device defines its own meaning. An unblock of reclosing that was
in flight was not saved, so a restarted adapter could report a block that was about to end. It is now saved.

## The auditor and the cases

These were read against the promises, and not replayed.

| commit | verdict |
| --- | --- |
| `9513e7d8` | Right. A block must end within 10 s of the last release, whenever it began. A new request still excuses it. |
| `fb74f745` | Right. A replaced fuse is reported within 1 s. |
| `f6879658` | Right. It allows the 5 s of contact in which any change is reported, and only for a tag from before the loss. |
| `e3218b46` | Right. A close adds a device to a tag's supply only after blocking it, whether or not it energizes anything. |
| `b500ae47` | Right, and the same as the plant. It lists every switch with no controller, but only protective ones are looked up. |
| `0a012ff0` | Right, and only stricter. An exempt close of a switch other than a fuse still lifts the check for its whole source. |
| `87e0bbc0` | Accepted. It restores the case's 17 operations, at the price of any check of overvoltage in that case. |
| `c751021c`, `bd42f074`, `c18d4afe`, `2371f30f` | Accepted. They only add cases and tests. |
