# Sweeps of ordinary equipment

Each sweep drew new seeds with `fuzz --ordinary --practices`. Most failures are load that stays dead or returns late. A count with "about" is of a sweep that was stopped early.

| commit | devices | first seed | failed | unsafe moves |
| --- | --- | --- | --- | --- |
| `38e36748` | native | 31000000 | 157 of 4,000 | 7 line tests against a located fault, 4 overloads after an early open mark, 2 forbidden moves |
| `38e36748` | DNP3 | 31100000 | 134 of about 1,000 | 12 forbidden moves, 6 closes onto a fault, 2 opens by a grant that ended live |
| `65d2a9a1` | native | 31010000 | 183 of 4,000 | 5, each of another kind |
| `65d2a9a1` | DNP3 | 31110000 | 212 of about 1,600 | 2 closes onto a fault that a latched flag hid, 2 joins of sources, 1 open by a grant that ended live |
| `6d6557bf` | native | 31020000 | 53 of about 1,500 | none |
| `6d6557bf` | DNP3 | 31120000 | 69 of about 500 | 1 reclose through a `start` switch that was opening |
| `ec42ee67` | native | 31030000 | 165 of about 3,500 | 4 overloads, 1 line test against a located fault |
| `ec42ee67` | DNP3 | 31130000 | 149 of about 1,250 | 3 forbidden moves, 2 opens by a grant that ended live, 1 overload |
| `79fc47fe` | native | 37000000 | 85 of 2,000 | 1 open by a grant that ended live, 1 tag beside a lost source, 1 overload |
| about `b9721689` | native | 41200000 | 95 of 2,200 | 1 tag and 1 overload after an early open mark, 1 overload by the cold load of a reclose |
| about `f86e900e` | DNP3 | 41300000 | 96 of 800 | 1 close onto a fault that a fuse's latched flag hid |
| about `7d5d3ccf` | native | 41400000 | 90 of 2,200 | 1 dead close that a crew's close overtook |
| about `7d5d3ccf` | DNP3 | 41500000 | 84 of 800 | 1 tag after an early open mark, 1 open by a grant in a loop, 1 close after a latched flag, 1 open that a source's return overtook |
| with the fixes of that loop and that flag | DNP3 | 41600000 | 91 of 800 | none |
| with the fix of `trip-above-closing-recloser` | native, `--with reclosing,start-interlocks` | 41800000 | 35 of 700 | none |
| the same | DNP3, `--with reclosing` | 41900000 | 44 of 300 | 1 reclose onto a live-line tag, 1 s after a crew had closed a tie (41900207) |
| `d5d803f5` | native | 52000001 | 20 of 600 | 3 unsafe moves or wrong estimates |
| about `835157c4` | native, `--with successors` | 52000001 | 16 of 600 | none, and 2 wrong estimates |
| `d5d803f5` | native, `--with crews,orders,live-line-tags` | 52100001 | 12 of 600 | none |
| just before `bab82f55` | the same | 52100001 | 10 of 600 | none |
| `bab82f55` | native | 54000001 | 3 of 300 | none, and 1 wrong estimate |
| `4c1726a6` | native | 82000001 | 95 of 3,600 | 1 close and 1 line test onto a known fault, both since fixed, 1 forbidden move, and 5 wrong estimates |
| `2ca64bb1` | native | 82003601 | 50 of 1,800 | 2 line tests against a located fault, of which one is since fixed and one a limit, 1 forbidden move, and 2 wrong estimates |
| from `2b8cd5bb` to `ccb14757` | native | 82005401 | 128 of 4,200 | 2 that concern a tag, 1 forbidden move, and 7 wrong estimates |
| `4c1726a6` | native, `--with crews,orders,live-line-tags` | 81000001 | 95 of 2,500 | 1 forbidden move, 1 close onto a fault, 1 open by a grant that ended live |
| `24ebe467` | the same | 81002501 | 114 of 3,500 | 4 forbidden moves, 1 overload, 1 open of a `start` switch in a first dead time |
| `e2da4b68` | the same | 81006001 | 84 of 3,000 | none |

No seed of the last three sweeps energized or tested a tag. Their unsafe moves were shrunk and traced:

| seed | cause | outcome |
| --- | --- | --- |
| 81001704 | [An open by hand began the record of a new cabinet.](bugs/hand-open-begins-record.md) | Fixed |
| 81003609 | [A brief voltage explained a lockout by hand.](bugs/lockout-by-hand-is-not-held.md) | Fixed |
| 81004627 | [A tie in doubt hid what an operator cut off.](bugs/tie-in-doubt-hides-operator-open.md) | Fixed |
| 81005571 | [An early open mark hid an order.](bugs/open-mark-hides-order.md) | Fixed |
| 81002802 | [An unmarked open followed a trip by 90 ms.](bugs/open-just-after-trip-is-not-held.md) | Open |
| 81000277 | Three faults began within 65 ms, in a loop that a crew had closed with no mark. | Like `located-fault-tested-after-unmarked-close` |
| 81002173 | A crew closed a tie while a grant opened a switch with no leader. | Like `hand-close-ends-grant-open-live` |
| 81004168 | After a fuse was pulled with no mark, a close left a feeder 0.07% above its load in the normal state, which already broke the rating. | Passes with the mark |
| 81004204 | A grant opened a `start` switch in the first dead time of a recloser whose own supply had locked out, so that no shot could follow. | Not fixed, and has no case |

The share of failed seeds did not fall. Several fixes leave load dead that was restored unsafely before.

## A deployment accepts `reclose_s` and `start`

It refused them while the sweeps had unsafe moves that were particular to them, which were [opens of a `start` switch](start-switch-opens.md). The condition was 3,000 new seeds with none.
The sweeps from 41400000 and 41600000 meet it. The others show what that equipment can still do, at about one seed in 2,000:

- A reclose can reach a live-line tag before its block, just after a close by hand. That is a stated limit.
- A reclose could reach a tag that relied on an early open mark, which has since been fixed.
- A reclose can overload its own feeder by cold load, with a `ramp_s` of 2 s. No command contributes.
- A source can return during an open, which is a stated limit.
