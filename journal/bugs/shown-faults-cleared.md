# Shown faults counted as clear

**Found by** `fenmark fuzz`, and traced by a model. Each row has a regression case of that name, which failed before its fix.

| case | cause | fix |
| --- | --- | --- |
| `close-by-hand-beside-bad-indicators-clears-fault`, `late-entry-after-recovery` | A zone was cleared by its recorded supply. A crew had given it another, and the entry that was reported later changed nothing. | An entry that no exit on record balances reopens its outage. With no supplier on record, a closed switch in contact must report first. |
| `exit-in-unmarked-loop-hides-entry` | In an unmarked loop, the second supply tripped 10 ms after the flags, which then counted as old. | Beside a manual switch, both directions at one terminal count for a whole trip time. |
| `election-forgets-supply-of-one-side` | A new leader recovered only the last supply event of a switch. Its two sides sense one supply in two events, so the statuses from before that supply cleared the far side. | It recovers the last of each side. |
| `trip-of-chained-close` | After a trip beside an unanswered close, the closes that waited for it counted as not made. | The doubt follows the chain. |
| `unindicated-trip-hides-blown-fuse` | A recloser with no indicator tripped on a second fault. Its trip and the exit beyond it explained two passages. | They explain one. |
| `reclose-clears-lateral-behind-early-mark` | A lateral behind an open mark became unproved only when a survey logged the trunk's condition, which a successful reclose prevents. | The verdict itself does that. |

A segment that becomes located, or is reopened by an entry, also has its closes cancelled, unless they have started or are probes (`TestLocatedFaultWithdrawsACloseThatHasNotStarted`).
No supervisor can withdraw one that has started.

**Cost.** After a temporary fault on a trunk, a lateral that was marked open during it needs a line test or a repair report, as it already did after a permanent one.
