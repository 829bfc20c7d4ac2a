# Suspected bugs

Testers and reviewers (models) noted these.

## Neither reproduced nor refuted

- Seen: an unrepaired fault left the list for up to 3 s, twice, around failures of replicas and radios. A temporary check in the fuzzer
  flagged each sensed segment that left the committed list during its first outage, outside unproved elections. In 3,000 seeds, no faulted one did. One healthy one
  did, behind an unmarked open whose sensor had yet to report.
- Seen once: after an early closed mark, the report ended a sensed outage 3 s early. It did not repeat in 20 simulated variants.
- Seen once, with failovers: a repair report for three segments left two `faulted`, which is the safe side. It did not repeat in 96 variants
  on one replica, with restarts around the report.

## No wrong answer

- In 1,500 fuzzed seeds, six faults lost their cause `faulted` and stayed listed as dead. The four that were shrunk had a masked fault or a
  wrong indicator, in a zone that a late report divided, so the indications did not show them.
- `238b796` logged no fault zone of several segments, so an upgrade line-tests one again. The cause `mode` still hides `unproved`, so its
  advice asks for a patrol before a close by hand.

## Settled

| lead | outcome | test |
| --- | --- | --- |
| Healthy fuses further downstream were listed as `possible_trip`. | Gone with the possible trips. | `TestBlownFuseListsNoFuseOfALaterZone` |
| A late open mark above a `possible_trip` fuse made its healthy lateral `faulted`. | Gone with them; it is unproved. | `TestLateOpenMarkAboveACandidateLocatesNoFault` |
| A late passage was blamed on the only fuse that was not marked open. | Gone; both laterals are suspects. | `TestLatePassageSuspectsAFuseThatIsRecordedOpen` |
| With fuses in series, the next action of a faulted lateral had no command. | Gone; it names the inner fuse. | `TestFusesInSeriesAreInspectedFromTheInnerOne` |
| A closed mark just after an election extends no finding across a silent controller. | Harmless in 16 variants: the segment beyond inherits the loss. | `TestClosedMarkExtendsAFaultAcrossASilentController` |
| No alarm names a removed controller, and a moved id forgets it. | Fixed by [device ids](device-ids.md). | |
| A live segment with no sensor stays a suspect. | Reproduced, as `open-mark-reinstates-supplied-suspect`. An open mark may be late, so it voids the supply that had cleared the segment. The list gives its supply as unknown. | `TestOpenMarkBehindASuppliedSuspectLeavesItLive`, expected to fail |
