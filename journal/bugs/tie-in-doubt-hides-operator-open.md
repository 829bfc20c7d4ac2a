# A tie in doubt hid what an operator's open cut off

The fuzzer found it, in seed 81004627 of `--ordinary --practices --with crews,orders,live-line-tags` at `24ebe467`.

**How it showed.** Just after an unproved election, an operator opened a switch behind a lost source. Automation then closed a tie onto the segment beyond it, with every one of 24 seeds.

**Cause.** Only the request holds such a segment, since the loss of the source explains its outage. The request counted every tie in doubt as closed, so the segment seemed to keep a supply, and nothing was held.

**Fix.** If that view cuts off nothing, the request uses the recorded positions. None of 12 seeds fails.

**Cost.** None. If the tie was closed after all, the segments are live, and nothing is held.

**Test.** The case `tie-in-doubt-hides-operator-open`.
