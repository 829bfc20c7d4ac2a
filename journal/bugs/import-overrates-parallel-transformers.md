# Import overrated a substation with parallel supplies

Found by a tester (a model). Two 25 MVA transformers on lines of 1 km and 40 km got 50 MVA, although the first takes 56%. A single line above two transformers
lost its rating (`import-drops-rating-of-sole-supply`, `import-drops-upstream-ratings`), as did one incomer below them, and a breaker before two parallel cables.

**Cause.** Ratings were passed on element by element before parallel elements were merged, and shares came from the last transformer alone.

**Fix.** Each upstream branch limits a source by its share in the impedance matrix of the whole upstream network. Transformers' buses are merged before the couplers below them.
A breaker before parallel cables stays a switch.

**Cost.** Circulating current is subtracted as if it were in phase with the load. A branch that several sources share still limits only each of them, and the import says so.

**Tests.** `TestParallelSupplyIsRatedByItsTrueShares` and `TestBreakerLimitsTheSumOfParallelCables` in `internal/importer`.
