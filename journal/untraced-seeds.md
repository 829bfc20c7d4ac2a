# Fuzzed failures whose cause is not traced

Found by `fuzz --seed 600000001 --seeds 195000` at `57aa468`.

| seed | kind | failure |
| --- | --- | --- |
| 600018359 | `wrong_estimate` | at 36.994 s: segment "f1-b8" needed nothing, and with no new observation or report needs a line test |
| 600059135 | `wrong_estimate` | at 66.859 s: segment "f1-b7" needed nothing, and with no new observation or report needs a line test |
| 600094875 | `wrong_estimate` | at 44.630 s: segment "f3-b1" needed a repair report, and with no new observation or report needs nothing |
| 600139276 | `wrong_estimate` | at 47.006 s: segment "f3-b3" needed a repair report, and with no new observation or report needs nothing |
| 600142865 | `wrong_estimate` | at 48.101 s: segment "f1-b1" needed a line test, and with no new observation or report needs nothing |
| 600172796 | `wrong_estimate` | at 58.156 s: the estimate clears the fault on bus "f4-b10", which was shown at 23.897 s |
| 600183254 | `wrong_estimate` | at 9.687 s: the estimate clears the fault on bus "f2-b9", which was shown at 9.398 s |

**Open.** Each seed is shrunk to a regression case `seed-N`, since a change of the draws hides a whole seed. Those that fail have a known-bug marker.
The seeds of this and earlier sweeps that only restore late or strand load mostly have no case.
