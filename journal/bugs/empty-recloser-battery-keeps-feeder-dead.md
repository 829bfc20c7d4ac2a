# An empty recloser battery kept a feeder dead after its source returned

- **Found by** a tester (a model), in a simulated storm and on real processes.
- **Showed as** a healthy feeder that stayed dead. The close needed the recloser blocked, the block needed its battery,
  and the battery needed the close.
- **Cause.** The block was sent only 10 minutes before the battery was empty, hours into the outage. By then the radio
  had often failed.
- **Fix.** It is sent after 30 s on the battery. Most outages have ended by then, and the breakers of a lost grid
  have had their commands first.
- **Cost.** Two more commands for each recloser that stays dead that long. Its block can now outlast a tag nearby, so the
  auditor counts that limit only while such a device has supply; a dead one cannot trip.
- **Still open.** A radio that fails before those 30 s have passed.
- **Tests.** `TestDeadRecloserIsBlockedLongBeforeItsRadioFails`, `TestBlockMayOutlastItsTagOnlyWhileItsDeviceIsOnItsBattery`.
