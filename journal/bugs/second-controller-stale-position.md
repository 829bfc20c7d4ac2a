# A displaced controller process reported a stale position as fresh

**Found by** a tester (a model), on real processes. A second `fenmark-controller` ran for 2 s beside the service. After a restart of the replicas, all answered `closed` for a switch that had been opened by hand.

**Cause.** The switch moved its readings to the new attachment and told the old one nothing. That process took its idle socket for "no change", and dated its last reading anew in every status.

**Fix.** The switch sends the replaced attachment a detachment frame, in the same stream as the readings. The controller reads that stream before it dates a status, and exits with status 3. The frame is an empty reading, so its size and version are unchanged.

**Not done.** Closing the old connection would end a packed process that had already stopped that one controller. A lock on the state file would miss a second process with another `--state`. Replicas still keep the highest boot number only in memory: every status of a superseded boot was true when it was dated, and its age is proved.

**Cost.** A second process started by mistake restarts the service once.

**Tests.** `TestReplacedAttachmentIsDetached`, `TestDetachedControllerFails`.
