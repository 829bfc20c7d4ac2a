# A breaker in doubt made relief drop restored load

A tester (a model) found it on real processes. `ec8eac45` has it too.

**How it showed.** Two of three replicas restarted while the controllers of a dead feeder were silent. Its source carried 1,200 of 2,400 kVA. The leader logged a measured overload of 2,813 kVA, and opened a tie that supplied 140 customers.

**Cause.** The unproved election put the open breaker in doubt. A feeder with an open breaker has no measurement, but the view of the present load conducted through that breaker, and counted the dead segments at their cold load.

**Fix.** That view takes a breaker as closed only if it is recorded so. Admission and the forecast's alarm still count its load.

**Cost.** If a lost close did move the silent breaker, its load is not relieved until the breaker reports. No meter shows that load.

**Test.** `TestBreakerInDoubtAddsNoMeasuredLoad`.
