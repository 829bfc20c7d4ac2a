# Fault current was logged as load

Found by a tester (a model), with the real programs and a DNP3 outstation of its own. A repaired segment of 300 kW stayed dead as a load of 23 MVA, in 4 of 4 runs.

**Cause.** The adapter passed on whatever the meter showed.

**Fix.** While a fault flag is set, and for `clearing_ms` after it unless voltage has returned, it reports the lowest current of that long a window. A drop, as by a blown fuse, still shows at once.

**Cost.** A true rise just after a blown fuse shows about 6 s late. A switch with no indicator still reports fault current.

**Test.** `TestFaultCurrentIsNoLoad`.
