# A model change made witnesses of controllers that were not installed

Found by a tester (a model) on real processes. After two substations were added, a restarted majority heard only five of nine witnesses.

**Cause.** A controller that had never been heard counted as working, and an even spread came before working controllers.

**Fix.** A new member must have been heard, and working controllers come first. The set spreads again once a substation returns.

**Cost.** None.

**Test.** `TestControllerThatIsNotInstalledIsNoWitness`.
