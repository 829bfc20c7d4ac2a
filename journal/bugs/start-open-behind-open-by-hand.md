# A `start` switch opened in a first dead time, behind an open by hand

Found by `fuzz`, in seed 610000096 of `--ordinary --practices --with fuses,tags,reclosing`. In a recloser's first dead time, a crew opens a switch that has a controller. A plan then opened a `start` switch behind it at once.
No shot met that open, but one could have if the crew had closed its switch again.

**Cause.** Such an open awaited the lockout beyond a dead switch with no controller, and not beyond one that a crew had just opened.

**Fix.** Both count. An exemption in the audit was the alternative, and was rejected, since the crew stands at that switch.

**Cost.** The section behind the open by hand is isolated at the lockout, as it would be without that open.

**Test.** The case `start-open-behind-open-by-hand`.
