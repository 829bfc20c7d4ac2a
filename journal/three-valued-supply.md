# Supply is live, dead or unknown

**Problem.** The log holds one guessed value for each segment. Advice, the outage list and the console each added their own exceptions for silent switches
and fuses, and they disagreed. A dead segment behind a silent breaker was listed nowhere.

**Choice.** `supervisor/supply` derives the answer for a zone from the logged value, the recorded positions, the open incidents and orders, and which controllers are
silent. It names the doubt, and the nearest switch that causes it, so advice can say what to inspect. The outage list has every segment that is not known to be live.

**Rejected on paper: a third value in the log.** Silence is not logged, so each radio outage would write every segment behind it twice. Planning also needs one
assumption to act on, and admission already checks the possible positions.

**History** is derived from the log alone, so that every replica gets the same events, and cannot read silence. It records an incident when it opens, and an
interruption once a report or a mark has identified the fuse, dated from the passage. An outage behind silent controllers is added from their records when they return.
So a report omits the minutes of a fuse that nobody has found yet.
