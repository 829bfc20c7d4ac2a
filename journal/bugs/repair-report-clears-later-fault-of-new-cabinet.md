# An earlier repair report cleared a later fault, which was then energized again and again

Found by a model that read the code while tracing stranded load. A segment was twice reported repaired while a new leader had not heard its controllers. Their cabinets were then replaced,
and the new clocks started at 0. A fault soon afterwards counted as repaired, and switches with no line test closed onto it 13 times in 12 s.

**Cause.** When such a controller is first heard, the leader computes what its clock read at the report. A negative result was raised to 0, which dated the new cabinet's start at the first report, and its early events before the second.

**Fix.** A negative reading logs no order.

**Cost.** None: a cabinet has no event from before its start.

**Test.** `TestRepairReportClearsNoLaterFaultOfCabinetsThatStartAtZero` in `internal/supervisor/execute`. The simulator keeps a cabinet's clock running across a replacement, so `fuzz` cannot show this.
