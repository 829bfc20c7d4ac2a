# A tag stayed confirmed when its switch gained a controller

Found by a tester (a model). The controller then opened the switch under an old grant.

**Cause.** Only a segment's tag was confirmed anew.

**Fix.** A switch's tag is too.

**Cost.** None.

**Test.** `TestSwitchTagIsConfirmedAgainByANewController` in `supervisor/modelchange`.
