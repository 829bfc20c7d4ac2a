# A plan whose steps were all reached stays `failed` (open)

Found by `fuzz`, in two seeds with the reference radio.

| seed | circumstances |
| --- | --- |
| 400158081 | Three faults, a tie closed by hand and an operator's open, while one leader is partitioned and the next is killed. |
| 400183455 | The replicas' links have a delay of 0.8 s for a minute, and a model change that removes a tie is requested meanwhile. |

**Open.** The causes are not traced, and no fix was tried. The regression cases `seed-400158081` and `seed-400183455` are expected to fail.
