package admit

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

const (
	feederCount = 3
	loadCount   = 8
	tieCount    = 4
	coldFactor  = 1.5
)

// drawModel returns a meshed network of one-bus segments at unity power factor, in
// which a loading is a plain sum. Two feeders share a source. The normal state
// keeps every limit, and no sum of loads comes within 10 kW of a rating.
func drawModel(t *testing.T, random *rand.Rand) *grid.Model {
	network := &grid.Network{
		Format:  grid.Format,
		Sources: []grid.SourceRecord{{ID: "t0", Bus: "t0", KV: 12.47, RatingKVA: 25}, {ID: "t1", Bus: "t1", KV: 12.47, RatingKVA: 25}},
		Buses:   []grid.BusRecord{{ID: "t0"}, {ID: "t1"}},
	}
	formatBus := func(index int) string { return fmt.Sprint("b", index) }
	var feederOf []int
	for index := range loadCount {
		bus, kw := formatBus(index), float64(100*(1+random.IntN(5)))
		device := grid.SwitchRecord{ID: fmt.Sprint("s", index), To: bus}
		if index < feederCount {
			device.Kind, device.From, feederOf = "breaker", network.Sources[index%2].Bus, append(feederOf, index)
			network.Feeders = append(network.Feeders, grid.FeederRecord{ID: fmt.Sprint("f", index), Breaker: device.ID, RatingKVA: float64(25 + 200*random.IntN(8))})
		} else {
			parent := random.IntN(index)
			device.From, feederOf = formatBus(parent), append(feederOf, feederOf[parent])
		}
		network.Feeders[feederOf[index]].RatingKVA += kw
		network.Sources[feederOf[index]%2].RatingKVA += kw + float64(100*random.IntN(3))
		network.Buses, network.Switches = append(network.Buses, grid.BusRecord{ID: bus, KW: kw}), append(network.Switches, device)
	}
	for index := range tieCount {
		ends := random.Perm(loadCount)
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: fmt.Sprint("tie", index), From: formatBus(ends[0]), To: formatBus(ends[1]), NormallyOpen: true})
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	return model
}

// testView implements View, and judges single states independently of the Checker.
type testView struct {
	limits.ExactForecast
	OpenMarks
	model                        *grid.Model
	closed, inDoubt, closingDead []grid.SwitchIndex
	tagged, cold                 grid.SegmentIndex
}

func (v *testView) IsClosed(sw grid.SwitchIndex) bool {
	return slices.Contains(v.closed, sw) || slices.Contains(v.inDoubt, sw)
}
func (v *testView) WarmScale(grid.SegmentIndex) float64 { return 1 }
func (v *testView) ForecastScales() []float64           { return nil }

func (v *testView) LoadScale(segment grid.SegmentIndex) float64 {
	if segment == v.cold {
		return coldFactor
	}
	return 1
}

func (v *testView) IsClosing(grid.SwitchIndex) bool { return false }

func (v *testView) IsDead(segment grid.SegmentIndex) bool {
	live, _ := v.judgeState(slices.Concat(v.closed, v.inDoubt))
	return !slices.Contains(live, segment)
}

func (v *testView) CheckEnergize(_ grid.SwitchIndex, segments []grid.SegmentIndex) error {
	if slices.Contains(segments, v.tagged) {
		return errors.New("tagged")
	}
	return nil
}

func (v *testView) CheckSupply([]grid.SegmentIndex) error { return nil }

func (v *testView) GetAllowanceKW(grid.SourceIndex) float64 { return math.Inf(1) }

func (v *testView) GetUtilityKW([]grid.SegmentIndex) float64 { return 0 }

func (v *testView) CheckJoin(sw grid.SwitchIndex, segments []grid.SegmentIndex) error {
	return v.CheckEnergize(sw, segments)
}

func (v *testView) IsOpenMarkContradicted(grid.SwitchIndex) bool { return false }

func (v *testView) HasUnprovedOpens() bool { return false }

func (v *testView) MayBeClosingDead(sw grid.SwitchIndex) bool {
	return slices.Contains(v.closingDead, sw)
}

// judgeState returns the live segments with exactly these switches closed, and a hazard or "".
func (v *testView) judgeState(closed []grid.SwitchIndex) (live []grid.SegmentIndex, hazard string) {
	var sumLoad func(grid.SegmentIndex, grid.SwitchIndex) float64
	sumLoad = func(segment grid.SegmentIndex, entry grid.SwitchIndex) float64 {
		if slices.Contains(live, segment) {
			hazard = "loop or joined supplies"
			return 0
		}
		if live = append(live, segment); segment == v.tagged {
			hazard = "tag"
		}
		kw := v.model.Segments[segment].KW * v.LoadScale(segment)
		for _, sw := range v.model.Segments[segment].Switches {
			if device := &v.model.Switches[sw]; sw != entry && slices.Contains(closed, sw) {
				branchKW := sumLoad(device.Across(segment), sw)
				if kw += branchKW; hazard == "" && device.Heads != grid.None && branchKW > v.model.Feeders[device.Heads].RatingKVA {
					hazard = "feeder rating"
				}
			}
		}
		return kw
	}
	for _, source := range v.model.Sources {
		if kw := sumLoad(source.Segment, grid.None); hazard == "" && kw > source.RatingKVA {
			hazard = "source rating"
		}
	}
	return live, hazard
}

