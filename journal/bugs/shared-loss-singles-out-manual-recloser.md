# A recloser with no controller counted as tripped, and its load as zero

Found by `fuzz --ordinary --practices`, in seed 52000266. A fuse blew together with a trip of the breaker. A later close took the source 3% above its rating.

**Cause.** Of several candidates of a lateral incident, the only one behind which a controller had lost voltage counted as blown. Here the breaker's trip had caused that loss, and the other candidates had no controller behind them. Admission counts no load behind a tripped recloser.

**Fix.** A loss singles a candidate out only if the entry of the current did not have as many at that time.

**Cost.** Such an incident keeps all its candidates until their marks or a supply.

**Test.** The case `shared-loss-singles-out-manual-recloser`, which failed in 10 of 11 runs.
