# Import lost a tie's impedance, a generator bus's voltage limit and a DC link

Found by a tester (a model). The last two are `import-ignores-generator-bus-voltage-limit` and `import-accepts-matpower-dc-link`.

**Cause.** The import is verified by the voltages of the normal state, as the importer itself solves them. None of the three changes those.

**Fix.** A switch with `z_ohm` becomes a switch and a line. A generator bus's limit counts, unless it is at the setpoint or at 1 pu, which gets a note. A `dcline` in service is refused, as in a pandapower file.

**Cost.** Such a MATPOWER case needs an edit.

**Tests.** `TestTieSwitchKeepsItsImpedance`, `TestVoltageLimitOfAGeneratorBusApplies` and `TestMatpowerDCLinkInServiceIsRefused` in `internal/importer`.
