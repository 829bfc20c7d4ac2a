# Two advised closes by hand exceeded the utility's allowance together

Found by a tester (a model). Two sections of 1,000 kW on different sources were both advised under an allowance of 2,000 kW, with 200 kW connected.

**Cause.** Headroom was allotted for each source alone, and the sum for the utility ignored the closes that were assumed.

**Fix.** Under an allowance for the whole utility, the closes that their sources admit are allotted once more, together, the longest outage first. A follower's cached advice also ends with a change of an allowance.

The first fix cut the list at 64 before the check of each source, so 64 refused closes kept a feasible one waiting. A second tester (a model) found that.

**Cost.** Such an answer reads all dead segments, and advises at most 64 closes at a time.

**Test.** `TestAdvisedClosesShareTheUtilityAllowance` and `TestRefusedClosesTakeNoTurnAtTheUtilityAllowance` in `internal/supervisor/execute/restore`.
