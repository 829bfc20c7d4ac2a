# A failed open of a silent breaker turns its later trip into a hold

Found by a tester (a model), with `fenmark up` at `f441640`.

**Steps.** Feeder fa is `cba a1 sa2 a2 sa3 a3 sa4 a4`, and the tie tab joins a4 to b1 on feeder fb. Cut the radio of cba, and at once run `switches open cba`.
The plan fails, and the feeder stays live. After 10 s, fault a2. Later restore the radio.

**Seen.** cba trips and the fault is isolated, but a1, a3 and a4 are `held`, "since a person opened its switch". They stay dead after cba has reported its trip.
A recloser behaves alike. For a sectionalizer, the load behind it is `unproved` until the radio returns. Without the request, tab closes within about a second.

**Likely cause.** The command stays in `Pending` long after it expired, although the neighbours' readings prove that the switch stayed closed. `recordSighting`
(`execute/observe/sightings.go`) then gives the open no cause, and `setPosition` credits it to the operator.

**Open.** `TestFailedOpenDoesNotHoldALaterTrip` in `internal/supervisor/execute` is expected to fail.
