# An interrupted takeover replaced the live cluster when its survivor restarted

**Found by** a tester (a model), on real processes. The survivor and the command died just after the survivor had stored the takeover's manifest. The lost site returned, `admin sync` exited 0,
and a tag and a revocation were acknowledged. The survivor then started, and replaced that cluster.

**Cause.** `cluster/` learned of a takeover only after every survivor's answer. Storing the manifest first is no better, since a later command would deliver it to a cluster that had gone on.
No order avoids a moment at which only one side knows.

**Fix.** The command first records the attempt in `cluster/interrupted-takeover.json`. Every later administrative command does its work, and then fails with both ways out,
until the directory has that takeover, every survivor has answered without it, or the file is deleted.

**What remains** is the stated limit of a takeover whose earlier majority goes on. The replicas cannot tell that a stopped survivor holds one, so `fenmark status` and another copy of `cluster/` show nothing.
An administrator who starts that survivor against the message still loses the later writes.
That stays open under this name. `TestSurvivorOfAnAbandonedTakeoverKeepsLaterWrites` in `deploy` is expected to fail: it takes over from a copy of `cluster/`, and loses a tag that the returned majority confirmed.
A survivor that refused an old takeover would need to know whether the other majority has gone on, and may not hear it. That was not built.

**Cost.** Until then, each such command exits with status 3.

**Test.** `TestInterruptedTakeoverFailsLaterCommandsUntilItsSurvivorHasAnswered` in `deploy`.
