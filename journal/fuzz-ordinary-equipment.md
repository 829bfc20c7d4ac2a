# The fuzzer's checks for ordinary equipment

## Problem

`fuzz --ordinary` failed 513 of 1,500 seeds, and nobody could tell which failures were the product's. The truth monitor took every source as live, and
compared each logged shot with every real one of its switch. The replay of counterexamples repeated a reclose as a command. A model wrote the changes below
from the promises, and wrote none of the supervisor's side.

## The monitor and the replay

Seeds 1 to 600, with everything but indicator kinds, whose failures were known to be real:

| | failed | wrong estimate | unconfirmed counterexample |
| --- | --- | --- | --- |
| before | 84 | 62 | 2 |
| lost sources, shots and the replay | 43 | 7 | 0 |

Six of the seven were shrunk. Three infer a silent switch open after a lost source, and two clear a lateral that holds a shown fault. The sixth was false: a crew had closed
a blown fuse in a dead zone with no mark, which promise 1 exempts. The monitor now does too, until the mark is due or the lateral has had supply.

- **A logged shot is compared with the real one that is most like it.** Its cabinet time would identify it, but that is a detail of one estimator.
- **The replay lets the plant reclose by itself.** Repeating each shot as a move would have hidden from the auditor that a sequence was under way in the other history.
  The replay's mechanisms are instant, so each dead time grows by `close_ms`. On 200 seeds it repeated every move, test, lockout, block, source and battery record within 1 ms.
- **One file reads the estimator**, so that a new estimator changes no check.
- **A blown fuse's lateral must be among the outages.** The monitor had exempted that lateral's verdict without asking for this. The demand starts once every
  controller around the zone has had 15 s to report, and only if the indicator at its entry worked. The trace decides that, never the leader.

## The auditor

| question | reading | why |
| --- | --- | --- |
| Does an operator's open in a dead time hold the switch? | Yes, from the lockout. | It moves nothing, so the audit had missed a later automatic close, and had counted the load as stranded. |
| Does a failed shot bind later closes as a commanded test does? | Yes, as before. | Promise 1 says "no line test, failed or unanswered", and exempts the reclose alone. The other reading lets an untested tie close onto a fault that began in a dead time. |
| Which zones does an order certainly cover? | Those beside its steps, joined by switches that nothing has moved or marked. | The supervisor's zones follow its records, which a late mark makes differ from the plant. |
| Is an automatic probe an operator's act? | No. | Otherwise it would pass through modes, holds and a stop of closing. |
| Does an allowance bind an operator's close? | Yes. | It stands for an order of the transmission operator, like a rating. |

## The draws

Orders, careless crews and allowances need `--practices`. Adding them to the default would have changed the case of most seeds, and with it every recorded failure rate.
`soak --ordinary` is an option for the same reason. Its run lasts `restore_limit_s` longer, since motor switches may still move when the usual tail ends. Allowing
a recent move in the final comparison would have been shorter, and would have weakened that check for the default run.

## What the first sweeps showed

Of 2,000 seeds that each had an order and undeclared work, 46 failed. Twelve of those that were replayed passed once the completion of an order counted as a mark,
and a lateral with an unreported move beside it was exempt. Three overloaded a backup after an open mark that preceded its open. The promises exempt no false mark,
so the auditor reports that, and it fails its seed.

Three requests to block or excuse more were not granted, since no promise says so: the cold load of a reclose that has not happened, a close below a recloser that cannot be blocked,
and a lost source that no breaker can report. Two kinds of stranded load may be undecidable, and have no other history yet: a trip with no indicator beside a fuse that could have blown just before,
and a supply that outlasts `trip_ms` by under 250 ms.
