package evidence_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/switchio"
)

// buildTerminal returns the terminal on side of a closed switch that has lost voltage with one forward passage.
func buildTerminal(side int, hasTripped bool) evidence.Terminal {
	c := startCabinet()
	if hasTripped {
		c.event.Closed, c.event.Cause = false, switchio.CauseProtection
	}
	c.addEvent(time.Minute, false, switchio.Forward, true)
	now := c.event.Time + time.Second
	return evidence.Terminal{
		Side:            side,
		HasIndicator:    true,
		IsProtective:    hasTripped,
		ClosedUntil:     now,
		SupplyUntil:     now,
		ProtectionUntil: now,
		Report: &evidence.Report{
			Counters:     c.GetCounters(),
			SampledAt:    now,
			SampledAfter: now,
			ReceivedAt:   now,
		},
	}
}

func TestTwoTripsWithOneEntryLocateTheZoneBetween(t *testing.T) {
	exit := buildTerminal(0, true)
	exit.SupplyUntil, exit.ListBeyond = evidence.Never, func() []evidence.Terminal { return nil }
	z := evidence.Zone{Settings: settings, Terminals: []evidence.Terminal{buildTerminal(1, true), exit}}
	if actual := z.Assess(0, 0).Reason; actual != evidence.EntryLeftOver {
		t.Errorf("the reason is %v, expected %v", actual, evidence.EntryLeftOver)
	}
}

func TestSearchOfAMeshIsBounded(t *testing.T) {
	const maxCallCount = 1000
	for name, template := range map[string]evidence.Terminal{
		"reported": buildTerminal(1, false),
		"silent":   {IsSilent: true, HasIndicator: true, ClosedUntil: time.Hour, SupplyUntil: time.Hour},
	} {
		callCount := 0
		template.ListBeyond = func() []evidence.Terminal {
			if callCount++; callCount > maxCallCount {
				t.Fatalf("with %s switches, ListBeyond was called more than %d times", name, maxCallCount)
			}
			return []evidence.Terminal{template, template}
		}
		z := evidence.Zone{Settings: settings, Terminals: []evidence.Terminal{buildTerminal(1, false), template}}
		if actual := z.Assess(0, 0).Reason; actual == evidence.NoReason {
			t.Errorf("with %s switches, the reason is %v, expected a restriction", name, actual)
		}
	}
}

func TestRecloserProvesNothingBeforeItCanSenseItsTrip(t *testing.T) {
	for age, isClear := range map[time.Duration]bool{senseTime / 2: false, time.Second: true} {
		c := startCabinet()
		c.addEvent(time.Minute, false, switchio.NoPassage, true)
		now := c.event.Time + age
		report := &evidence.Report{Counters: c.GetCounters(), SampledAt: now, SampledAfter: now, ReceivedAt: now}
		recloser := evidence.Terminal{
			Side:         1,
			Segment:      1,
			Report:       report,
			HasIndicator: true,
			IsProtective: true,
			ClosedUntil:  now,
			SupplyUntil:  now,
		}
		silent := evidence.Terminal{Side: 1, HasIndicator: true, IsSilent: true, ClosedUntil: now, SupplyUntil: now}
		silent.ListBeyond = func() []evidence.Terminal { return []evidence.Terminal{recloser} }
		exit := evidence.Terminal{Report: report, HasIndicator: true, ClosedUntil: now, SupplyUntil: evidence.Never}
		z := evidence.Zone{Settings: settings, Terminals: []evidence.Terminal{silent, exit}}
		if actual := z.Assess(0, 0).Reason; (actual == evidence.NoReason) != isClear {
			t.Errorf("%v after the loss, the reason is %v, expected clear to be %t", age, actual, isClear)
		}
	}
}

func TestBreakerThatFlagsAndStaysLiveDoesNotClearACollapsedZone(t *testing.T) {
	for passage, isClear := range map[switchio.Direction]bool{switchio.NoPassage: true, switchio.Forward: false} {
		buildReport := func(isLive bool, passage switchio.Direction) *evidence.Report {
			c := startCabinet()
			c.addEvent(time.Minute, isLive, passage, true)
			now := c.event.Time + time.Second
			return &evidence.Report{Counters: c.GetCounters(), SampledAt: now, SampledAfter: now, ReceivedAt: now}
		}
		breaker := evidence.Terminal{
			Side: 1, Segment: 1, Report: buildReport(true, passage), HasIndicator: true, IsProtective: true,
			IsAtSource: true, ClosedUntil: time.Hour, SupplyUntil: time.Hour,
		}
		silentEntry := evidence.Terminal{
			Side: 1, FarSegment: 1, IsSilent: true, HasIndicator: true, ClosedUntil: time.Hour, SupplyUntil: time.Hour,
			ListBeyond: func() []evidence.Terminal { return []evidence.Terminal{breaker} },
		}
		exit := evidence.Terminal{
			Report: buildReport(false, switchio.NoPassage), HasIndicator: true, MayCollapse: true,
			ClosedUntil: time.Hour, SupplyUntil: evidence.Never,
		}
		z := evidence.Zone{Settings: settings, Terminals: []evidence.Terminal{silentEntry, exit}}
		if actual := z.Assess(0, 0).Reason; (actual == evidence.NoReason) != isClear {
			t.Errorf("with the passage %d at the breaker, the reason is %v", passage, actual)
		}
	}
}

// judgeByEntryWitness judges a zone of section 0 that has one exit, and a silent entry that a tripped breaker in
// witnessSection supplies.
func judgeByEntryWitness(witnessSection int) evidence.Reason {
	breaker, exit := buildTerminal(1, true), buildTerminal(0, false)
	breaker.Segment, breaker.Section, breaker.IsAtSource = 1, witnessSection, true
	exit.SupplyUntil, exit.ProtectionUntil = evidence.Never, time.Hour
	silentEntry := evidence.Terminal{
		Side: 1, FarSegment: 1, IsSilent: true, HasIndicator: true, ClosedUntil: time.Hour, SupplyUntil: time.Hour,
		ListBeyond: func() []evidence.Terminal { return []evidence.Terminal{breaker} },
	}
	z := evidence.Zone{Settings: settings, Terminals: []evidence.Terminal{silentEntry, exit}}
	return z.Assess(0, 0).Reason
}

func TestSwitchBeforeAFuseCountsNoEntries(t *testing.T) {
	for witnessSection, isClear := range []bool{true, false} {
		if actual := judgeByEntryWitness(witnessSection); (actual == evidence.NoReason) != isClear {
			t.Errorf("with the breaker in section %d, the reason is %v, expected clear to be %t",
				witnessSection, actual, isClear)
		}
	}
}
