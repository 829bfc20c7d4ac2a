# A healthy suspect stays dead although the auditor finds a safe way to it

Found by `fenmark fuzz`. An indicator beside a repaired segment is marked bad.

**Cause.** Not traced. The segment's path needs a line test, and the planner finds none.

**Open.** The regression case `bad-indicator-beside-repaired-suspect` is expected to fail. [K23](k23-untested-suspects.md) has a case that looked alike.
