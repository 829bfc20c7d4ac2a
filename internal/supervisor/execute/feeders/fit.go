package feeders

import (
	"cmp"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

const (
	// meterTolerance is the share by which a current may differ from the model unnoticed.
	meterTolerance = 0.02
	// fitPrecision is the relative error of a current at which a fit ends.
	fitPrecision = 1e-3
	// A fit multiplies scales of at least minFittedScale by at most maxFitFactor, in at most maxFitStepCount load flows.
	minFittedScale  = 1e-3
	maxFitFactor    = 1e6
	maxFitStepCount = 40
)

// presentView is the load at one moment, where release.WorstCase bounds it over the forecast.
type presentView struct {
	release.WorstCase
	term          termServices
	forecastScale float64
	// fitted replaces the LoadScale of its segments.
	fitted map[grid.SegmentIndex]float64
	// isReadBack counts no switch as closed that only may be.
	isReadBack bool
	// isCappedByMeters allows no current above a meter's, even within meterTolerance, since the result counts as measured.
	isCappedByMeters bool
}

// LoadScale implements limits.State.
func (v presentView) LoadScale(segment grid.SegmentIndex) float64 {
	if scale, isFitted := v.fitted[segment]; isFitted {
		return scale
	}
	return max(v.forecastScale, v.Draft.Segment(segment).MeasuredScale) * v.GetColdFactor(segment)
}

// IsClosed implements limits.State. A breaker in doubt counts as open, since no current measures the load behind it.
func (v presentView) IsClosed(sw grid.SwitchIndex) bool {
	if v.isReadBack || v.Model.Switches[sw].Heads != grid.None {
		return sw != v.Opened && v.Draft.IsClosed(sw)
	}
	return v.WorstCase.IsClosed(sw) && !isStuckOpen(v.Data, sw)
}

// isStuckOpen reports a switch whose retries would credit measured load to the dead segments behind it, or show a loop at every review.
func isStuckOpen(t *term.Data, sw grid.SwitchIndex) bool {
	return t.Draft.HasDefect(sw, true) && !t.Draft.IsClosed(sw)
}

// singleFeederView opens the breakers of all other feeders.
type singleFeederView struct {
	presentView
	feeder grid.FeederIndex
}

func (v singleFeederView) IsClosed(sw grid.SwitchIndex) bool {
	heads := v.Model.Switches[sw].Heads
	return (heads == grid.None || heads == v.feeder) && v.presentView.IsClosed(sw)
}

// solveFeeder returns the load flow of feeder, or nil if it has none. The source's
// other feeders count if they change its voltage, unless they leave it with no solution.
func (v presentView) solveFeeder(feeder grid.FeederIndex) *powerflow.Result {
	source := v.Model.Feeders[feeder].Source
	if v.Limits.IsCoupled(source) {
		if result, err := v.Solver.Solve(source, v, powerflow.Options{ExpectedTaps: true}); err == nil {
			return result
		}
	}
	result, _ := v.Solver.Solve(source, singleFeederView{v, feeder}, powerflow.Options{ExpectedTaps: true})
	return result
}

// getAmps returns the current in sw, which is infinite if result is nil.
func getAmps(result *powerflow.Result, sw grid.SwitchIndex) float64 {
	if result == nil {
		return math.Inf(1)
	}
	return result.SwitchAmps(sw)
}

// getTargetAmps returns modelAmps if the last report of sw agrees with it, and otherwise the nearest current that the report allows.
func (v presentView) getTargetAmps(sw grid.SwitchIndex, modelAmps float64) float64 {
	reported := float64(v.Links.Link(sw).Status.CurrentA) // in whole amperes
	switch {
	case reported-1 > max(modelAmps, 1)*(1+meterTolerance):
		return reported - 1
	case reported+1 < modelAmps && v.isCappedByMeters:
		return max(reported, 1)
	case reported+1 < modelAmps*(1-meterTolerance):
		return reported + 1
	}
	return modelAmps
}

// isExceeded reports that one of meters, which feeder supplies, has more current than the view gives it.
func (v presentView) isExceeded(feeder grid.FeederIndex, meters []grid.SwitchIndex) bool {
	if len(meters) == 0 {
		return false
	}
	result := v.solveFeeder(feeder)
	return slices.ContainsFunc(meters, func(sw grid.SwitchIndex) bool {
		amps := getAmps(result, sw)
		return v.getTargetAmps(sw, amps) > amps
	})
}

// fitLoads sets v.fitted for the segments of tree, so that the model has the current that each of meters reports.
// From the ends inward, it scales the segments between one meter and the next by a common factor.
func (v presentView) fitLoads(feeder grid.FeederIndex, tree topology.Component, meters []grid.SwitchIndex) {
	for _, segment := range tree.Segments {
		v.fitted[segment] = max(v.LoadScale(segment), minFittedScale)
	}
	if len(meters) == 0 {
		return
	}
	if breaker := tree.Parents[0]; slices.Contains(meters, breaker) && v.solveFeeder(feeder) == nil {
		v.fitSegments(feeder, breaker, tree.Segments, nil)
	}
	v.fitCommonFactor(feeder, tree.Segments, meters)
	for _, sw := range tree.Parents[1:] {
		if v.Model.Switches[sw].NormallyOpen {
			v.fitCommonFactor(feeder, v.term.FindInterrupted(sw), meters)
		}
	}
	// Each zone changes the voltage of the others, so a second pass corrects the first.
	result, sortedMeters := v.solveFeeder(feeder), slices.Sorted(slices.Values(meters))
	for range 2 {
		zones, subtrees := map[grid.SegmentIndex][]grid.SegmentIndex{}, map[grid.SegmentIndex][]grid.SegmentIndex{}
		for i, segment := range slices.Backward(tree.Segments) {
			sw := tree.Parents[i]
			parent := v.Model.Switches[sw].Across(segment)
			zone, subtree := append(zones[segment], segment), append(subtrees[segment], segment)
			if subtrees[parent] == nil {
				subtrees[parent] = subtree
			} else {
				subtrees[parent] = append(subtrees[parent], subtree...)
			}
			switch _, isMeter := slices.BinarySearch(sortedMeters, sw); {
			case !isMeter:
				zones[parent] = append(zones[parent], zone...)
			case slices.ContainsFunc(zone, v.hasLoad):
				result = v.fitSegments(feeder, sw, zone, result)
			default:
				result = v.fitSegments(feeder, sw, subtree, result)
			}
		}
	}
}

// fitCommonFactor multiplies the fitted scales of segments by the factor that best explains all meters together, if capacitors or
// charging dominate some current. Two loads then give that meter the same current, and only the others tell them apart.
func (v presentView) fitCommonFactor(feeder grid.FeederIndex, segments []grid.SegmentIndex, meters []grid.SwitchIndex) {
	const (
		// The search covers these scales of the most loaded segment, in steps of initialRatio, and then refines the minima.
		lowestScale, highestScale, initialRatio = 0.05, 10, 1.25
		// minNoLoadShare is the share of a current that must remain with no load.
		minNoLoadShare = 0.25
	)
	if len(meters) == 1 {
		return
	}
	applyFactor, highest := v.newScaler(feeder, segments), 0.0
	for _, segment := range segments {
		highest = max(highest, v.fitted[segment])
	}
	sumErrors := func(factor float64) (sum float64) {
		result := applyFactor(factor)
		for _, sw := range meters {
			amps := getAmps(result, sw)
			sum += math.Abs(v.getTargetAmps(sw, amps) - amps)
		}
		return sum
	}
	unloaded, best := applyFactor(0), 1.0
	if slices.ContainsFunc(meters, func(sw grid.SwitchIndex) bool {
		sides := v.Model.Switches[sw].Segments
		return (slices.Contains(segments, sides[grid.From]) || slices.Contains(segments, sides[grid.To])) &&
			getAmps(unloaded, sw) > minNoLoadShare*float64(v.Links.Link(sw).Status.CurrentA)
	}) {
		bestError := sumErrors(best)
		samples := []point{{best, bestError}}
		for scale := lowestScale; scale < highestScale && bestError > 0; scale *= initialRatio {
			samples = append(samples, point{scale / highest, sumErrors(scale / highest)})
		}
		slices.SortFunc(samples, func(a, b point) int { return cmp.Compare(a.factor, b.factor) })
		// The true minimum can be narrower than one step, so every local one is refined.
		for i, local := range samples {
			if math.IsInf(local.residual, 1) || i > 0 && local.residual >= samples[i-1].residual || i+1 < len(samples) && local.residual > samples[i+1].residual {
				continue
			}
			tryFactor := func(factor float64) {
				if sum := sumErrors(factor); sum < local.residual {
					local = point{factor, sum}
				}
			}
			for ratio := math.Sqrt(initialRatio); ratio > 1+fitPrecision && local.residual > 0; ratio = math.Sqrt(ratio) {
				tryFactor(local.factor / ratio)
				tryFactor(local.factor * ratio)
			}
			if local.residual < bestError {
				best, bestError = local.factor, local.residual
			}
		}
	}
	applyFactor(best)
}

// newScaler returns a function that sets the fitted scales of segments to a multiple of their present values, and solves feeder.
func (v presentView) newScaler(feeder grid.FeederIndex, segments []grid.SegmentIndex) func(factor float64) *powerflow.Result {
	initial := make([]float64, len(segments))
	for i, segment := range segments {
		initial[i] = max(v.fitted[segment], minFittedScale)
	}
	return func(factor float64) *powerflow.Result {
		for i, segment := range segments {
			v.fitted[segment] = factor * initial[i]
		}
		return v.solveFeeder(feeder)
	}
}

func (v presentView) hasLoad(segment grid.SegmentIndex) bool {
	return v.Model.Segments[segment].KW != 0 || v.Model.Segments[segment].KVAR != 0
}

// fitSegments multiplies the fitted scales of segments by the factor that gives sw its reported current, if there is
// one. result is the load flow of the present scales. It returns that of the new ones.
func (v presentView) fitSegments(
	feeder grid.FeederIndex, sw grid.SwitchIndex, segments []grid.SegmentIndex, result *powerflow.Result,
) *powerflow.Result {
	amps := getAmps(result, sw)
	target := v.getTargetAmps(sw, amps)
	if target == amps {
		return result
	}
	solveScaled := v.newScaler(feeder, segments)
	applyFactor := func(factor float64) point {
		result = solveScaled(factor)
		return point{factor, getAmps(result, sw)/target - 1}
	}
	near := point{1, amps/target - 1}
	// Where capacitors or charging dominate, less load draws more current.
	if isFalling := applyFactor(1+meterTolerance).residual < near.residual; isFalling == (near.residual < 0) {
		if far := applyFactor(0); far.isOpposite(near) {
			return solveScaled(findRoot(applyFactor, near, far))
		} else if !isFalling {
			return result
		}
	}
	for near.factor < maxFitFactor {
		far := applyFactor(2 * near.factor)
		if far.isOpposite(near) {
			return solveScaled(findRoot(applyFactor, near, far))
		}
		near = far
	}
	return solveScaled(1)
}

// point is the error of one or more currents at one factor.
type point struct{ factor, residual float64 }

func (p point) isOpposite(other point) bool { return (p.residual > 0) != (other.residual > 0) }

// findRoot returns the factor between two opposite points at which the residual is 0, by alternate interpolation and bisection.
func findRoot(evaluate func(float64) point, below, above point) float64 {
	if below.residual > 0 {
		below, above = above, below
	}
	for step := range maxFitStepCount {
		share := 0.5
		if step%2 == 0 && !math.IsInf(above.residual, 1) {
			share = below.residual / (below.residual - above.residual)
		}
		switch next := evaluate(below.factor + share*(above.factor-below.factor)); {
		case math.Abs(next.residual) < fitPrecision:
			return next.factor
		case next.residual > 0:
			above = next
		default:
			below = next
		}
	}
	return below.factor
}
