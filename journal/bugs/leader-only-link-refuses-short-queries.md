# A follower that reached only the leader refused short queries

**Found by** a reviewer (a model), from the code, and reproduced with a learner on real processes. A group of five has the same case.

**Cause.** A short query's check of the view asks a majority directly. Other reads take the leader's proof.

**Fix.** A follower that reaches no majority in both directions, even with the leader counted, treats a short query as an ordinary read. No voter of a group of three is affected.

**Cost.** Such a query waits for the event loops. For about a second after the links fail, queries are still refused.

**Test.** `TestReplicaThatReachesOnlyTheLeaderAnswersShortQueries` in `deploy`.
