// Package offline holds the network state on which the benchmarks play storms
// against the planner alone, with no radio and no supervisor.
package offline

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// Fault is one fault of a storm.
type Fault struct {
	At      time.Duration
	Segment grid.SegmentIndex
}

// LoadModel reads the network file at path, or generates the reference utility of seed if path is empty.
func LoadModel(path string, seed uint64) (*grid.Model, error) {
	if path != "" {
		return grid.Load(path)
	}
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 1500, SwitchCount: 12000, Seed: seed})
	if err != nil {
		return nil, err
	}
	return network.Build()
}

// DrawFaults returns the first fault on each segment of a generated storm, in order of time.
func DrawFaults(model *grid.Model, faultCount int, duration time.Duration, seed uint64) ([]Fault, error) {
	options := generate.DefaultStormOptions()
	options.FaultCount, options.Duration, options.Seed = faultCount, duration, seed
	storm, err := generate.Storm(model, options)
	if err != nil {
		return nil, err
	}
	var faults []Fault
	for _, event := range storm.Events {
		if event.Type != scenario.Fault {
			continue
		}
		if segment := model.GetSegmentOfBus(event.Bus); !slices.ContainsFunc(faults, func(f Fault) bool { return f.Segment == segment }) {
			faults = append(faults, Fault{time.Duration(event.AtS * float64(time.Second)), segment})
		}
	}
	return faults, nil
}

// Network is a switching state. It implements plan.View, in which every switch with a controller is operable.
type Network struct {
	limits.ExactForecast
	Model  *grid.Model
	Closed []bool
	// Located marks the segments that are known to hold a fault.
	Located []bool
	// Scales holds the load scale of each segment.
	Scales []float64
	// Supply holds the switch that supplies each segment, or grid.None.
	Supply []grid.SwitchIndex
}

// NewNetwork returns the normal state of model.
func NewNetwork(model *grid.Model) *Network {
	n := &Network{
		Model: model, Located: make([]bool, len(model.Segments)), Scales: slices.Repeat([]float64{1}, len(model.Segments)),
		Supply: slices.Repeat([]grid.SwitchIndex{grid.None}, len(model.Segments)),
	}
	for _, sw := range model.Switches {
		n.Closed = append(n.Closed, !sw.NormallyOpen)
	}
	for _, feeder := range model.Feeders {
		n.MoveSwitch(feeder.Breaker, n.Closed[feeder.Breaker])
	}
	return n
}

// IsLive reports whether segment has supply.
func (n *Network) IsLive(segment grid.SegmentIndex) bool {
	return n.Supply[segment] != grid.None || n.Model.Segments[segment].Source != grid.None
}

// VisitTree visits segment, which is entered through entry, and all that other closed switches join to it.
func (n *Network) VisitTree(segment grid.SegmentIndex, entry grid.SwitchIndex, visit func(grid.SegmentIndex, grid.SwitchIndex)) {
	visit(segment, entry)
	for _, index := range n.Model.Segments[segment].Switches {
		if index != entry && n.Closed[index] {
			n.VisitTree(n.Model.Switches[index].Across(segment), index, visit)
		}
	}
}

// MoveSwitch sets a position, and returns the segments that gain or lose supply.
func (n *Network) MoveSwitch(index grid.SwitchIndex, isClosed bool) (changed []grid.SegmentIndex) {
	n.Closed[index] = isClosed
	sides := n.Model.Switches[index].Segments
	for side, far := range sides {
		if isClosed && n.IsLive(sides[1-side]) && !n.IsLive(far) || !isClosed && n.Supply[far] == index {
			n.VisitTree(far, index, func(segment grid.SegmentIndex, entry grid.SwitchIndex) {
				if n.Supply[segment], changed = grid.None, append(changed, segment); isClosed {
					n.Supply[segment] = entry
				}
			})
			break
		}
	}
	return changed
}

// FindArea returns the dead segments among seeds, and those that any switches join to them.
func (n *Network) FindArea(seeds ...grid.SegmentIndex) (area []grid.SegmentIndex) {
	isVisited := map[grid.SegmentIndex]bool{}
	var visit func(grid.SegmentIndex)
	visit = func(segment grid.SegmentIndex) {
		if !isVisited[segment] && !n.IsLive(segment) {
			isVisited[segment], area = true, append(area, segment)
			for _, index := range n.Model.Segments[segment].Switches {
				visit(n.Model.Switches[index].Across(segment))
			}
		}
	}
	for _, seed := range seeds {
		visit(seed)
	}
	return area
}

// TripProtection opens the nearest breaker or recloser above a live segment, and returns the segments that lose supply.
func (n *Network) TripProtection(segment grid.SegmentIndex) []grid.SegmentIndex {
	for !n.Model.Switches[n.Supply[segment]].IsProtective() {
		segment = n.Model.Switches[n.Supply[segment]].Across(segment)
	}
	return n.MoveSwitch(n.Supply[segment], false)
}

// IsClosed implements plan.View.
func (n *Network) IsClosed(index grid.SwitchIndex) bool { return n.Closed[index] }

// CanOpen implements plan.View.
func (n *Network) CanOpen(index grid.SwitchIndex) bool { return n.Model.Switches[index].Remote }

// CanOpenUnderLoad implements plan.View.
func (n *Network) CanOpenUnderLoad(index grid.SwitchIndex) bool { return n.CanOpen(index) }

// CanClose implements plan.View.
func (n *Network) CanClose(index grid.SwitchIndex) bool { return n.CanOpen(index) }

// CanEnergize implements plan.View.
func (n *Network) CanEnergize(segment grid.SegmentIndex) bool { return !n.Located[segment] }

// LoadScale implements plan.View.
func (n *Network) LoadScale(segment grid.SegmentIndex) float64 { return n.Scales[segment] }

// InterruptedScale implements plan.View.
func (n *Network) InterruptedScale(segment grid.SegmentIndex) float64 { return n.Scales[segment] }

// WarmScale implements plan.View.
func (n *Network) WarmScale(grid.SegmentIndex) float64 { return 1 }

// ForecastScales implements plan.View.
func (n *Network) ForecastScales() []float64 { return nil }
