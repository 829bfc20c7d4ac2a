# One lost datagram took a blown fuse off the outages

Found by `fuzz`, seed 31030005. A fuse blew between a breaker with no indicator and the first indicator, and its lateral was never listed.

**Cause.** The breaker's sag is the only sign of that fuse. One heartbeat carried it, and nothing acknowledges a heartbeat.

**Fix.** A closed, live switch sets `FlagEarlierSag` in its next two reports. The leader takes that for a sag only if the report before had neither flag, so one sag is examined once.

| option | why it lost |
| --- | --- |
| Repeat `FlagSag` itself | An earlier replica would examine each copy, and list the laterals of a lighter phase again. |
| A count of sags in every report | It survives any loss, but lengthens every heartbeat for good. |
| Take the sag from a neighbour's report | That does not tell which of the breaker's currents preceded it. |

**Cost.** Up to three bytes in two reports of each such switch of the source, after each sag. Controllers must be upgraded. Three lost reports in a row, or a failover, still hide the fuse, as the operating rules state.

A tester (a model) found that the repeats can ride on copies 20 and 40 ms later, and be lost in the same fade. That hid 1 of 240 fuses in simulation, against 7 before.

**Tests.** `TestBlownFuseIsListedOnceAfterTheReportOfItsSagIsLost`, and the case `shared-sag-unlists-blown-fuse`.
