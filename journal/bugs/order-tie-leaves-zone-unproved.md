# An open order for a manual tie left a healthy zone unproved

Found by `fenmark fuzz --ordinary --practices`. It was a regression of the [possible positions](../possible-positions.md).

**Cause.** The order's tie counted as a second supply of every outage beside it. An undirected indicator then got no direction, so its flag was no exit.

**Fix.** A segment that the logged positions do not clear is counted again without each open, non-protective manual switch that the readings prove open (`isSensedOpen`).
That count is used only if it clears the segment, or shows no fault. While a controller in contact could still give the proof, the segment is pending and the leader polls.

**Why it is safe.** A closed switch that cannot trip gives both sides one voltage. The proof needs one side live from before the first loss until a status that was sampled after the last was logged,
and the other side dead in such a status. So the late report of a loop's second trip is awaited, and a silent controller or a new cabinet proves nothing.
A crew that had closed the tie and opened it again would leave a supply that outlasted the first loss, or a loss with no sag. Either refuses the proof.
What remains is an unmarked open between the start of a fault and its trip, which an unannounced tie has always had. The count then ends the restriction as balanced counts, through `LowerVerdict`.

**Cost.** A faulted zone beside such an order can be located one poll later. Grants isolate it meanwhile.

**Failed attempt.** Using the narrowed zone for every verdict let a segment go from unproved to faulted when the order ended, with no new observation.

**Tests.** `TestRegressions/order-tie-leaves-zone-unproved` and `order-ends-during-reclosing` fail without the fix. In `order-tie-closed-before-fault`, the crew has closed the tie and the other feeder reports late.
