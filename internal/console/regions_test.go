package console

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/changes"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// loseGrid returns the index of a state in which every source is lost, and every feeder dead.
func loseGrid(model *grid.Model, areBreakersOpen bool) *feederIndex {
	entry := &statepb.Entry{Policy: &statepb.Policy{}}
	for index, source := range model.Sources {
		incident := uint64(100 + index)
		entry.Segments = append(entry.Segments, &statepb.Segment{
			Index: int32(source.Segment), SourceLoss: &statepb.SourceLoss{Incident: incident, Lasting: true},
		})
		for _, feeder := range source.Feeders {
			if areBreakersOpen {
				entry.Switches = append(entry.Switches, &statepb.Switch{Index: int32(model.Feeders[feeder].Breaker)})
			}
			for _, segment := range model.Feeders[feeder].Segments {
				entry.Segments = append(entry.Segments, &statepb.Segment{
					Index: int32(segment), Dead: true, Incident: incident, Origin: statepb.Origin_ORIGIN_SOURCE,
				})
			}
		}
	}
	current := state.Restore(model, 0, 1, entry)
	return newFeederIndex(current, changes.NewTracker(current))
}

func TestCostOfARefreshInALostGridDoesNotGrowWithTheGrid(t *testing.T) {
	model := generateModel(t, 2000)
	index, input := loseGrid(model, true), surveyInput{links: &linkSurvey{model: model}, wallTime: time.UnixMilli(1e6)}
	index.rollingCount = 0
	countSurveys := func(entry *statepb.Entry) int {
		index.tracker.NoteEntry(entry)
		index.current.Apply(0, entry)
		index.surveyCount = 0
		index.refreshFeeders(input)
		return index.surveyCount
	}
	countSurveys(&statepb.Entry{})
	const maxCount = 100
	breaker := &statepb.Switch{Index: int32(model.Feeders[7].Breaker), Stuck: true}
	if count := countSurveys(&statepb.Entry{Switches: []*statepb.Switch{breaker}}); count == 0 || count > maxCount {
		t.Errorf("a change of one switch surveys %d feeders, expected 1 to %d", count, maxCount)
	}
	allowances := []*statepb.Allowance{{Source: model.Sources[0].ID, Kw: 1000}}
	if count := countSurveys(&statepb.Entry{Policy: &statepb.Policy{Allowances: allowances}}); count != 0 {
		t.Errorf("an allowance surveys %d feeders, expected 0", count)
	}
}

func TestMinuteOfABatteryRenewsOnlyItsOwnFeeder(t *testing.T) {
	model := generateModel(t, 40)
	index := loseGrid(model, true)
	index.rollingCount = 0
	var parts []*feederSurvey
	for _, remaining := range []time.Duration{20 * time.Minute, 19 * time.Minute} {
		links := &linkSurvey{model: model, lowBatteries: []battery{{model.Feeders[7].Breaker, remaining}}}
		index.surveyCount = 0
		parts = index.refreshFeeders(surveyInput{links: links, wallTime: time.UnixMilli(1e6)})
	}
	if text := formatSurvey(parts[7]); index.surveyCount != 1 || !strings.Contains(text, "(19 min)") {
		t.Errorf("%d feeders were surveyed, expected 1 with 19 min; it has\n%s", index.surveyCount, text)
	}
}

func TestNoFeederIsSurveyedForTheLeaderWhileNoneNeedsIt(t *testing.T) {
	var s Service // It has no host and no recorder, so a survey would panic.
	s.lastSurvey.Store(&survey{takenAt: time.Now().Add(time.Hour)})
	if answers, err := s.queryLeader(t.Context(), nil); len(answers) > 0 || err != nil {
		t.Errorf("the answers are %v with the error %v, expected none", answers, err)
	}
}

// The models have about as many segments as the largest whole region, so that the changes cross that limit both ways.
func TestIndexOfALostGridAgreesWithAWholeSurveyAfterEachChange(t *testing.T) {
	models := []*grid.Model{generateModel(t, 24), generateModel(t, 84), generateOrdinaryModel(t, 16)}
	for seed := range uint64(6) {
		index := loseGrid(models[seed%3], true)
		checkIndexUnderChanges(t, seed, 100, changeSource{rand.New(rand.NewPCG(seed, 1)), index, surveyInput{
			cluster: &fenmarkv1.ClusterView{}, links: &linkSurvey{model: index.model}, wallTime: time.UnixMilli(1e6),
		}})
	}
}

// The end of a hold joins two regions, and the far members of the smaller one border no changed feeder.
func TestRegionThatBecomesPartOfALargeOneIsSurveyedAgain(t *testing.T) {
	const smallFeederCount = 48
	model := generateModel(t, 300)
	index, input := loseGrid(model, true), surveyInput{links: &linkSurvey{model: model}, wallTime: time.UnixMilli(1e6)}
	index.rollingCount = 0
	holds := &statepb.Entry{}
	for sw, device := range model.Switches {
		isInSmall := func(side grid.Side) bool { return model.Segments[device.Segments[side]].Feeder < smallFeederCount }
		if device.NormallyOpen && isInSmall(grid.From) != isInSmall(grid.To) {
			holds.Switches = append(holds.Switches, &statepb.Switch{Index: int32(sw), Held: true})
		}
	}
	for _, entry := range []*statepb.Entry{holds, {Switches: []*statepb.Switch{{Index: holds.Switches[0].Index}}}} {
		index.tracker.NoteEntry(entry)
		index.current.Apply(0, entry)
		actual := index.refreshFeeders(input)
		for feeder, expected := range newFeederIndex(index.current, index.tracker).refreshFeeders(input) {
			if !isSameSurvey(actual[feeder], expected) {
				t.Fatalf("feeder %d has\n%s\nexpected\n%s", feeder, formatSurvey(actual[feeder]), formatSurvey(expected))
			}
		}
	}
}

func BenchmarkWholeSurveyOfALostGrid(b *testing.B) {
	model := generateOrdinaryModel(b, 2000)
	for name, areBreakersOpen := range map[string]bool{"open": true, "closed and silent": false} {
		index, links := loseGrid(model, areBreakersOpen), &linkSurvey{model: model}
		for _, sw := range index.controllers {
			if !areBreakersOpen {
				links.silent = append(links.silent, silentController{sw, time.Minute})
			}
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				index.parts = nil
				index.refreshFeeders(surveyInput{links: links, wallTime: time.UnixMilli(1e6)})
			}
		})
	}
}
