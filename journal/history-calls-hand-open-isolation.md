# The history says that a crew's open isolated a fault

Found by a tester (a model) on real processes.

**Steps.** The feeder is `cba a1 sa2 a2 sa3 a3`, and sa2 has no controller. With no fault, open sa2 by hand, and run `history` 6 s later.

**Seen.** It says "sa2 opened without a command, to isolate a fault".

**Likely cause.** `describeMove` takes every open that is neither a trip, commanded nor held for one under a grant. An inferred open is not held, and a switch with no controller has no grant.

**Open.** `TestInferredOpenByHandIsNotCalledAnIsolation`.
