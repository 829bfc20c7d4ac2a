# A grant from lost entries opened a switch under a new tag

Found by a tester (a model) on real processes, while attacking the witness quorum. One old disk removed entries that were never acknowledged, but a controller kept grant 81 from them.
A tag placed at index 26 was confirmed at once, and the grant then opened its switch.

**Cause.** Grant versions and epochs are log indexes, and a loss takes the index back. Every comparison read "higher" as "newer".

**Fix.** The controller's witness already gives the highest lost index, in the logged conflict. The leader fills the log past it with empty entries, and then reissues each grant whose version
either history may have used. Such a version confirms no tag, and does not count as granted. Requiring equal versions alone was not enough: both histories can issue a grant at one index.

**Cost.** One empty entry for each lost one.

**Test.** `TestTagIsConfirmedOnlyByAGrantOfThePresentLog`.
