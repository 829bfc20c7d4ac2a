# Suspected bugs that nobody has reproduced or refuted

Testers and reviewers (models) noted these. Each is from the code, unless it says that it was seen.

## Answers and administration

- Seen once after an upgrade: the interruption of a return to normal was filed under an older incident than its fault's.
- Seen: an unrepaired fault left the list for up to 3 s, twice, around failures of replicas and radios. In 1,500 fuzzed seeds, six faults lost their cause `faulted` and stayed listed as dead. The four that were shrunk had a masked fault or a wrong indicator, in a zone that a late report divided.

## Checks

- `fuzz --seed 210005001 --seeds 20000` fails 28 seeds at `345ddc6`, and only one has a case. Two are wrong estimates, one is a late `applied`, and the others have late or stranded load.
