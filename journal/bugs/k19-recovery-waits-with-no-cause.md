# No leader was elected, and nothing said why

Found by a review of the manual's limits (a model). There are three cases, and in each, waiting is the only safe course.

| case | why it must wait |
| --- | --- |
| No witness answers a restarted bare majority | Its disks are those of a majority that has lost an acknowledged write. |
| A false witness | It is authenticated, and equals the report of the one informed witness among six. |
| One intact replica beside one that lost data | The lost disk and the absent replica may have been the majority of any entry. |

**Fix.** `fenmark status` and the console name the case, the controller if there is one, and the way out.

**Tests.** `TestAcknowledgedWriteSurvivesOldDiskAndOneEmptyWitness` has the first two messages, and `TestAcknowledgedWritesSurviveOneBadDisk` the third.
