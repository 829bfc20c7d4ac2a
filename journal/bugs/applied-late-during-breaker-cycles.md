# A plan shows as applied late behind one slow datagram (open)

Found by `fuzz`, with seed 300112734, on a radio with a median delay of 400 ms and a p99 of 2 s. An operator's close ends at 10.10 s, and shows as applied at 15.43 s.

**Cause.** The breaker's uplink draws a delay of 5.7 s just before the close, and delivers in order. So every report of the close arrives at 15.27 s, at all three replicas. That is 5.17 s after the move, and the supervisor and the client add 0.16 s.
On this radio, about one draw in 7,600 exceeds 5 s.

**Not fixed.** No retransmission on that link can pass the delayed datagram. The neighbours' voltages implied the position at 14.04 s, but `applied` rests on the switch's own report, and stays so.
A report through a peer's uplink could arrive sooner, which would make the breach rarer and not impossible. That was not tried.

**Test.** The regression case `applied-late-behind-slow-datagram` is expected to fail. The case of this name no longer draws that delay.
