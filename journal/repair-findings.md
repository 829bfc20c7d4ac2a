# A repair report says what was found

**Problem.** A trip of a breaker rules out the fused laterals of its zone only if each fuse clears its own faults. If one does not, the crew
patrols the trunk, finds nothing, and truthfully reports it free of faults. With no line test, the next close then met the lateral's fault.

| Option | Result |
| --- | --- |
| Every lateral is a suspect from the trip on | Each trunk repair would need a patrol of dozens of laterals. |
| After a report with no finding, allow a close through a line test | Most switches have none. Where one has, the test is the second barrier, and would fail on a located fault. |
| After such a report, the laterals become the suspects | Chosen. |

**Design.** The restriction is a flag on each lateral's record, which admission reads, so no dropped event can end it. It ends with the
lateral's own report, a found fault anywhere in the zone during that outage, or supply. Reports can arrive in any order, so a found fault is
logged too. One that was found while the zone had supply explains nothing.

A report that states no finding counts as nothing found. An old script therefore leaves a fused zone dead, and its output says why.

`--found` on a lateral covers only that lateral. Covering the trunk too would let a fuse crew clear a trunk fault that it never saw.

**Tests.** `TestLateralsStaySuspectUnlessAFaultWasFound` and `TestFoundFaultClearsTheLateralsOnceTheTrunkIsReported`.
