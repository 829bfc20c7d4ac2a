# An outage behind two fuses is blamed on the radio

Found by a tester (a model) on real processes.

**Steps.** The feeder is `cba a1 sa2 a2 sa3 a3 sa4 a4`, with a tie at a4. sa2 and sa3 are fuses (reclosers with no controller). Fault a3.

**Seen.** The faulted segment has the cause `switch_in_doubt`: "its controller is silent (switch sa3)". Its high alarm says "Check the radio links". sa3 has no controller, and every radio works.
Separate alarms do ask for an inspection of the fuses.

**Likely cause.** The detail of `causeInDoubt` in `execute/restore/explain.go`, and its entry in `leaderAdvice`, assume a switch with a controller.

**Open.** `TestOutageBehindTwoFusesDoesNotBlameTheRadio`.
