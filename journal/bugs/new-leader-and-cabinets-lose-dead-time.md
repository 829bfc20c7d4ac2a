# New cabinets after a change of leader caused the highest cold load

Found by `fenmark fuzz`. An outage began under one leader, and its cabinets were replaced under the next. The load then counted with the highest cold load, and some no longer fitted.

**Cause.** The leader keeps its last bound on an outage's age, but trusted it only if the outage had begun in its own term.

**Fix.** It trusts a bound that it computed in its own term, with no jump of its clock since. The bound is still at least the logged age by the wall clock.

A leader that never saw the old cabinets uses [logged readings of other clocks](undated-outage-gets-full-cold-load.md).

**Test.** `TestNewCabinetsKeepTheAgeOfAnOutageFromAnEarlierTerm` in `supervisor/execute`.
