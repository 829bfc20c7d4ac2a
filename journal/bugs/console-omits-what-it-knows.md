# Five answers of the console were false or incomplete

Found by a tester (a model) in a browser.

| Showed as | Fix | Test |
| --- | --- | --- |
| A reload forgot a write whose outcome was unknown, which only the page's memory held. | The tab stores it until its outcome is shown, and the next load settles it. | `TestReloadSettlesAWriteInDoubt` |
| Under the stale banner, a feeder said "less than 5 s ago". | It says that any segment may have lost supply. | `TestStaleFeederClaimsNoRecentReport` |
| Every unknown supply got "Check the radio", also behind a blown fuse. | The page shows the supervisor's reason and next action. | `TestFeederDoesNotBlameTheRadioForAFuse` |
| A timeline ended silently at its first page. | It says that older events exist. | `TestFeederSaysThatItOmitsOlderEvents` |
| The list of tags never said "dead", and a long reason pushed Release out of view. | A confirmed tag on a segment that is proved dead says so, and the reason wraps. | `TestTagListShowsADeadSegmentBesideALongReason` |
