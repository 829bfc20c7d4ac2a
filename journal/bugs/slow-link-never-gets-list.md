# An answer that took over 2 s never arrived

Found by a tester, which is a model, on real processes. At 128 kbit/s, a list of 600 tags failed after 29 attempts, and the error blamed a follower.

**Cause.** Each attempt had a fixed 2 s, the download included.

**Fix.** The timeout runs only while no data arrives, and doubles for a replica that exceeds it. The final error names each replica's last failure, and speaks of a write only for a write.

**Cost.** A second attempt at a paused replica can take 4 s, until the connection's ping fails.

**Test.** `TestSlowAnswerArrives`.
