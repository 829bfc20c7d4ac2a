# Late sensors, and closes that need their supply

The product of `238b796` depended on an ideal plant. Its controller needed a trip, its passage and its loss of voltage in one reading, and its
leader overlapped closes in series. This entry covers the changes that led to the [second baseline](../baseline.md), `888ad76`.
The redesign that followed replaced most of this code.

## Grouping one trip's readings

Delaying every reading by `sense_ms` would have been simplest, but adds that time to every step, so I did not build it. Instead the controller
sends and actuates nothing only while its contacts and voltages do not yet explain each other, for at most `sense_ms`. Every status then shows the
plant as of at most `sense_ms` earlier. The leader subtracts that once, where it dates a status, and adds it wherever it compares two sensors.

My first guess, that changes within `sense_ms` belong to one trip, was wrong twice.

| problem | change | result |
| --- | --- | --- |
| A recloser and then its breaker trip within `sense_ms`. The first passage was credited to the second loss, and cleared a faulted segment. | A dead line senses no sag, so only the passage of the last sag before a loss belongs to it (`0253b1c`). | Of fuzz seeds 1 to 1,500, 44 failed before and 14 after. |
| A recloser senses both losses before its own open, and looks like a sectionalizer that the current passed. | A switch with passage waits the whole `sense_ms` (`a282584`). | Seed 460 passes. I estimate the cost at 23 ms for each isolation. |

Grouping by time still misreads a fault that an unreported close by hand supplies from two sides. Those cases went on the list of open failures.

## Closes in series

A close is released only once its supply has been read back (`8609930`). The overlapping design is `cascade.go` at `238b796`. The pooled p99 of
`leader-kill` is 3.24 s, against 1.6 s on the ideal plant. I did not measure the shares of the sensing, the radio and this change separately.

## Switches with no line test

Such a switch closes only if current left the segment, every boundary switch reports that none entered, no trip caused the outage, or the
segment was repaired. It never energizes a member of a failed set (`28fa228`). The story `silent-recloser-beyond-fault` expected an untested close
beside a silent controller, which this rule forbids. It now has line tests, and `silent-recloser-without-line-test` keeps its old input.

I removed each clause in turn, on two storms (seeds 70001 and 70002).

| workload | variant | stranded kW | faults energized |
| --- | --- | --- | --- |
| `no-line-tests` | the rule | 9,899 and 1,879 | 23 and 26 |
| | without the clause on the boundary | 5,157 and 11,437 | 24 and 22 |
| `protective-line-tests` | the rule | 15,963 and 7,865 | 12 and 17 |
| | without the clause on failed sets | 7,315 and 5,246 | 18 and 27 |

The first clause is not what strands load, since the locator strands as much without it. The second about doubles the stranded load, and avoids a third of the closes onto hidden faults.

## Six kinds of wrong result

Each has a story that plays it from start to finish.

| kind | cause and change | result |
| --- | --- | --- |
| Cold load after a loss of the majority | Log time stopped without a leader. Each logged time now carries four controllers' clocks, and a leader catches up by the lesser of their advance and the wall clock's. Forecast steps gain the same. | `restore_s` falls from 52 to 2.6. |
| A change of mode | Modes were checked when planning. Now every release checks them, for the switch and for the load that it moves. | The transfer does not open. |
| A tie after switching, and a moved open point (two kinds) | An operator's hold never ended. It now ends when a person supplies the held load. An open by hand stays held. | Nothing is stranded, instead of 900 and 1,200 kW. |
| A fused lateral | The fuse counted as a silent recloser, although no commanded close can reach behind a blown one. Marking it closed now ends its outage. | 2,550 kW are restored instead of 900. |
| False indicators | The lockout ignored segments that current seemed to leave, and lived in one leader's memory. The count is now logged. | Three closes reach the fault instead of six. |

The lockout also keeps the healthy first segment dead. A fault there, with one more false indicator, would give the same readings, but the auditor
of `888ad76` does not find that history, and reports a violation of promise 6.

For log time I rejected two designs without building them. Never letting a replica's log time fall would end a cold load early, if a lagging leader had
logged it. The controllers' echoes of the old leader's clock would need no new record, but the new leader's first poll overwrites them.

## Two tests that passed by luck

`TestStuckTieIsIndistinguishableFromFailedTest` and the fuzzer's conflict test need a close to be released before an uplink fails. With the new timing, it
was not under seed 1. They now use a fast, lossless radio, with the same assertions (`1cccd5f`).
