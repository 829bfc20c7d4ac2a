# One list of outages stalled each leader in turn

**Found by** a tester (a model), on real processes. The release has it too. After one fault whose section fitted neither tie, a list of 91 outages took 4 s of CPU in one turn. At 181, the command's retries blocked all three replicas.

**Cause.** The advice on a manual tie was derived again for each segment, and its search for an open admitted a close for each switch of the section: 10,608 admissions for 102 segments.

**Fix.** The advice is shared by the segments with the same blocked supplies. Above 32 switches, the search bisects by the load that each open sheds. The advised open has still passed admission.

**Gain.** The tester's list of 109 rows takes 0.05 s of CPU.

**Cost.** In a large section where a line or a phase is the limit, the advised open may shed more than the least that would do.

**Test.** `TestAdviceOnAManualTieAdmitsFewClosesForManyLaterals`.
