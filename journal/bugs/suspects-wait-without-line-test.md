# A healthy suspect stayed dead although the auditor found a safe way to it

Found by `fenmark fuzz`, as the regression case `bad-indicator-beside-repaired-suspect`. The suspect came only from a mark, and
[that fix](bad-indicator-on-fault-path-strands-load.md) covers it. [K23](k23-untested-suspects.md) has a case that looked alike.
