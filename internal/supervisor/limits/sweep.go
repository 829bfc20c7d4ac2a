package limits

import (
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

const (
	// tolerance is the relative error that a comparison with a limit accepts.
	tolerance = 1e-9
	// finePrecision and coarsePrecision are relative changes of V² at which the sweeps stop.
	finePrecision   = 1e-10
	coarsePrecision = 1e-3
	maxSweepCount   = 200
	// risePrecision is the same for the bound of reverse flow, whose neglect of losses outweighs that error.
	risePrecision = 1e-4
	// collapseVoltage2 is the V², in pu, below which a flow counts as divergent.
	collapseVoltage2 = 0.1
	// collapseLoadFactor is the most that a line takes in for each unit that it delivers, which it does at the point of collapse.
	collapseLoadFactor = 2
)

// solve computes the flow to full precision, and reports whether it converged.
func (f *flow) solve(worstCase bool) bool {
	f.startSweeps(worstCase)
	return f.iterateSweeps(finePrecision)
}

// startSweeps sets a flat voltage profile. With worstCase, a subtree behind a
// switch never offsets the load upstream of it, so the results bound those of
// every state with more switches open. Without it they are the exact solution. The
// two are equal unless negative load or line charging reverses the flow at a switch.
func (f *flow) startSweeps(worstCase bool) {
	sourceVoltage := f.source.VoltagePU * f.source.KV
	f.worstCase, f.sourceVoltage2 = worstCase, sourceVoltage*sourceVoltage
	for i := range f.nodes {
		f.nodes[i].voltage2 = f.sourceVoltage2
	}
	if worstCase && f.hasSupport || f.isWidened {
		f.boundReverseFlow()
	}
}

// iterateSweeps runs backward/forward sweeps of the branch flow (DistFlow) equations
// until V² changes by less than the fraction precision, and reports whether they converged.
func (f *flow) iterateSweeps(precision float64) bool {
	nodes, sourceVoltage2 := f.nodes, f.sourceVoltage2
	for range maxSweepCount {
		f.work += len(nodes)
		for i := range nodes {
			nodes[i].p, nodes[i].q = nodes[i].ownP, nodes[i].ownQ
		}
		for i := len(nodes) - 1; i >= 0; i-- {
			n := &nodes[i]
			seriesQ := n.q - n.shunt*n.voltage2
			n.current2 = n.boundPower2(n.p, seriesQ) / n.voltage2
			if i == 0 {
				break
			}
			parent := &nodes[n.parent]
			p, q := n.p+n.r*n.current2, seriesQ+n.x*n.current2-n.shunt*parent.voltage2
			if f.worstCase && n.branch.kind == SwitchRating {
				p, q = clampNegative(p), clampNegative(q)
			}
			parent.p += p
			parent.q += q
		}
		converged := true
		for i := range nodes {
			n := &nodes[i]
			voltage2 := sourceVoltage2
			if i > 0 {
				voltage2 = nodes[n.parent].voltage2
			}
			voltage2 -= 2*(n.r*n.p+n.x*(n.q-n.shunt*n.voltage2)) + (n.r*n.r+n.x*n.x)*n.current2
			if !(voltage2 > collapseVoltage2*sourceVoltage2) {
				return f.replaceCollapsed(n.feeder) && f.iterateSweeps(precision)
			}
			if math.Abs(voltage2-n.voltage2) > precision*sourceVoltage2 {
				converged = false
			}
			n.voltage2 = voltage2
		}
		if converged {
			return true
		}
	}
	return false
}

// replaceCollapsed lets the other feeders of a source that is not coupled be solved although feeder has no
// solution, and reports whether they can be. For the source's rating, feeder then counts with
// collapseLoadFactor times its load, and no impedance.
func (f *flow) replaceCollapsed(feeder grid.FeederIndex) bool {
	if isCoupled(f.model, f.source) || f.hasCollapsed(feeder) {
		return false
	}
	f.collapsed = append(f.collapsed, feeder)
	for i := range f.nodes {
		if n := &f.nodes[i]; n.feeder == feeder {
			n.r, n.x, n.voltage2 = 0, 0, f.sourceVoltage2
			n.ownP, n.ownQ = collapseLoadFactor*n.ownP, collapseLoadFactor*n.ownQ
		}
	}
	return true
}

func (f *flow) hasCollapsed(feeder grid.FeederIndex) bool {
	return slices.Contains(f.collapsed, feeder)
}

// boundReverseFlow sets reverseP and reverseQ to the largest flow toward the
// source, in the worst case with any set of opens. Losses only reduce it.
// Reverse flow raises the voltage, and that the charging, so the passes repeat until the voltage has settled.
func (f *flow) boundReverseFlow() {
	for range maxSweepCount {
		f.sumReverseFlow()
		isSettled := true
		for i := range f.nodes {
			n := &f.nodes[i]
			rise2 := 2 * (n.r*n.reverseP + n.x*clampNegative(n.reverseQ-n.shunt*f.sourceVoltage2))
			if i > 0 {
				rise2 += f.nodes[n.parent].rise2
			}
			rise2 = min(rise2, f.sourceVoltage2)
			isSettled = isSettled && (n.shunt == 0 || rise2-n.rise2 < risePrecision*f.sourceVoltage2)
			n.rise2 = rise2
		}
		if isSettled {
			return
		}
	}
}

func (f *flow) sumReverseFlow() {
	for i := range f.nodes {
		f.nodes[i].reverseP, f.nodes[i].reverseQ = 0, 0
	}
	for i := len(f.nodes) - 1; i >= 0; i-- {
		n := &f.nodes[i]
		p, q := n.reverseP-n.lowP, n.reverseQ-n.lowQ
		if n.shunt > 0 {
			q += n.shunt * (2*f.sourceVoltage2 + n.rise2 + f.nodes[n.parent].rise2)
		}
		n.reverseP, n.reverseQ = clampNegative(p), clampNegative(q)
		n.hasReverseFlow = p > 0 || q > 0
		if f.worstCase && n.branch.kind == SwitchRating {
			p, q = n.reverseP, n.reverseQ
		}
		if i > 0 {
			f.nodes[n.parent].reverseP += p
			f.nodes[n.parent].reverseQ += q
		}
	}
}

// boundPower2 returns the largest |S|² of a branch whose forward flow is at most p and q.
func (n *node) boundPower2(p, q float64) float64 {
	if n.hasReverseFlow {
		p, q = max(math.Abs(p), n.reverseP), max(math.Abs(q), n.reverseQ)
	}
	return p*p + q*q
}

func clampNegative(value float64) float64 {
	if value < 0 {
		return 0
	}
	return value
}

// getAmps2 returns the square of the larger terminal current of a line or switch, in A².
func (f *flow) getAmps2(n *node) float64 {
	current2 := n.current2
	if n.shunt != 0 {
		parentVoltage2 := f.nodes[n.parent].voltage2
		sentQ := n.q - n.shunt*(n.voltage2+parentVoltage2) + n.x*n.current2
		current2 = max(n.boundPower2(n.p, n.q)/n.voltage2, n.boundPower2(n.p+n.r*n.current2, sentQ)/parentVoltage2)
	}
	return current2 * (1e6 / 3)
}

// getKVA returns the apparent power that the node's branch delivers.
func (n *node) getKVA() float64 { return 1000 * math.Sqrt(n.boundPower2(n.p, n.q)) }

// getSourceKVA returns the larger of the apparent powers on the two sides of the source's impedance.
func (f *flow) getSourceKVA() float64 {
	root := &f.nodes[0]
	return max(root.getKVA(), 1000*math.Sqrt(root.current2)*f.source.VoltagePU*f.source.KV)
}

// getPermittedDrop returns the voltage drop, in pu, to which the voltage's margin is relative.
func getPermittedDrop(model *grid.Model, source *grid.Source) float64 {
	return min(max(source.VoltagePU-model.MinVoltagePU, 0.01), 0.25)
}

// isFeederHead reports whether the node is the first bus behind a feeder breaker.
func (f *flow) isFeederHead(n *node) bool {
	return n.feeder != grid.None && f.nodes[n.parent].feeder == grid.None
}

func (f *flow) getVoltagePU(n *node) float64 { return math.Sqrt(n.voltage2) * n.busRatio / f.source.KV }

// measure returns the value of the quantity of the given kind at a node.
func (f *flow) measure(index int32, kind Kind) measurement {
	n := &f.nodes[index]
	switch kind {
	case LowVoltage:
		return measurement{element{kind, int32(n.bus)}, index, f.getVoltagePU(n), f.model.MinVoltagePU}
	case HighVoltage:
		return measurement{element{kind, int32(n.bus)}, index, f.getVoltagePU(n), f.model.MaxVoltagePU}
	case FeederRating:
		return measurement{element{kind, int32(n.feeder)}, index, n.getKVA(), f.model.Feeders[n.feeder].RatingKVA}
	case SourceRating:
		return measurement{n.branch, index, f.getSourceKVA(), n.rating}
	default:
		return measurement{n.branch, index, math.Sqrt(f.getAmps2(n)) / n.branchRatio, n.rating / n.branchRatio}
	}
}

// findExcesses appends the quantities that are beyond their limits: ratings from
// the source outward, then voltages. With a feeder other than None, only that
// feeder's elements count. It also returns the smallest relative margin.
func (f *flow) findExcesses(excesses []measurement, feeder grid.FeederIndex) ([]measurement, float64) {
	margin := 1.0
	record := func(index int, kind Kind) {
		if m := f.measure(int32(index), kind); m.isWorse(m.value, m.limit) {
			excesses = append(excesses, m)
		}
	}
	loading2, lowestVoltage2 := 0.0, math.Inf(1)
	for i := 1; i < len(f.nodes); i++ {
		n := &f.nodes[i]
		if feeder != grid.None && n.feeder != feeder {
			continue
		}
		if f.isFeederHead(n) {
			margin = min(margin, 1-n.getKVA()/f.model.Feeders[n.feeder].RatingKVA)
			record(i, FeederRating)
		}
		if amps2, rating2 := f.getAmps2(n), n.rating*n.rating; amps2 > rating2*loading2 || amps2 > rating2 {
			loading2 = max(loading2, amps2/rating2)
			if amps2 > rating2 {
				record(i, n.branch.kind)
			}
		}
		if voltage2 := n.voltage2 * n.busRatio * n.busRatio; voltage2 < lowestVoltage2 {
			lowestVoltage2 = voltage2
		}
	}
	minimum := f.model.MinVoltagePU
	lowest := math.Sqrt(min(lowestVoltage2, f.nodes[0].voltage2)) / f.source.KV
	if lowest < minimum {
		for i := range f.nodes {
			if feeder == grid.None || f.nodes[i].feeder == feeder {
				record(i, LowVoltage)
			}
		}
	}
	voltageMargin := (lowest - minimum) / getPermittedDrop(f.model, f.source)
	return excesses, min(margin, 1-math.Sqrt(loading2), voltageMargin)
}
