# Suspected bugs that nobody has reproduced or refuted

Testers and reviewers (models) noted these. Each is from the code, unless it says that it was seen.

## Switching and fault location

- A failed close of a transfer for an outage starts no pause before the next transfer.

## Replicas and the field

- After an unproved election, a failed line test may be forgotten if an old disk lost its entry, no controller witnessed that entry, and its cabinet was replaced.
- A revoked field key or certificate may work again while the only replicas that run were down during the revocation, or are on old disks.

## Answers and administration

- Seen once after an upgrade: the interruption of a return to normal was filed under an older incident than its fault's.

## Checks

- Failing `fuzz` seeds with late or stranded load and no case yet: 7300082, 7300615 and 7300907 at `a04d2af`; 7310065 and 7310113 at `39099cd`.
