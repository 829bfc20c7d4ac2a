# A fault just before a transfer was no incident in a run's report

Found by `TestIncidentsOfDenseStormsAreExact`, whose seed 19 failed at some commits and not at others, as the timing of its storm changed. A developer (a model) traced it.
A fault began 48 ms before the open of a return to normal, so nothing tripped. A line test then found it, and the history gave it an incident. The report from the plant's trace filed the outage as a transfer.

**Cause.** That report gave an incident to a fault that trips protection, and to one that begins during a transfer, but not to one that is present when the transfer begins.

**Fix.** It gives one to each segment that holds a fault when a command cuts it off. The supervisor is unchanged, and there is no cost.

**Test.** `TestFaultThatATransferCutsOffBeforeItsTripIsAnIncident`.
