# Shape of generated networks and storms

## Problem

Every benchmark and fault test runs on generated input, so its shape decides what they can find. It has to give exact counts, 20 passage reports
for a fault although the mean feeder has 8 switches, and backups that are usually enough but sometimes not.

## Choices

- **Two populations of feeders.** 7% are rural, with 30 to 40 switches and at least 22 in series. The rest share the remaining switches by weighted lottery.
  That gives `--min-passage 20` enough distinct segments for 400 faults on the reference utility.
- **Substations are sized by controllers, not by feeders**, because the radio collector is the shared resource.
- **Loading.** Most feeders carry 25–55% of their rating, and 15% carry 65–80%. On the reference utility with seed 1, 244 of 9,461 single faults (2.6%) leave a healthy segment dead,
  and 99.0% of the interrupted healthy load is restored (`fenmark study`). These were the first values tried, and they were not tuned to the planner.
- **One random stream for each kind of event.** Turning a failure on or off leaves the faults unchanged, so the cost of that failure can be measured by itself.
- **With `--min-passage`, each feeder's faults run from its far end inward.** In random order, a later fault can lie in a part that has moved to a backup, behind only a few switches.

## Limits

Ties have no length, and the map is a jittered grid. Faults are weighted by bus count, so rural feeders take a large share. The imported real networks are the check against tuning to this shape.
