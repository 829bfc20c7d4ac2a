package audit

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/generate"
)

// buildLostGrid returns a generated loss and return of the grid. Every breaker opens. After the return, random
// sectionalizers and fuses open by protection, and most breakers close, whatever the allowance.
func buildLostGrid(t *testing.T, feederCount int, seed uint64) *runData {
	t.Helper()
	options := generate.NetworkOptions{Family: generate.FamilyOrdinary, FeederCount: feederCount, Seed: seed}
	options.SwitchCount = options.GetDefaultSwitchCount()
	network, err := generate.Network(options)
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	stormOptions := generate.GetWeatherOptions(generate.KindGridReturn)
	stormOptions.Seed, stormOptions.ReplicaFailureCount = seed, 0
	played, err := generate.Storm(model, stormOptions)
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	drawTime := func(start, length time.Duration) time.Duration {
		return start + time.Duration(random.Int64N(int64(length)))
	}
	records := []trace.Record{{T: played.Duration(), Type: trace.TypeEnd}}
	addMove := func(at time.Duration, index grid.SwitchIndex, position trace.Position, cause trace.Cause) {
		records = append(records, trace.Record{T: at, CommandT: at, Type: trace.TypeSwitch, Epoch: uint64(at),
			Switch: model.Switches[index].ID, Position: position, Cause: cause})
	}
	for index, event := range played.Events {
		start, end := scenario.Seconds(event.AtS), scenario.Seconds(event.AtS+event.ForS)
		switch event.Type {
		case scenario.Operator:
			records = append(records,
				trace.Record{T: drawTime(start, time.Second), SentT: start, Type: trace.TypeOperator, Event: index})
		case scenario.ControllerKill:
			records = append(records, trace.Record{T: start, Type: trace.TypeFailureStart, Event: index},
				trace.Record{T: end, Type: trace.TypeFailureEnd, Event: index})
		case scenario.SourceLoss:
			for _, id := range event.Sources {
				records = append(records,
					trace.Record{T: drawTime(start, time.Second), Type: trace.TypeSource, Source: id},
					trace.Record{T: end, Type: trace.TypeSource, Source: id, Live: true})
				for _, feeder := range model.Sources[model.SourceByID[id]].Feeders {
					breaker, segments := model.Feeders[feeder].Breaker, model.Feeders[feeder].Segments
					addMove(drawTime(start+6*time.Second, time.Second), breaker, trace.Open, trace.CauseCommand)
					if random.IntN(10) > 0 {
						addMove(drawTime(end, 20*time.Second), breaker, trace.Closed, trace.CauseCommand)
					}
					if other := model.Segments[segments[random.IntN(len(segments))]].Switches[0]; other != breaker {
						addMove(drawTime(end, 40*time.Second), other, trace.Open, trace.CauseProtection)
					}
				}
			}
		}
	}
	return newRunData(model, played, trace.Merge(records), &Summary{})
}

func TestPathCacheChangesNoResult(t *testing.T) {
	cached, uncached := buildLostGrid(t, 24, 1), buildLostGrid(t, 24, 1)
	uncached.skipsPathCache = true
	actual, expected := checkRun(cached), checkRun(uncached)
	if len(expected.OutageSamples) == 0 || len(expected.Blocked) == 0 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("restore_s = %+v, expected %+v, equal summaries, and some segments blocked",
			actual.RestoreS, expected.RestoreS)
	}
}

func TestBoundedEvaluationsExcuseNoMoreTime(t *testing.T) {
	bounded, full := buildLostGrid(t, 36, 3), buildLostGrid(t, 36, 3)
	bounded.isWidespreadLoss = true
	actual, expected := checkRun(bounded), checkRun(full)
	if len(actual.OutageSamples) != len(expected.OutageSamples) || actual.StrandedKW != expected.StrandedKW ||
		len(actual.Violations) != len(expected.Violations) || len(expected.OutageSamples) == 0 {
		t.Fatalf("%d samples, %g kW stranded and %d violations, expected %d, %g and %d",
			len(actual.OutageSamples), actual.StrandedKW, len(actual.Violations),
			len(expected.OutageSamples), expected.StrandedKW, len(expected.Violations))
	}
	for i, sample := range actual.OutageSamples {
		excess := sample.RestoreS - expected.OutageSamples[i].RestoreS
		if excess < 0 || excess > lateRecheckPeriod.Seconds() {
			t.Errorf("sample = %+v, expected %+v or up to one recheck period more", sample, expected.OutageSamples[i])
		}
	}
}

func TestBoundedEvaluationsTakeLinearWork(t *testing.T) {
	countPerFeeder := func(feederCount int, isInformed bool) int {
		d := buildLostGrid(t, feederCount, 4)
		d.records = slices.DeleteFunc(d.records, func(record trace.Record) bool { // No controller returns.
			return record.Type == trace.TypeFailureEnd || record.Type == trace.TypeSwitch && record.T > time.Minute
		})
		d = newRunData(d.model, d.scenario, d.records, d.summary)
		d.isWidespreadLoss = true
		r := newMeasuringReplay(d)
		r.isInformed, r.isSelected = isInformed, func(int, grid.SegmentIndex) bool { return true }
		r.playRecords()
		return r.collectedCount / feederCount
	}
	for _, isInformed := range []bool{false, true} {
		if small, large := countPerFeeder(60, isInformed), countPerFeeder(360, isInformed); large > 2*small {
			t.Errorf("isInformed=%t: %d segments collected for each of 360 feeders, expected at most twice the %d of 60",
				isInformed, large, small)
		}
	}
}

func TestLossIsWidespreadOnlyAtOneTime(t *testing.T) {
	together := slices.Repeat([]sourceLoss{{interval: interval{0, time.Minute}}}, widespreadLossCount+1)
	inTurn := append(slices.Clone(together[1:]), sourceLoss{interval: interval{time.Hour, forever}})
	for _, c := range []struct {
		name        string
		sourceCount int
		losses      []sourceLoss
		expected    bool
	}{
		{"together", 400, together, true},
		{"too few", 400, together[1:], false},
		{"too small a share", 404, together, false},
		{"in turn", 400, inTurn, false},
	} {
		model := &grid.Model{Sources: make([]grid.Source, c.sourceCount)}
		if actual := hasWidespreadLoss(model, c.losses); actual != c.expected {
			t.Errorf("%s: hasWidespreadLoss = %t, expected %t", c.name, actual, c.expected)
		}
	}
}
