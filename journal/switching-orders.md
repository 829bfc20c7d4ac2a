# Switching orders

**Problem.** A mark has no time, and may precede or follow its move. In between, automation planned on a wrong position, and gave the
backup feeder's headroom to another outage while a crew was about to close onto it.

**Keeping automation out.** A segment under an order counts as being in the mode `disabled`, and so does a supply path through a step's switch. Plans,
transfers, returns, retests and admission already obey that mode, for what a move energizes or interrupts and for a supply path.
A separate check in each would have been six more places to miss one. The zones are fixed when the order opens. A later mark can join
another zone to them, and a close into that one is then refused because it reaches a covered segment.

The first version also froze every switch around the zones, and supplied nothing through them. That stranded healthy neighbours for the
hours of an order: in the test network, `a4` stayed dead behind a covered `a3`. The second froze only the steps' switches, and missed
the limit on isolation in 59 of 3,232 fuzzed seeds with random orders. Opening a dead switch endangers nobody, so that is allowed, and
2,417 seeds from the start of the same range then all passed. Supply through a step's switch stays forbidden, although it can strand load: a close onto a hidden fault would drive its current through
a switch that a crew is operating by hand.

**Either position.** The options for admission, judged on paper:

| Option | Result |
| --- | --- |
| Count every ordered switch as closed, like a switch in doubt | An ordered tie then joins two sources, and every close on both feeders is refused for hours. |
| Try all positions of the ordered switches | Exponential in the number of open orders around one source. |
| Check only the states after each prefix of the steps | A crew that deviates overloads a feeder. |
| For each feeder, the largest radial trees that it may carry | Chosen. |

Fixed closed switches divide the network into components. One with a closed breaker is anchored, and a feeder may carry any other that
ordered switches lead to. Usually that is one tree. A loop of ordered switches gives one for each spanning tree, and admission refuses
beyond 64. `TestEveryRadialStateIsASubtreeOfAYieldedOne` compares this with all positions on 2,000 random networks.

**The planner** sees one such state, so that it picks up the part of an outage that still fits. If two backups may both get the same load,
it gives that to the first. Admission checks both, and the planner puts the refused one first on its next run.

**Marks under an order.** With no way to settle a step, the usual transfer (open by hand, close a tie by command) could never be admitted.
A mark in the step's position settles it, and has the risks of any mark.

**No confirmation.** A tag waits for witnesses and grants because lives rest on it. An order only has to be true from its entry on, so it
is refused while a command is under way on its feeders.
