# An open mark listed a healthy lateral as faulted, long after a temporary fault

Found by a tester (a model), in plain use. A reclose cleared a temporary fault. Later, a crew opened and closed a manual switch of that zone, with marks. A lateral became `faulted`, and the load beyond its zone stayed dead.

**Cause.** A reclose logs an assumed supply for each unsensed segment of the zone, which a late open mark can refute. Only a measured supply that must have passed the marked switch prevented that, and a manual tie of the zone gave it a second path.

**Fix.** An ordinary lateral shares the measured supply of its anchor, whatever path that took. The open mark of a trunk switch then reinstates nothing there. That of the lateral's own fuse still does.

**Cost.** None. An unsensed anchor beside a manual tie keeps the earlier rule, since the tie may have supplied the sensor.

**Test.** `TestOpenMarkBesideAManualTieReinstatesNoFaultOfALateral`.
