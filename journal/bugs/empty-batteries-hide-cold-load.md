# A feeder has no cold load after a lost source emptied its batteries

Open. Found by `fuzz --seed 66100175 --seeds 1 --ordinary --with batteries`. The shrinker removes none of its nine events.

1. The source `t2` is lost from 5.1 to 37.1 s, while replicas are paused, killed or have full disks.
2. The batteries of the breaker `f2-cb` and of `f2-s1` are empty within 0.5 s. Their controllers start again at 47.1 s.
3. At 62.8 s, `f2-b1` has a cold load of 1.013, which is that of the whole outage. Admission allows for 1.000.

**Cause.** Not traced. Probably no majority logged the outage before those controllers stopped, and their new records start after it. No close overloads an element in this case.

**Test.** The case `empty-batteries-hide-cold-load`, which is expected to fail.
