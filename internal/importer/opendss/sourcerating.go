package opendss

import (
	"fmt"
	"math"
	"math/cmplx"

	"fenmark.example/fenmark/internal/importer/sharing"
	"fenmark.example/fenmark/internal/importer/sparse"
	"fenmark.example/fenmark/internal/phase"
)

// upstreamLimit is the rating of a line or a winding above the sources, and how the sources load it.
type upstreamLimit struct {
	branch        *branch
	terminalIndex int
	ratingKVA     float64
	// shares holds the fraction of its power that each of sourceIndexes draws through the terminal.
	sourceIndexes []int
	shares        []float64
	// sourcePower is the power through the terminal that the sources' balanced loads explain.
	sourcePower complex128
}

func (e *emitter) listUpstreamLimits() (limits []upstreamLimit) {
	for _, b := range e.branches {
		if !b.isUpstream() || !b.isEnergized() || b.injected != nil {
			continue
		}
		downstream := 0
		if b.terminals[1].bus.offset > b.terminals[0].bus.offset {
			downstream = 1
		}
		for index := range b.terminals {
			// With two terminals, the downstream one has both ratings, and a current without the branch's own.
			if len(b.terminals) == 2 && index != downstream {
				continue
			}
			if kva := e.getTerminalRatingKVA(b, index); kva > 0 {
				limits = append(limits, upstreamLimit{branch: b, terminalIndex: index, ratingKVA: kva})
			}
		}
	}
	return limits
}

// getTerminalRatingKVA returns the rating of a winding, or of a line with its devices. It is 0 if there is none.
func (e *emitter) getTerminalRatingKVA(b *branch, index int) (kva float64) {
	if t := b.transformer; t != nil {
		if len(t.windings) == 2 {
			index = 1
		}
		return t.getWindingRatingKVA(index)
	}
	e.noteLineRating(b)
	ratingA, at := b.line.ratingA, b.terminals[index]
	for _, device := range b.line.devices {
		ratingA = selectLowerRating(ratingA, device.RatingA)
	}
	for _, node := range at.nodes {
		if isPhase(node) {
			kva += ratingA * min(cmplx.Abs(e.getVolts(at.bus, [2]int{node})), convertToNeutralVolts(at.bus.kv)) / 1000
		}
	}
	return kva
}

// computeShare returns the power into a limit's terminal at the solved voltages, with the currents of response.
func (c *circuit) computeShare(limit *upstreamLimit, response *circuit) (power complex128) {
	t := limit.branch.terminals[limit.terminalIndex]
	for conductor, current := range response.computeCurrents(limit.branch, limit.terminalIndex) {
		power += c.getVolts(t.bus, [2]int{t.nodes[conductor]}) * cmplx.Conj(current) / 1000
	}
	return power
}

// addSourceShares adds to limits the part of a balanced load at a source's bus that each of them carries.
func (c *circuit) addSourceShares(limits []upstreamLimit, sourceIndex int, at *bus, upstream sparse.Factorization) {
	// minShare bounds the error of a share from rounding, and from the branches' shunt admittances.
	const minShare = 1e-4
	var positive, power complex128
	for p, current := range c.sumPhaseCurrents(at, (*branch).isUpstream) {
		volts := c.getVolts(at, [2]int{p + 1})
		positive += volts * phase.NewPhasor(1, -phase.GetNominalDegrees(p))
		power -= volts * cmplx.Conj(current) / 1000
	}
	// response holds the change of the voltages under a load of 1 kVA.
	response := &circuit{voltages: make([]complex128, len(c.voltages))}
	for p := range phase.Count {
		response.voltages[at.getIndex(p+1)] = -cmplx.Conj(1000/positive) * phase.NewPhasor(1, phase.GetNominalDegrees(p))
	}
	upstream.SolveInPlace(response.voltages)
	for index := range limits {
		limit := &limits[index]
		if share := c.computeShare(limit, response); cmplx.Abs(share) > minShare {
			limit.sourceIndexes = append(limit.sourceIndexes, sourceIndex)
			limit.shares, limit.sourcePower = append(limit.shares, cmplx.Abs(share)), limit.sourcePower+share*power
		}
	}
}

// rateSources gives the sources, which are at buses, ratings whose sum no branch above them exceeds. What a branch
// carries besides, such as load above the substations or a circulating current, counts in full.
func (e *emitter) rateSources(buses []*bus, upstream sparse.Factorization) {
	limits, records := e.listUpstreamLimits(), e.network.Sources
	for index, b := range buses {
		e.addSourceShares(limits, index, b, upstream)
	}
	for _, limit := range limits {
		for position, index := range limit.sourceIndexes {
			kva := limit.ratingKVA / limit.shares[position]
			records[index].RatingKVA = selectLowerRating(records[index].RatingKVA, kva)
		}
	}
	loadByBus := map[*bus]complex128{}
	for _, s := range e.shunts {
		load, _ := s.splitPower()
		loadByBus[s.bus.sourceBus] += load
	}
	for _, limit := range limits {
		claims := make([]sharing.Claim, len(limit.sourceIndexes))
		for position, index := range limit.sourceIndexes {
			claims[position] = sharing.Claim{
				Share:     limit.shares[position],
				LoadKVA:   cmplx.Abs(loadByBus[buses[index]]),
				RatingKVA: records[index].RatingKVA,
			}
		}
		otherKVA := cmplx.Abs(e.computePower(limit.branch, limit.terminalIndex) - limit.sourcePower)
		if sharing.DivideRating(limit.ratingKVA-otherKVA, claims) && len(claims) > 1 {
			e.addNote(sharing.Note, fmt.Sprintf("%s (%.0f kVA)", limit.branch.Name, limit.ratingKVA))
		}
		for position, index := range limit.sourceIndexes {
			records[index].RatingKVA = claims[position].RatingKVA
		}
	}
	for index := range records {
		if record := &records[index]; record.RatingKVA == 0 {
			e.addNote("assumed: sources without a rating are unlimited", record.ID)
		} else {
			record.RatingKVA = max(1, math.Round(record.RatingKVA))
		}
	}
}
