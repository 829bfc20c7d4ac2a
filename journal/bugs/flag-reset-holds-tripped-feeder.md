# The later trips of a sequence counted as opens by hand

Found by a tester (a model), with the real programs and a DNP3 outstation of its own. A lockout left healthy segments held: in 10 of 10 runs with a trip 0.4 s after its flag, and in 9 of 9 with unsolicited responses.

**Cause.** A reset was repeated only after 10 s, unless a Flush saw every flag off. A flag that rose again between two polls, or a change between the select and the operate, left `tripped` set.

**Fix.** Each rise of a flag makes a reset due. A selection that a change interrupts is repeated, for moves too. Rises under one current count as one passage, since switches poll at different rates and their counts must agree. If that current outlasts `sense_ms`, a second passage comes with the loss, provided that no reset had shown it to have ended.

**Cost.** A device gets one reset for each poll while fault current flows.

**Test.** `TestEachTripOfASequenceIsATripWithAPassage`.
