# After a restore, a switch with no line test closed onto a fault that a line test had met

Found by a tester (a model) on real processes. The test followed the backup, and 32 later events had overwritten its event at the switch.
A silent controller or a replaced cabinet had the same effect.

**Cause.** A failed test changes no voltage, so only the log and that one event record it. The defence covered only a replaced cabinet, and only the two segments beside it.

**Fix.** Once a loss of entries is known, each outage that may have begun before then needs a line test or a later repair report. That includes outages which are logged
afterwards. The rule does not ask which events are missing, since a lost test can have reached a segment through others that are live again.
After an unproved election with no known loss, the same holds for the dead area beside a silent switch that only its neighbours prove open.

Two more facts were forgotten across a gap in the events. A tie that a crew had closed and opened again was not held: the cause of its last move now shows that.
And the release of a hold also covered a later outage, which a crew had begun: it now ends once the outage numbers show an unrecorded supply.

**Not covered.** A fault whose entries and events are both gone may meet one more line test. After an unproved election, a lost test is missed if no controller witnessed its entry and its cabinet was replaced too.

**Cost.** Where no line test reaches them, segments that are dead at a restore wait for a patrol, unless [their switches' records are complete](lost-entries-leave-untestable-segments.md). Repair reports in the backup must be repeated for them.

**Tests.** `lostevents_test.go` in `internal/supervisor/execute`.
