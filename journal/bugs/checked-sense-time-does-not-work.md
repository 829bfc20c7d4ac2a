# The `sense_ms` that `check` accepted did not work

Found by a tester (a model), with the real programs and a DNP3 outstation of its own. With answers after 160 ms no control was ever sent (6 of 6 runs). With voltages 150 ms apart, one trip ended every history (5 of 5).

**Cause.** A select needed a moment with no poll due, which a slow link never has. Each loss restarted the wait for flags of all pending changes, and renewed no lease meanwhile.

**Fix.** Polls and selects take turns. Each loss waits only for its own flags, polls go on during that wait, and the lease advances to the last poll without the remaining changes. `check` counts the six round trips that one lease can need.

**Cost.** `check` asks for twice the allowance for round trips.

**Test.** `TestLeastSenseTimeSuffices`.
