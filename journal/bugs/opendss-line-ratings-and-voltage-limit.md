# Line ratings and voltage limits of a script were ignored

Found by a tester (a model), who compared the import with DSS C-API 0.14.5. `Set %Normal=75` left 300 A where the engine has 90 A, `normamps=-1` was unlimited, and `NormVminpu=0.96` gave 0.92 pu.

**Cause.** Unlisted options were ignored, and only 0 counted as an unset rating.

**Fix.** `%Normal` becomes a property of each line that exists. A rating of 0 or less is unset. The highest lower voltage limit below 1 pu applies. Three cases are stricter than the engine: a later `emergamps` or `emerghkva` below the rating lowers it, `%Normal` of a default `emergamps` never raises it, and a geometry takes its thinnest phase wire.

**Cost.** Lower ratings and higher voltage limits, so networks must be imported again.

**Test.** `TestOpenDSSLineRatings` and `TestOpenDSSVoltageLimit`.
