# One gateway name that did not resolve kept every replica from starting

**Found by** a tester (a model), on real processes.

**Cause.** A replica resolved all names at start, and took any failure as fatal. After a change of the model it resolved them on the event loop, and never tried a failed one again.

**Fix.** Names resolve in the background, every 30 s, or every second after a failure, and keep their last address. A substation uses its other gateway meanwhile, and an alarm names the unresolved one. A change of the model is still refused for a new name that does not resolve, but no longer for one in use.

**Cost.** A mistyped name in `config.json` now raises an alarm instead of stopping the replica.

**Test.** `TestUnresolvedGatewayIsReportedAndItsPartnerUsed`.
