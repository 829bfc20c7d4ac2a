# A close by hand onto a fault placed it on the wrong side

Found by a tester (a model). The mark followed the trip, and a command later energized the fault.

**Cause.** The close was dated at its mark.

**Fix.** `mark closed` extends a finding across the switch, unless that side was provably dead through the trip, or has been repaired since.

**Cost.** Both sides need a report.

**Test.** `TestMarkClosedExtendsAnEarlierFaultAcrossTheSwitch` in `supervisor/execute`.
