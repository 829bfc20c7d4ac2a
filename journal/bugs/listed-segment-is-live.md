# An outage's row did not say that its segment may be live

Found by a tester (a model). Here the tester was `TestRandomCrewSequences`, in 6 of 600 seeds. A crew closed a switch by hand onto a suspect with no sensor, against the advice, and marked it. The suspect and the segments behind it stayed listed, for example as `held`, with no word that they may be live.

**Cause.** Such a suspect keeps its verdict until its repair report, since a closed mark may precede the close, and a fuse may blow unseen. Only a tag's answer checked the positions as well as the logged supply.

**Fix.** The outage list, the feeder view and the console's alarm say that a segment may be LIVE if closed switches join it to a source, and no controller of its own reports. The storm report still counts its outage until the repair report.

**Test.** `TestCrewRegressions` and `TestRandomCrewSequences` now require that statement of every listed segment that is live in the plant.

**Second fix.** An `unproved` segment behind such a suspect still counted as out, lest the mark end its verdict. A finding now keeps any verdict that a trip supports, so the segment counts as live from the mark, as it does behind a healthy one. `TestSegmentBehindASuppliedSuspectIsLoggedAsLive` shows it.
