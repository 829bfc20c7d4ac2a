# When a collector returned, the alarm named the healthy gateway

Found by a tester (a model) on real processes, with the other gateway delayed.

**Cause.** The 5 s for which only the delayed gateway must bring replies counted from the first missing reply, so the radio's outage used them up.

**Fix.** They count from the first of those replies.

**Cost.** None.

**Test.** `TestRadioOutageDoesNotCountAgainstTheFasterGateway` in `internal/server/fieldnet`.
