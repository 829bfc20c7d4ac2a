# An open mark of an open tie kept a later closed mark from extending a fault

Found by shrinking seed 611001586 of `--ordinary --practices --with reclosing`. A crew closes a manual tie with no mark, and a fault beyond it is located on its supply side.
The tie is then marked open, and then closed. The segment with the fault stayed clear.

**Cause.** A closed mark extends no fault that was judged while the switch counted as closed. It took each open mark that had replaced no sighting for the end of such a time, also that of a tie which had never counted as closed.

**Fix.** Such a mark now sets `last_open_ms` to its own time. A mark that an earlier release has logged keeps the old reading.

**Cost.** None.

**Test.** `TestClosedMarkExtendsAFaultAfterAnOpenMarkOfAnOpenTie`.
