package importer

import (
	"math"
	"math/cmplx"
	"slices"

	"fenmark.example/fenmark/internal/importer/sharing"
)

// reduceUpstream gives each source below a transformer the Thevenin impedance of the
// network above it, and the voltage behind that impedance which reproduces the solution.
func (f *circuitFlow) reduceUpstream() {
	matrix := f.buildAdmittanceMatrix(f.isUpstreamBranch)
	for node := range matrix {
		if matrix[node] == nil {
			matrix.AddEntry(node, node, 1)
		}
	}
	admittances, upstream := matrix.FactorMatrix(), f.selectUpstream(f.branches)
	uses := make([]upstreamUse, len(upstream))
	for _, s := range f.sources {
		transformers := f.selectUpstream(f.buses[s.bus].branches)
		if len(transformers) == 0 {
			continue
		}
		node := f.nodeOf[s.bus]
		voltage := f.voltages[node]
		var current complex128
		for _, b := range transformers {
			own, mutual := b.getAdmittances()
			current -= own[slices.Index(b.ends[:], s.bus)]*voltage + mutual*f.voltages[f.nodeOf[b.getOppositeBus(s.bus)]]
			// Core loss is rated at nominal voltage, and grows with its square.
			noLoadKW := b.noLoadKW * math.Pow(cmplx.Abs(voltage), 2)
			current += cmplx.Conj(complex(noLoadKW/1000, 0) / voltage)
			s.noLoadKW += noLoadKW
		}
		impedances := admittances.GetInverseColumn(node)
		f.limitSource(s, upstream, impedances, uses)
		s.impedance = complex(max(real(impedances[node]), 0), imag(impedances[node]))
		// Resistance that would overstate the loss becomes the reactance that gives the same voltage drop.
		if power := voltage * cmplx.Conj(current); real(power) > 0 && imag(power) > 0 {
			excess := f.computeExcessResistance(upstream, impedances, cmplx.Abs(current), real(power)/cmplx.Abs(voltage))
			s.impedance = complex(max(real(s.impedance)-excess, 0), imag(s.impedance)+excess*real(power)/imag(power))
		}
		s.voltagePU = cmplx.Abs(voltage + s.impedance*current)
	}
	f.divideUpstreamRatings(upstream, uses)
}

// getSeriesCurrent returns the current in the impedance of b, toward ends[1], that voltages drive.
func (f *circuitFlow) getSeriesCurrent(b *branch, voltages []complex128) complex128 {
	_, mutual := b.getAdmittances()
	return mutual * (voltages[f.nodeOf[b.ends[1]]]/complex(b.ratio, 0) - voltages[f.nodeOf[b.ends[0]]])
}

// upstreamUse is how the sources load one branch above them.
type upstreamUse struct {
	sources []*source
	// shares holds the fraction of each source's current that the branch carries, and current their normal sum.
	shares  []float64
	current complex128
}

// limitSource lowers the rating of s to the load at which its share fills the first of the upstream branches, and adds
// that share to uses. impedances is the source's column of the upstream impedance matrix.
func (f *circuitFlow) limitSource(s *source, upstream []*branch, impedances []complex128, uses []upstreamUse) {
	// shareError bounds the rounding error of a share.
	const shareError = 1e-5
	var sourceCurrent complex128
	for _, b := range f.selectUpstream(f.buses[s.bus].branches) {
		if current := f.getSeriesCurrent(b, f.voltages); b.ends[1] == s.bus {
			sourceCurrent += current
		} else {
			sourceCurrent -= current * complex(b.ratio, 0)
		}
	}
	for i, b := range upstream {
		share, ratingKVA := -f.getSeriesCurrent(b, impedances), f.getSeriesRatingKVA(b)
		if ratingKVA == 0 || cmplx.Abs(share) < shareError {
			continue
		}
		if limitKVA := ratingKVA / cmplx.Abs(share); s.ratingKVA == 0 || limitKVA < s.ratingKVA*(1-shareError) {
			s.ratingKVA = limitKVA
		}
		use := &uses[i]
		use.sources, use.shares = append(use.sources, s), append(use.shares, cmplx.Abs(share))
		use.current += share * sourceCurrent
	}
}

// divideUpstreamRatings lowers the sources' ratings until each upstream branch can carry them all. What it carries
// besides, such as load above the substations or current that circulates between transformers, counts in full.
func (f *circuitFlow) divideUpstreamRatings(upstream []*branch, uses []upstreamUse) {
	loads := f.sumSuppliedLoads()
	for i, b := range upstream {
		use, ratingKVA := &uses[i], f.getSeriesRatingKVA(b)
		claims := make([]sharing.Claim, len(use.sources))
		for j, s := range use.sources {
			claims[j] = sharing.Claim{Share: use.shares[j], LoadKVA: cmplx.Abs(loads[s.bus]), RatingKVA: s.ratingKVA}
		}
		foreignKVA := 1000 * cmplx.Abs(f.getSeriesCurrent(b, f.voltages)-use.current)
		if !sharing.DivideRating(ratingKVA-foreignKVA, claims) {
			continue
		}
		for j, s := range use.sources {
			s.ratingKVA = claims[j].RatingKVA
		}
		if len(claims) > 1 {
			f.noteSharedRating(b.id, ratingKVA)
		}
	}
}

// selectUpstream returns the closed branches above the sources.
func (f *circuitFlow) selectUpstream(branches []*branch) []*branch {
	return slices.DeleteFunc(slices.Clone(branches), func(b *branch) bool { return !b.isClosed() || !f.isUpstreamBranch(b) })
}

// computeExcessResistance returns the part of a source's Thevenin resistance whose loss does not occur, because
// upstream charging supplies reactive current. impedances is the source's column of the upstream impedance matrix.
func (f *circuitFlow) computeExcessResistance(upstream []*branch, impedances []complex128, current, activeCurrent float64) (excess float64) {
	for _, b := range upstream {
		share := cmplx.Abs(f.getSeriesCurrent(b, impedances))
		actualShare := max(cmplx.Abs(f.getSeriesCurrent(b, f.voltages)), share*activeCurrent) / current
		if b.kind == lineBranch && actualShare < share {
			excess += real(b.impedance) * (share*share - actualShare*actualShare)
		}
	}
	return excess
}