// findHazard closes sw under every combination of positions of the in-doubt switches.
func (v *testView) findHazard(sw grid.SwitchIndex) string {
	for mask := range 1 << len(v.inDoubt) {
		closed := append(slices.Clone(v.closed), sw)
		for bit, doubted := range v.inDoubt {
			if mask>>bit&1 == 1 {
				closed = append(closed, doubted)
			}
		}
		if _, hazard := v.judgeState(closed); hazard != "" && mask != 0 {
			return hazard + " in doubt"
		} else if hazard != "" {
			return hazard
		}
	}
	return ""
}

// Each seed closes the switches in random order from all open, skipping unsafe closes.
func TestCloseIsAdmittedExactlyIfEveryPossibleStateIsSafe(t *testing.T) {
	outcomeCounts := map[string]int{}
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 1))
		model := drawModel(t, random)
		drawSegment := func() grid.SegmentIndex { return grid.SegmentIndex(len(model.Sources) + random.IntN(loadCount)) }
		view, checker := &testView{model: model, tagged: drawSegment(), cold: drawSegment()}, NewChecker(model, limits.NewChecker(model))
		for _, index := range random.Perm(len(model.Switches)) {
			sw := grid.SwitchIndex(index)
			hazard := view.findHazard(sw)
			after, _ := view.judgeState(slices.Concat(view.closed, view.inDoubt, []grid.SwitchIndex{sw}))
			expected := slices.DeleteFunc(after, func(segment grid.SegmentIndex) bool { return !view.IsDead(segment) })
			energized, err := checker.CheckClose(view, sw, 1)
			switch {
			case hazard != "":
				outcomeCounts[hazard]++
				if err == nil {
					t.Fatalf("seed %d: the close of %s is admitted in spite of: %s", seed, model.Switches[sw].ID, hazard)
				}
				continue
			case len(expected) == 0:
				outcomeCounts["no supply"]++
				if !errors.Is(err, ErrNoSupply) {
					t.Fatalf("seed %d: the close of %s returned %v, expected %v", seed, model.Switches[sw].ID, err, ErrNoSupply)
				}
			default:
				outcomeCounts["admitted"]++
				if err != nil || energized[0] != expected[0] || !slices.Equal(slices.Sorted(slices.Values(energized)), slices.Sorted(slices.Values(expected))) {
					t.Fatalf("seed %d: the close of %s returned %v, %v; expected %v", seed, model.Switches[sw].ID, energized, err, expected)
				}
			}
			if random.IntN(3) == 0 {
				view.inDoubt = append(view.inDoubt, sw)
			} else {
				view.closed = append(view.closed, sw)
			}
			if _, err := checker.CheckClose(view, sw, 1); err == nil || !strings.Contains(err.Error(), "closed or in doubt") {
				t.Fatalf("seed %d: a second close of %s returned %v", seed, model.Switches[sw].ID, err)
			}
		}
	}
	// Four hazards, each with and without an in-doubt switch, and the two other outcomes.
	if len(outcomeCounts) != 10 {
		t.Errorf("the seeds reached only the outcomes %v", outcomeCounts)
	}
}

// Each seed offers every switch a dead close and then a close, and no dead close ever ends.
func TestNoSupplyOrTagReachesADeadClose(t *testing.T) {
	deadCloseCount, deferredCount := 0, 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 2))
		model := drawModel(t, random)
		view := &testView{model: model, tagged: grid.SegmentIndex(len(model.Sources) + random.IntN(loadCount)), cold: grid.None}
		checker := NewChecker(model, limits.NewChecker(model))
		for _, index := range random.Perm(len(model.Switches)) {
			sw := grid.SwitchIndex(index)
			if _, err := checker.CheckDeadClose(view, sw); err == nil && random.IntN(2) == 0 {
				view.inDoubt, view.closingDead = append(view.inDoubt, sw), append(view.closingDead, sw)
			} else if _, err := checker.CheckClose(view, sw, 1); err == nil {
				view.inDoubt = append(view.inDoubt, sw)
			} else if errors.Is(err, ErrDeadClose) {
				deferredCount++
			}
		}
		deadCloseCount += len(view.closingDead)
		for _, sw := range view.closingDead {
			for _, side := range model.Switches[sw].Segments {
				if !view.IsDead(side) || side == view.tagged {
					t.Fatalf("seed %d: segment %s is live or tagged during the dead close of %s", seed, model.SegmentID(side), model.Switches[sw].ID)
				}
			}
		}
	}
	if deadCloseCount == 0 || deferredCount == 0 {
		t.Errorf("the seeds admitted %d dead closes and deferred %d closes, expected some of each", deadCloseCount, deferredCount)
	}
}

func (testView) HasOrders() bool { return false }

func (testView) IsOrdered(grid.SwitchIndex) bool { return false }
