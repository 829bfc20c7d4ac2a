# Sources ignored the ratings that they share

Found by a tester (a model), who compared the import with DSS C-API 0.14.5. Each secondary of a 10,000 kVA three-winding transformer got 10,000 kVA, so a plan loaded it with 14,118 kW. A 69 kV line of 11,951 kVA supplied a source of 20,000 kVA.

**Cause.** A source was rated by the windings at its own bus.

**Fix.** The upstream admittance matrix gives the share of each source in each upstream winding, line and fuse. Package `sharing` divides each rating, as it already did for pandapower and MATPOWER.

**Cost.** Lower ratings, so networks must be imported again. An upstream line without `normamps` limits its sources at 400 A, with a note.

**Test.** `TestOpenDSSSourcesFitTheBranchesAboveThem`.
