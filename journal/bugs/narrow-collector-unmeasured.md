# A narrow collector stayed unmeasured

**Found by** a model, in two starts at 200,000 controllers on virtual machines that lost much of their CPU time to other tenants.

**How it showed.** Each start stopped at 199,997 grants for over five minutes. About 15 of 610 narrowband collectors had 10 to 20 of their 120 controllers silent for good.

**Cause**, from the code, and not from a record of those collectors' gaps. Jitter kept the first 22 packet pairs from agreeing within an eighth. The collector then counted as one that cannot be measured,
got the heartbeat of 256 kbit/s, which saturated it, and was probed once in ten minutes.

**Fix.** While a collector has had a silent controller within a minute, and 9 of its last 11 gaps show under two thirds of the configured bandwidth, it is probed each second. The rule of agreement is unchanged.

I simulated 4 minutes of 90 ordinary feeders with two narrowband collectors and no fault, in a build that distorts each collector's first 30 gaps. The table counts the datagrams that the collectors dropped, for seeds 1 to 3.

| | dropped |
| --- | --- |
| no distortion | 2,864, 2,840, 2,904 |
| no fix | 17,780, 18,143, 19,264 |
| the first version, which probed only while a controller was silent | 8,669, 4,746, 11,282 |
| **the fix** | 4,105, 3,960, 4,297 |

That shows the saturation, but not whether a controller stays unheard.

**Rejected on paper.** A lower quantile of gaps that disagree, or a looser agreement. On a slow mesh that delays each datagram separately, most gaps are also tens of milliseconds or more, so a collector of 256 kbit/s would be throttled.

**Cost.** 180 bytes a second at such a collector: 7.5% of a narrowband downlink until it is measured, and 0.6% of a slow mesh's until a minute after a silence there. Jitter that never ends still leaves it unmeasured.

**Test.** `TestNarrowCollectorWithSilentControllersIsMeasuredOnceItsJitterEnds`. Without the fix, the collector is still unmeasured 20 s after the jitter.
