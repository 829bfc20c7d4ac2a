# Reactive power that a generator absorbs counted toward no limit

Found by a tester (a model). An inverter with 0.01 MW and -3 Mvar let a close put 6.57 MVA on a 5.2 MVA line.

**Cause.** It became a negative `gen_kvar`, and the limits ignore generation.

**Fix.** It becomes load. A generator with voltage control keeps its solved value as generation, since it absorbs less when a pickup lowers its voltage.

**Cost.** The load scales with the forecast and with cold load.

**Tests.** `TestAbsorbedReactivePowerIsLoad` in `internal/importer`.
