# The adapter trusts four settings that it cannot read

Listed as a known issue when the adapter was built. A select timeout that is longer than the map says lets a delayed operate close a switch after its command has expired.

**Select timeout.** `fenmark-adapter check --test-select` now measures it: it selects `reset_fault`, and expects the refusal of an operate that is 5% late.
The running adapter cannot do that. An operate must be the next request after its select, so the test stops all polls for over a second, which is four leases at `sense_ms` 250.
A setting can also change at any time after a test. So `TestLateOperateClosesIfTheSelectTimeoutIsLongerThanMapped` is still expected to fail.

**The others have no fix in the adapter.** `report_ms` starts at a physical change that only the device sees. `clearing_ms` belongs to other devices' protection, and shows only in the fault that exceeds it.
A dead time shows only at the shot that it should have predicted. Each needs a test set at commissioning.

**Test.** `TestCheckRefusesASelectTimeoutLongerThanMapped`.
