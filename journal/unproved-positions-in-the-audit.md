# Unproved positions in the audit

## Problem

The fuzzer draws an open mark that precedes its move, and requires safety. It draws a true mark too, and requires
restoration. With no sensor behind the switch, both give the same readings, so no supervisor could pass both. Every
general fix of the unsafe case failed as `stranded`.

## Decision

A wait is undecidable if the auditor derives a history that differs solely in the positions of marked or ordered
switches with no controller, and in which every path breaks promise 1, 3 or 8. `fuzz` replays that history on the plant.
[audit.md](../docs/audit.md#unproved-positions) has the rule. No safety check and no draw has changed.

| option for the scenario's operator | result |
| --- | --- |
| Poll the outages, and attest at once | Rejected on paper. It also ends a needless wait within seconds, which then passes. It shortens holds too, so fewer closes meet one. |
| Attest after the limit of promise 6 | Rejected on paper. That limit does not run on a slow radio or while a segment is blocked, so some needless waits would still be hidden. |
| Play the case unchanged, then again with the next actions at its end | Chosen. The first run is the old test, and the second only adds checks. It costs a second simulation for those cases alone. |

The other history must break a limit with no margin, and counts neither a blown fuse's load nor a switch in doubt.
A supervisor that keeps a margin can therefore still fail where that history ends within the margin. That is left
strict on purpose. As in every other history, load measurements do not count as sensed.

## Check of the derivation

A run with closing stopped, audited without that event, is the trace of a supervisor that always waits. Such histories
are rare: 400 drawn cases with orders and undeclared work had 2, and 300 with every second fuse pulled and marked had 3.
The plant confirmed all 5. That sweep took 7 minutes, so the tests use three written cases instead.
