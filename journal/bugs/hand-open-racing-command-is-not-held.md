# Over DNP3, an open by hand that races an automatic open is not held

**Found by** a tester (a model), on real processes, in 3 of 3 runs. A source is lost, and a crew opens its breaker by hand within about 0.2 s of automation's own open. Automation closes that breaker when the source returns. Native devices pass, and `8cbb2449` fails too.

**Cause,** by reading. The device reports no cause of a move, so the adapter's `attributeMove` gives any open to the command that is under way.

**A failed attempt** took an open that the device reports before its answer to the operate for a person's, which covered about one round trip. A tester then showed a gateway that answers only after its relay has moved.
Every automatic open was held, so that was undone (`TestOpenThatPrecedesTheAnswerToItsOperateIsTheCommands`).

**Open, and no rule can end it.** Let the operate be accepted at time 0. In history A the mechanism opens the contacts at t, within `travel_ms`. In B a person opens them at t, before the mechanism would have.
Every mapped point changes at the same times in both. A hold in B is therefore a hold after every commanded open, and nothing would be restored.
A least travel time would only narrow the window, since travel varies. Only a device point for the source of a move could tell them apart, and the maps have none. A crew that selects local mode first is safe.

**Test.** The case `hand-open-racing-command-is-not-held`, which is expected to fail.
