# An outage's row did not say that its segment may be live

Found by a tester (a model). Here the tester was `TestRandomCrewSequences`, in 6 of 600 seeds. A crew closed a switch by hand onto a suspect with no sensor, against the advice, and marked it. The suspect and the segments behind it stayed listed, for example as `held`, with no word that they may be live.

**Cause.** Such a suspect keeps its verdict until its repair report, since a closed mark may precede the close, and a fuse may blow unseen. Only a tag's answer checked the positions as well as the logged supply.

**Fix.** The outage list, the feeder view and the console's alarm say that a segment may be LIVE if closed switches join it to a source, and no controller of its own reports. The storm report still counts its outage until the repair report.

**Test.** `TestCrewRegressions` and `TestRandomCrewSequences` now require that statement of every listed segment that is live in the plant.

**Open.** An unsensed segment behind such a suspect still counts as out: `TestSegmentBehindASuppliedSuspectIsLoggedAsLive`, expected to fail.
To log it as live would end its `unproved` verdict on the word of a mark, and a close with no line test could then follow.
