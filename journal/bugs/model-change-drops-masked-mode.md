# A strict system mode made a model change drop a feeder's mode

Found by a tester (a model). Once the system was automatic again, a renamed, disabled feeder was switched.

**Cause.** The conversion compared effective modes.

**Fix.** A feeder inherits the own modes of its segments' earlier feeders, and of their other substations.

**Cost.** None.

**Test.** `TestWiderModeDoesNotHideAnInheritedOne` in `supervisor/modelchange`.
