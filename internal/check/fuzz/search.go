package fuzz

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"fenmark.example/fenmark/internal/check/audit"
)

// Search is a range of seeds to run.
type Search struct {
	// HasDNP3Devices puts the switches of each drawn case behind adapters.
	HasDNP3Devices       bool
	FirstSeed, SeedCount uint64
	// Workers is the number of cases that run at once; at least 1.
	Workers int
	// Excluded lists features that are never drawn.
	Excluded []string
	// IsSingleFault selects DrawSingleFault instead of Draw.
	IsSingleFault bool
	// IsOrdinary selects DrawOrdinary instead of Draw.
	IsOrdinary bool
	// HasPractices adds practiceFeatures.
	HasPractices bool
	// Required lists features that are drawn in every case.
	Required []string
	// MaxFailures, unless 0, stops the search early once that many seeds have failed.
	MaxFailures int
	// OnProgress, if set, is called after each case, by one goroutine at a time.
	OnProgress func(*Report)
}

// FailedSeed is a seed and the most severe failure of its case.
type FailedSeed struct {
	Seed uint64
	Failure
	// Kinds lists the distinct kinds of all of its failures.
	Kinds []string
}

// Report is the result of a search.
type Report struct {
	SeedCount uint64
	// Failures ascend by seed.
	Failures []FailedSeed
	// Counters sums virtual.Result.Counters over the cases.
	Counters map[string]uint64
}

// Run plays the seeds. If ctx ends, it returns the report so far with the error.
func (s *Search) Run(ctx context.Context) (*Report, error) {
	var (
		report   = &Report{Counters: map[string]uint64{}}
		mutex    sync.Mutex
		started  uint64
		firstErr error
		workers  sync.WaitGroup
	)
	takeSeed := func() (uint64, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if started == s.SeedCount || firstErr != nil || s.MaxFailures > 0 && len(report.Failures) >= s.MaxFailures {
			return 0, false
		}
		started++
		return s.FirstSeed + started - 1, true
	}
	for range s.Workers {
		workers.Go(func() {
			for seed, ok := takeSeed(); ok; seed, ok = takeSeed() {
				outcome, err := s.runSeed(ctx, seed)
				mutex.Lock()
				if firstErr = cmp.Or(firstErr, err); err == nil {
					report.addOutcome(seed, outcome)
					if s.OnProgress != nil {
						s.OnProgress(report)
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(report.Failures, func(a, b FailedSeed) int { return cmp.Compare(a.Seed, b.Seed) })
	return report, firstErr
}

// DrawCase returns the case that the search plays for a seed.
func (s *Search) DrawCase(seed uint64) (*Case, error) {
	drawn, err := drawFeatures(seed, s.Excluded, func(f feature) float64 {
		switch {
		case !s.HasDNP3Devices && isDeviceFeature(f.name):
			return 0
		case slices.Contains(s.Required, f.name):
			return 1
		case s.IsSingleFault:
			return f.singleFaultProbability
		case !s.IsOrdinary && IsOrdinaryFeature(f.name), !s.HasPractices && IsPracticeFeature(f.name):
			return 0
		}
		return f.probability
	})
	if err == nil && s.HasDNP3Devices {
		drawn.Model, err = drawn.Scenario.ConvertToDNP3(drawn.Model)
	}
	return drawn, err
}

func (s *Search) runSeed(ctx context.Context, seed uint64) (*Outcome, error) {
	drawn, err := s.DrawCase(seed)
	if err != nil {
		return nil, fmt.Errorf("draw seed %d: %w", seed, err)
	}
	return drawn.Run(ctx)
}

func (r *Report) addOutcome(seed uint64, outcome *Outcome) {
	r.SeedCount++
	for name, value := range outcome.Counters {
		r.Counters[name] += value
	}
	if outcome.Failure != nil {
		var kinds []string
		for _, failure := range outcome.Failures {
			kinds = append(kinds, failure.Kind)
		}
		slices.Sort(kinds)
		r.Failures = append(r.Failures, FailedSeed{seed, *outcome.Failure, slices.Compact(kinds)})
	}
}

// GroupFailures returns the failures by class, the most frequent class first.
func (r *Report) GroupFailures() [][]FailedSeed {
	var groups [][]FailedSeed
	indexByClass := map[string]int{}
	for _, failed := range r.Failures {
		class := failed.Classify()
		if _, isKnown := indexByClass[class]; !isKnown {
			indexByClass[class] = len(groups)
			groups = append(groups, nil)
		}
		groups[indexByClass[class]] = append(groups[indexByClass[class]], failed)
	}
	slices.SortStableFunc(groups, func(a, b []FailedSeed) int { return len(b) - len(a) })
	return groups
}

// CountUndecidable returns the number of cases with an undecidable segment, by its kind.
func (r *Report) CountUndecidable() map[string]uint64 {
	counts := map[string]uint64{}
	for name, count := range r.Counters {
		if kind, isUndecidable := strings.CutPrefix(name, undecidableCounterPrefix); isUndecidable {
			counts[kind] = count
		}
	}
	return counts
}

// CountFailures returns the number of failed seeds for each promise, and for each kind of failure that has no promise.
// A seed counts once for each kind that it has.
func (r *Report) CountFailures() map[string]uint64 {
	counts := map[string]uint64{}
	for _, failed := range r.Failures {
		for _, name := range failed.Kinds {
			if promise := audit.Kind(name).GetPromise(); promise != 0 {
				name = fmt.Sprintf("promise %d (%s)", promise, name)
			}
			counts[name]++
		}
	}
	return counts
}
