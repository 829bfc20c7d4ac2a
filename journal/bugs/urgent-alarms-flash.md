# Urgent alarms flashed in normal work

Found by a tester (a model) in a browser, on `fenmark up` with 24 ordinary feeders. A temporary fault raised "a person may have opened a switch", and a return "Remove what the refusal names".

**Cause.** The report of an outage can precede that of its trip. A close that waited for indications was explained as a lasting refusal.

**Fix.** An unexplained outage has the alarm `restoring` for its first 3 s. A close that waits for indications has the cause `locating`. No restriction changes.

**Cost.** The urgent alarm of an outage that stays unexplained comes 3 s later. `fenmark outages` still shows the logged cause at once.

**Test.** `TestTemporaryFaultRaisesNoUrgentAlarm`, `TestReturnRaisesNoUrgentAlarm` and `TestUnexplainedOutageRaisesItsAlarmAfterTheTimeout` in `console`.
