# One answer advised two closes by hand on the same headroom

Found by a tester (a model). Two manual ties to one feeder each passed the check. Both were closed, and the feeder carried 13 MW on a rating of 10 MVA.

**Cause.** Each close was checked alone. A commanded close reserves its load by being in doubt in the log, but advice logs nothing.

**Fix.** The advisor takes all closes by hand that the log allows on one source, longest outage first, and checks each with the earlier ones closed. The order depends
only on the state, so separate queries agree, and a new outage does not displace a crew that is on its way. A switch with unexplained voltage behind it counts as closed,
since its close may not be recorded yet. Advice still reserves nothing against automation: a read cannot write the log, and nobody may ever follow it. So the text says to
check again at the switch.

**Cost.** One more load flow for each candidate on the source.

**Test.** `TestAdvisedClosesByHandShareNoHeadroom` in `internal/supervisor/execute`.
