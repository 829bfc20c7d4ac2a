# A travelling switch was answered as closed

Found by a tester (a model), with the real programs and a DNP3 outstation of its own. The answer was `closed` for 9.4 s after the contacts had parted, in 5 of 5 runs.

**Cause.** The reading keeps the old position during a commanded travel, and queries ignored that the status was `Moving`.

**Fix.** A device that reports a start interlock is `unknown` while it moves, and until its new position is committed. Ending the lease instead was rejected on paper: each move of a motor switch would silence its controller and end its history.

**Cost.** Such a switch is also `unknown` while a close waits for supply, and for one travel after its adapter starts with no state. That broke the limit of 5% unknown states in 3 of 400 short runs, so the wait is left out if the device has restarted too, and its end is reported at once.

**Test.** `TestTravellingDeviceHasNoPosition`.
