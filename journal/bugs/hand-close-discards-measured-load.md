# A close by hand discarded measured load, and a pickup overloaded the backup

Found by a tester (a model). A dead segment had drawn twice its forecast. A crew closed an unrelated lateral, and automation then picked the segment
up.

**Cause.** Any close by hand cleared the measured load of both feeders, since an unseen closed tie may have had load credited to the wrong segments.

**Fix.** Nothing is discarded. The move has the live segments measured again, which lowers a wrong figure.

**Cost.** A dead segment keeps a figure that is too high until it has supply, or a new forecast discards it.

**Tests.** `TestCloseByHandKeepsMeasuredLoad` in `internal/supervisor/execute`. The case `measured-load-of-unseen-closed-tie` still passes.
