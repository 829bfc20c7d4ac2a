# A tag of the cluster before a restore did not stop closing

Found by a reviewer (a model). A takeover stores the end of the kept log as a skip, so a controller's later witness shows a loss. A restore stored none, so a tag that an old majority confirmed after the resume went unnoticed.

**Fix.** The manifest of a restore has that skip, and the leader compares the witnesses with it. Nearly every controller shows some entry that the backup lacks, so in the first 10 s of the first term a loss is logged and stops nothing: the restore has announced it, and a script that resumes at once would race those reports. A tag that an old majority confirms within those 10 s, at a controller that both clusters reach, is still missed if the resume precedes it.

**What failed.** Writing the skip to the restored stores, as a takeover does. Recovery then took a store from an earlier restore of the same backup for a fork, and `TestRestoreJumpsPastEarlierGroups` elected no leader within its limit of 1 s.

**Tests.** `TestTagThatTheClusterFromBeforeARestoreConfirmsStopsClosing` and `TestResumeAtTheStartOfARestoredClusterCoversTheFirstReports`.
