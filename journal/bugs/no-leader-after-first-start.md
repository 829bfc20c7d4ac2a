# Five running replicas elected no leader after a first start

**Seen** at the first cold start of `hurricane-full` on separate machines. The replicas needed 35 to 53 s to load the model, so three formed a bare majority and elected a leader, unproved.
That leader's first turn took 0.9 s. The fourth replica then heard no voting majority, joined unproved too, and deposed it by skipping terms. The fifth joined 10 s later.
All five were connected, and none campaigned again. The status named no problem.

**Cause.** Three replicas held the first entry, and almost no controller had heard of it. An unproved voter needs six of the nine witnesses to vouch for a candidate,
and for a log that is not empty only one blank witness counts, since the others might have lost their disks. So nobody could vote for the only logs that could win.
Reports from every replica would have bounded the votes instead, but a replica collected reports only until it joined.

**Fix.** With no leader, a replica that joined a bare majority keeps probing. With every report, it has the bound that it would have had if they had come first. Its vote stays unproved.
Leaving the group and joining again was rejected: that could make the vote proved on witnesses from before the last leader.

The simulated groups of `internal/replication` had a single witness, whose one blank answer always counted, so their random tests could not show this.
A bare majority in that state still waits for the other replicas.
