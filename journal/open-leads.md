# Suspected bugs that nobody has reproduced or refuted

Testers and reviewers (models) noted these. Each is from the code, unless it says that it was seen.

## Answers and administration

- Seen: an unrepaired fault left the list for up to 3 s, twice, around failures of replicas and radios. In 1,500 fuzzed seeds, six faults lost their cause `faulted` and stayed listed as dead. The four that were shrunk had a masked fault or a wrong indicator, in a zone that a late report divided.

- Seen once: after an early closed mark, the report ended a sensed outage 3 s early. It did not repeat in 20 simulated variants.
- Seen: `238b796` logged no fault zone of several segments, so an upgrade line-tests one again. Once, such a zone on a disabled feeder was listed as `mode`. That cause still hides `unproved`, so its advice now asks for a patrol before a close by hand.
- No alarm names a removed controller that may still hold a grant. A model change that moves a manual switch's id onto a removed remote switch's buses forgets that controller.

## Switching

- Seen once, with failovers: a repair report for three segments left two `faulted`. It did not repeat in 96 variants on one replica, with restarts around the report.
- Seen with 100 blown fuses: healthy fuses further downstream were listed as `possible_trip` too.
- Seen once, and not in 584 variants: a late open mark above a `possible_trip` fuse made its healthy lateral `faulted`.
- Seen in 3 of 1,000 seeds of `TestRandomCrewSequences`: a live segment with no sensor stays a suspect, as in the crew case `a1-a3:fuse a3-a4:manual a4-a5:remote | false | fault a4, repair a4, close a1-a3, open a3-a4`.
- From the code: a closed mark just after an election extends no finding across a controller that has yet to be found silent (`extendFindings`).
- Seen once: with the breaker silent, a fuse marked open was replaced with no mark and blew again. The late passage was blamed on the only other fuse.
- Seen: with fuses in series, a faulted lateral shows as `position_unknown`, and its next action has no command.
