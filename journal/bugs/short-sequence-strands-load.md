# A silent recloser with one or two shots stranded load

- **Found by** a developer (a model), as the part of `unblockable-recloser-strands-load` that has a safe sequence.
- **Showed as** healthy load that stayed dead with the cause `close_refused`, which breaks promise 6.
- **Cause.** A close with no line test required a block of the nearest recloser on its supply path, however few shots that has. Promise 1 allows three energizations, and two shots make three.
- **Fix.** That recloser may stay unblocked if the close, its shots and the earlier untested supplies of each segment that the close may reach sum to at most three.
  The command logs the number of shots, and its close adds them to each segment's count.
- **Safety.**
  - The close needs the same clear verdicts as any other, so only a fault that nothing has shown can be there.
  - That fault keeps the recloser in one sequence until its lockout, so it is energized at most once for the close and once for each shot. Every other recloser that could trip for it is blocked as before:
    those in the pickup, and those on each path that an order or an unproved open mark allows.
  - The shots are counted whether or not they happen, so no report of the silent recloser is needed, and neither is a majority after the close. The number is in the logged command, so a new leader counts the same.
    A lasting supply, a passed line test or a repair report ends the count, as before.
  - A close that ends with no result from its switch, by a sighting, a restart or a new cabinet, is counted in the same way,
    unless it provably did not happen: the switch's own record is whole, or it is sighted as never closed and one cabinet at its target recorded no voltage throughout.
    Counting it regardless left load `unproved` after a close that was lost on the radio, as a tester (a model) showed (`TestCloseThatNeverArrivedUsesNoSupply`). The sighting alone does not suffice, since new cabinets can mislead it.
    My first version counted only the switch's own report of a pending close. A late or lost report and a missed indicator could then have allowed a fourth energization.
  - Tags keep their own blocks, an open of a `start` switch under load still needs every block, and each close already leaves room for the cold load of a reclose.
  - The argument needs `reclose_s` to list every shot of the device. The wait for a silent recloser's lockout needs that too.
- **Cost.** A hidden fault is energized up to three times, and the backup's customers see each shot. The zone that the close energizes can then need a line test, even after an unrelated trip.
  So the planner uses such a close only if it has no other step, and a silence must have lasted 5 s. It energizes one zone at a time, each after the last has outlasted a trip, which costs an open and a close for each.
- **Regression.** My first version energized the whole pickup at once. A tester (a model) showed that one hidden fault then left its healthy zones `unproved`, where waiting for the radio had restored them.
  `TestUnblockedShotsOntoAHiddenFaultRestrictNoOtherZone` shows that.
- **Not covered.** A recloser in the pickup itself, and three shots or more, for which [no sequence is safe](../conflicts-in-the-fault-test.md#a-close-beside-a-silent-recloser). Generated storms have three.
- **Tests.** `TestCloseBesideASilentRecloserKeepsTheLimitOfThreeEnergizations`, `TestUnblockedShotsCountAsEnergizations`, `TestUnblockedShotsCountIfTheCloseIsNotReportedInTime` and `TestTieThatLeavesNoRecloserUnblockedIsPreferred`.

**Still open.** A tester (a model) then showed that three zones behind motors of 8 s take 34 s, against 25 s for a wait, if the radio returns after 8 s. The pickup stays, since the wait has no end while the radio is down.
`TestRegressions/zone-by-zone-pickup-misses-time-limit` is expected to fail.

| attempt | the case | why it was not kept |
| --- | --- | --- |
| Cut off only the first zone, and the others while its close travels. | 32.7 s, as before | The other open is the backup of the isolating switch, so nothing is saved. |
| Set the planner's `CanCloseDead` for slow switches with no line test. The last switch then closes dead while the tie travels. | 24.7 s. If the radio stays down, 33.7 s as before. | It puts dead closes into every restoration with slow switches, and only retests have been checked with them. A plan made while the tie travels could also join zones that must stay apart. The same 6 of 650 seeds failed with and without it (`fuzz --seed 58000000 --seeds 400`, and `--ordinary --seed 58100000 --seeds 250`). |
