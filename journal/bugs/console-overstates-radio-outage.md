# A radio outage of 14 s was shown as 33 s

Found by a tester (a model) in a browser.

**Cause.** The duration was the greater of the uplink's and the downlink's age, and an idle controller is answered only after five heartbeats.

**Fix.** It is the time since the last status, or the downlink's age beyond seven heartbeats if that is greater.

**Cost.** None.

**Tests.** `TestRadioAlarmCountsFromTheLastStatus` in `internal/console`.
