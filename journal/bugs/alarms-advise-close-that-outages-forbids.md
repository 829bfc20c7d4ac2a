# `alarms` said that a close by hand passes after `outages` had forbidden it

Found by a tester (a model). For up to 5 s after a new forecast or another pickup, the alarm kept its advice. Crews that followed it overloaded a feeder in two storms.

**Cause.** The console kept the leader's admission for a fixed time, whatever happened to the supply.

**Fix.** The answer also ends when the forecast, the model, or the segments of a supplying source change. `alarms` also waits, for up to 0.2 s, for a survey that follows its request.

**Test.** `TestAlarmPassesOnNoAdmissionFromBeforeAForecast`.
