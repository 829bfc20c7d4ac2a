# On a narrowband radio, one lost report made a plan show as applied late

- **Found by** `bench`, in derecho 611008 on 50 feeders and hurricane 610001. That was the only broken promise of 14 such storms.
- **Showed as** a plan that was seen as applied 5.1 and 5.5 s after its last move, which breaks promise 4.
- **Cause.** In the traced hurricane, the first report of the close did not arrive. Its repeat waited a round trip and a burst time, 2.3 s, and then drew a delay of 3.1 s.
  The limit grows only by the delay of a report that was sent within 0.5 s.
- **Fix.** On a link whose announced round trip is 0.75 s or more, two copies follow the report of a commanded move, 110 ms apart, so that each has its own draw of loss. The repeats keep their times.
- **Measured.** Eight storms on 40 feeders with that radio and 15% loss had one such breach in 555 applied plans before, and none in 581 after. That is too few to show a rate.
  By calculation, a loss of 5% now takes every prompt report of one move in 8,000, in place of one in 20. The two storms were not repeated, since any change shifts their draws.
- **Cost.** Two datagrams for each commanded move on such links. In 16 `slow-mesh` storms on 150 feeders from seed 616001, the collectors carried 0.2% more, and p99 was 5.19 s against 5.18.
- **Still open.** A burst of loss that outlasts the copies, and `applied-late-after-replica-restart`.
- **Test.** `TestCommandedMoveIsCopiedWithinHalfASecondOnlyOnASlowLink`.
