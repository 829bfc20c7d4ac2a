# Suspected bugs that nobody has reproduced or refuted

Testers and reviewers (models) noted these. Each is from the code, unless it says that it was seen.

## Switching and fault location

- A failed close of a transfer for an outage starts no pause before the next transfer.

## Answers and administration


## Checks

- Failing `fuzz` seeds with late or stranded load and no case yet: 7300082, 7300615 and 7300907 at `a04d2af`; 7310065 and 7310113 at `39099cd`.
