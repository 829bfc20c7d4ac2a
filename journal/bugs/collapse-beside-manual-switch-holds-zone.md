# A voltage collapse beside a manual switch counts as a person's open

**Open.** A tester (a model) found it on real processes: one permanent fault on each of 12 DNP3 feeders left a healthy zone held on 10 of them at `4c1726a6`, and on 11 at `2cc3aac0`.

**Likely cause.** The switch next to the fault senses the collapse about 0.1 s before the one beyond the manual switch senses the trip. Only an open of that manual switch seems to explain a dead segment beside a live one, so `isManualOpenProved` holds.

**No fix was tried.** It would end holds, and no tester could have followed it. The hold is on the safe side.

**Test.** The case `collapse-beside-manual-switch-holds-zone` is expected to fail.
