# A replica that resumed late showed a stale position as fresh

Found by `fenmark fuzz` (seed 300050210). A majority was suspended for 1.3 s, with their monotonic clocks stopped, while another replica was away.
That one then answered with a silent switch's position until 5.5 s after it had changed.

**Cause.** The majority had noticed the suspend, and showed the position as unknown. But none told the others.
The late replica got the stored status from the leader, and dated it by the leader's clock, which lacked those 1.3 s.

**Fix.** Each replica sends its peers the time of the last sign that its clock stood still. Its earlier stamps then prove no age.

**Cost.** After a suspend or a step of the leader's wall clock, its followers too can show positions as unknown until the next reports.

**Test.** The regression case of the same name in `internal/check/fuzz`.
