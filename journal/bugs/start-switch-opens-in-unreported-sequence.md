# A `start` switch opened in a first dead time that the leader had not seen

Found by `fuzz --devices dnp3 --ordinary --practices --with voltage-collapse`. Neither shrunk case needs the collapse.

| seed | cause | fix | case | unsafe runs before | after |
| --- | --- | --- | --- | --- | --- |
| 54000382 | A breaker tripped 38 ms before its source was lost. Another feeder reported that loss first, and a breaker with no supply was not awaited. | A breaker whose last status has voltage is awaited too. | `trip-precedes-loss-of-source` | 3 of 16 | 0 of 16 |
| 54000290 | A crew closed a remote tie onto the fault, and its adapter reported no position for 0.9 s. Only ties with no controller counted as possibly closed. | So does one whose record lacks the segment's last supply, or has fault current since its open. | `slow-close-by-hand-hides-sequence` | 15 of 16 | 0 of 32 |

The first half of the second rule alone left 2 of 16: the tie had reported the shot, but not its move.

**Cost.** Such an open waits for the breaker's report, or for the far sequence. The second case misses the limit for isolation, as it did before, and is marked as `K22`.
