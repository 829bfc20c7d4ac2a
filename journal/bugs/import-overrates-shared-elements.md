# Import overrated shared elements and unbalanced load

**Shared ratings.** Each source below one line, and each feeder behind one coupler, got that element's whole rating. The network format has no limit on a sum, so the
rating is now divided. Equal parts would overload a heavily loaded user on paper, so each keeps its load and the same fraction of its headroom. The cost is that one cannot borrow another's part.
Between two transformers, a coupler's share comes from their own impedances alone.

**Phases.** A load of 1,200, 200 and 200 kW counted as balanced, so a plan put at least 167 A on a line of 100 A. Lower ratings were rejected on paper: one small
single-phase load would lower all of them, and no voltage would be covered. A bus now draws three times its worst phase and generates the excess, which the limits ignore and `powerflow` nets off.
That overstates the bus's weight and restored kW, and omits the neutral's voltage drop.

**Tests.** `shared_test.go` in `internal/importer`.
