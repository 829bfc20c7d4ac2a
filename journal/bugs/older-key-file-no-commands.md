# A controller that returned to a valid older key file could not be commanded

**Found by** a tester (a model), on real processes. After a rollback of the key file in mid-rotation, the controller's reports were accepted, but it stayed silent, and `key list` counted it under the newer generation.

**Cause.** The generation for replies, and that for `key list`, only ever rose.

**Fix.** Both follow the newest status, in the switch's own order, so a replayed datagram lowers neither. `key list` and `key retire` take the oldest generation that any replica holds as newest.

**Cost.** `GetCredentials` asks the event loop for the generations. If that takes over 1 s, the replica reports none.

**Test.** `TestControllerReturnsToEarlierKeyFile`.
