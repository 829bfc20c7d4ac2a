# A list of events ended with a plan still running

Found by a tester (a model). After a return to normal, the feeder's events lacked "applied".

**Cause.** Each event was filed by the dead segments at that moment, so a plan's last one went to another feeder or incident. The list could also lag the state by 200 ms.

**Fix.** A plan logs its feeder and its incident once, and a list waits for the store.

**Cost.** Two fields in a plan's record.

**Test.** `TestReportOfAStormEqualsThePlantsTrace` in `internal/history`.
