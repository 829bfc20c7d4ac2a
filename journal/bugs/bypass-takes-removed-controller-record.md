# A bypass took the record of a removed controller

Found by a tester (a model) on real processes. If a change renamed a switch as manual and added its bypass, the unreachable controller was recorded on the bypass, and opened the switch under a confirmed do-not-operate tag (a case that 20309d4 missed).

**Fix.** [Device ids](../device-ids.md): a model change never matches switches by their buses.

**Tests.** `TestRemovedControllerIsNotMatchedToABypass` and `TestTagOnASwitchThatTakesTheBusesOfARemovedControllerIsConfirmedAgain`.
