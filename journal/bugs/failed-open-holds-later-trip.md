# A failed open of a silent breaker turned its later trip into a hold

Found by a tester (a model). An operator's open never reached a breaker whose radio was down. When the breaker tripped 10 s later, its healthy segments were held.
Behind a sectionalizer they were `unproved` until the radio returned.

**Cause.** An unanswered open explained any later outage, however long ago it had expired.

**Fix.** It explains no loss of voltage that provably followed its expiry. It may still have opened a loop, which no voltage shows, so the command stays
pending, and the switch is held if its own report names that command.

**Cost.** None is known.

**Test.** `TestFailedOpenDoesNotHoldALaterTrip` in `internal/supervisor/execute`.
