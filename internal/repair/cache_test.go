package repair

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
)

// storm is a State that a test changes one element at a time.
type storm struct {
	State
	model                          *grid.Model
	isOpen, isInoperable, isTagged []bool
}

func newStorm(t *testing.T, feederCount int) *storm {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: feederCount, SwitchCount: 8 * feederCount, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	s := &storm{model: model, isTagged: make([]bool, len(model.Segments))}
	s.isOpen, s.isInoperable = make([]bool, len(model.Switches)), make([]bool, len(model.Switches))
	s.State = State{
		IsClosed:       func(sw grid.SwitchIndex) bool { return !s.isOpen[sw] && !model.Switches[sw].NormallyOpen },
		IsOperable:     func(sw grid.SwitchIndex) bool { return !s.isInoperable[sw] },
		IsTagged:       func(segment grid.SegmentIndex) bool { return s.isTagged[segment] },
		MeasuredScales: map[grid.SegmentIndex]float64{}, ColdFactors: map[grid.SegmentIndex]float64{},
		NeedsLineTest: map[grid.SegmentIndex]bool{}, RestrictedFeeders: map[grid.FeederIndex]bool{},
	}
	return s
}

func (s *storm) addFault(segment grid.SegmentIndex) {
	if !slices.ContainsFunc(s.Faults, func(fault []grid.SegmentIndex) bool { return fault[0] == segment }) {
		s.Faults = append(s.Faults, []grid.SegmentIndex{segment})
		for _, sw := range s.model.Segments[segment].Switches {
			s.isOpen[sw] = true
		}
	}
}

func TestCachedPlansGiveTheRankingOfANewRanker(t *testing.T) {
	for seed := range uint64(4) {
		s, random := newStorm(t, 8), rand.New(rand.NewPCG(seed, 0))
		ranker := NewRanker(s.model)
		for step := range 100 {
			feeder := grid.FeederIndex(random.IntN(len(s.model.Feeders)))
			segments := s.model.Feeders[feeder].Segments
			switch segment, sw := segments[random.IntN(len(segments))], random.IntN(len(s.isOpen)); random.IntN(9) {
			case 0, 1:
				if s.addFault(segment); len(s.Faults) > 6 {
					for _, sw := range s.model.Segments[s.Faults[0][0]].Switches {
						s.isOpen[sw] = false
					}
					faults := s.Faults[1:]
					s.Faults = nil
					for _, fault := range faults {
						s.addFault(fault[0])
					}
				}
			case 2:
				s.isInoperable[sw] = !s.isInoperable[sw]
			case 3:
				s.isTagged[segment] = !s.isTagged[segment]
			case 4:
				s.MeasuredScales[segment] = 4 * random.Float64()
			case 5:
				s.ColdFactors[segment] = 4 * random.Float64()
			case 6:
				s.NeedsLineTest[segment] = !s.NeedsLineTest[segment]
			case 7:
				s.RestrictedFeeders[feeder] = !s.RestrictedFeeders[feeder]
			case 8:
				s.LoadScale = 0.5 + random.Float64()
			}
			if actual, expected := ranker.RankFaults(s.State),
				NewRanker(s.model).RankFaults(s.State); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d, step %d: the ranking is %v, expected %v", seed, step, actual, expected)
			}
		}
	}
}

func TestCachedPlansFollowTheAllowancesAndTheRecloseFactor(t *testing.T) {
	s, random := newStorm(t, 8), rand.New(rand.NewPCG(1, 0))
	ranker := NewRanker(s.model)
	for _, feeder := range s.model.Feeders[:4] {
		s.addFault(feeder.Segments[0])
	}
	var totalKW float64
	for _, segment := range s.model.Segments {
		totalKW += segment.KW
	}
	s.AllowancesKW = map[grid.SourceIndex]float64{}
	for step := range 60 {
		switch source := grid.SourceIndex(random.IntN(len(s.model.Sources)+1) - 1); random.IntN(4) {
		case 0:
			delete(s.AllowancesKW, source)
		case 1:
			s.RecloseFactor = 1 + random.Float64()
		default:
			s.AllowancesKW[source] = totalKW * random.Float64()
		}
		if actual, expected := ranker.RankFaults(s.State),
			NewRanker(s.model).RankFaults(s.State); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("step %d: the ranking is %v, expected %v", step, actual, expected)
		}
	}
}

func TestSearchesAfterOneFaultDoNotGrowWithTheOpenFaults(t *testing.T) {
	const maxSearchCount = 60
	s := newStorm(t, 1600)
	for feeder := 4; feeder < len(s.model.Feeders); feeder += 4 {
		s.addFault(s.model.Feeders[feeder].Segments[1])
	}
	ranker := NewRanker(s.model)
	ranker.RankFaults(s.State)
	firstCount := ranker.searchCount
	if ranker.RankFaults(s.State); ranker.searchCount != firstCount || firstCount < len(s.Faults) {
		t.Fatalf("two equal rankings made %d and %d searches, expected none in the second", firstCount,
			ranker.searchCount-firstCount)
	}
	s.addFault(s.model.Feeders[0].Segments[1])
	if ranker.RankFaults(s.State); ranker.searchCount-firstCount > maxSearchCount {
		t.Errorf("one more fault took %d searches, expected at most %d", ranker.searchCount-firstCount, maxSearchCount)
	}
}
