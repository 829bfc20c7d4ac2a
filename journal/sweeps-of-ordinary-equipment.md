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

The share of failed seeds did not fall. Several fixes leave load dead that was restored unsafely before.

## A deployment still refuses `reclose_s` and `start`

The condition for accepting them is a sweep of several thousand new seeds with no unsafe failure that is particular to them. Every sweep with DNP3 devices had one.
Three kinds remain, all opens of a `start` switch by its grant:

- `grant-open-ends-live-in-loop`. The far recloser of an unmarked loop is nobody's peer. Only withholding the grants beside every manual tie avoids it, which gives up isolation with no majority there.
- `hand-close-ends-grant-open-live`. A crew can close at any time, and the switch cannot abort.
- `false-flag-opens-start-switch-live`. An adapter measures no sag, so a false flag at a loss of the source looks like a fault, and the source can return at any time. The grant would have to require a reported trip, and not only wait for one.
