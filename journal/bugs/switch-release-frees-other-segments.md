# "Release the hold" on a switch left it held, and energized other segments

Found by a tester (a model) in a browser, after two opens in series.

**Cause.** A release names a segment, and ends the hold of a switch only if its far side is not held. The page chose a side by the order of a list. With both sides held no side is right, and the alarm's advice had that error too.

**Fix.** The supervisor chooses the side, and the page takes it from `release_action`. With both sides held the switch offers no release, and the alarm says that each side needs one. The effect of a release names each switch that stays held.

**Test.** `TestSwitchOffersOnlyAReleaseThatEndsItsHold`.
