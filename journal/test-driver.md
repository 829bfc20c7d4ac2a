# The test driver

## Problem

`run` and `simulate` must play a scenario the same way, and the client's records must be fair: a client that is slow or careless produces violations that the product did not commit. The driver is therefore one pure state machine, and each runtime only carries its requests and actions.

## Decisions

These were made by reasoning about the promises, and are fixed by `internal/sim/driver`'s tests. None was chosen by measurement.

| question | rejected | chosen |
| --- | --- | --- |
| whom to poll for plans | One replica until it fails. A replica in a minority may answer with old data for up to 5 s, which is the whole allowance for seeing a plan as applied. | All replicas in turn, without waiting for the last answer. An answer behind the newest one is ignored. |
| finding a lost plan | Ignoring every answer with a lower version. That hides exactly the log that went backward. | A lower version counts once it is more than 5 s late. |
| reporting a repair | At the event. With two faults in one segment, that tells the supervisor that a faulted segment is healthy. | Once the plant has recorded the segment free of faults, checked again on each retry. |
| a tag released before it is confirmed | A `tag_released` record anyway. An auditor that counts would cancel another holder's tag. | Neither record. |
| the final sweep | One query for all switches: a single refusal loses it, and the answer is megabytes long. | One query a feeder, at most 1,500, at the replicas that have been answering. |
