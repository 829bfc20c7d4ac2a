# An old copy of an adapter's state continued its history

Found by a reviewer (a model), from the code, and reproduced on the real process.

**Cause.** A state of the same boot was trusted. If the device agreed with it again, the adapter went on in the same cabinet with the old sequence numbers and counts. The supervisor would skip the next events as logged already.

**Fix.** Each save also writes the state's digest beside the socket, which lies in volatile storage. A state of the same boot with another digest, or none, counts as no state. The unit keeps that directory across restarts.

**Rejected.** The file's change time, which a restored volume keeps; and a new history at every start, which would lose the evidence of an outage at each crash.

**Cost.** One small write with no sync for each save. A kill between the two writes begins a new history. A copy that restores the socket's directory too, such as a snapshot of a whole running machine, is not noticed.

**Test.** `TestOldCopyOfTheStateBeginsANewHistory`.
