# A repeated `admin model apply` succeeded before its change was safe

Found by a tester (a model) on real processes. The first command timed out, the second reported no difference, and one old disk then brought back the higher rating.

**Cause.** Only an answer with a version waited for the witnesses. One that rested on an earlier write did not.

**Fix.** A write that changes nothing waits for every earlier write. So do refusals and `ListTags`. Crews need that list most when much is down, so after 1 s of waiting for the witnesses it is sent with `unacknowledged` set.

**Cost.** With a replica down, a list of tags or a refusal can wait for a radio round trip.

**Test.** `TestAnswerThatRestsOnAnUnacknowledgedWriteSaysSo`.
