package console

import (
	"fmt"
	"math"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

func (s surveyor) surveySources() {
	for source := range grid.SourceIndex(len(s.model.Sources)) {
		described := &fenmarkv1.GetSubstationResponse_Source{
			Id: s.model.Sources[source].ID, Lost: s.current.IsSourceLost(source),
		}
		if kw := s.current.GetAllowanceKW(source); !math.IsInf(kw, 1) {
			described.AllowanceKw = &kw
		}
		s.sources = append(s.sources, described)
	}
}

// addSourceAlarm raises alarm on the substation of source, and returns that substation's summary.
func (s surveyor) addSourceAlarm(source grid.SourceIndex, alarm *fenmarkv1.Alarm) *fenmarkv1.AreaSummary {
	summary := s.getSubstationSummary(s.model.Sources[source].Substation)
	alarm.Substation = summary.Id
	s.addAlarm(grid.None, alarm)
	raisePriority(summary, alarm.Priority)
	return summary
}

// addSourceAlarms raises one alarm for each source that is lost or awaits a return to normal, and for each allowance.
// That of a lost source counts only the customers of its own bus.
func (s surveyor) addSourceAlarms() {
	for _, lost := range s.advisor.ListLostSources() {
		source := s.model.SourceByID[lost.Source]
		bus := &s.model.Segments[s.model.Sources[source].Segment]
		s.addSourceAlarm(source, &fenmarkv1.Alarm{
			Id: "source/" + lost.Source, Priority: high, Kind: advice.CauseSourceLost, Incident: lost.Incident,
			Customers: int32(bus.Customers), SinceUnixMs: lost.SinceUnixMs, Text: lost.Text, NextAction: lost.NextAction,
		}).CustomersOut += int32(bus.Customers)
		s.overview.CustomersOut += int32(bus.Customers)
		s.overview.KwOut += bus.KW
	}
	hasLiveOpen := func(feeder grid.FeederIndex) bool { return s.parts[feeder].hasLiveOpen }
	for source := range grid.SourceIndex(len(s.model.Sources)) {
		if !slices.ContainsFunc(s.model.Sources[source].Feeders, hasLiveOpen) {
			continue // The advice would visit every switch of the source, and find none.
		}
		if text, action := s.advisor.AdviseOnReturnedSource(source); action != nil {
			s.addSourceAlarm(source, &fenmarkv1.Alarm{
				Id:          "returned/" + s.model.Sources[source].ID,
				Priority:    medium,
				Kind:        "source_returned",
				Text:        text,
				NextAction:  action,
				SinceUnixMs: s.current.GetSourceLoss(source).ReturnedWallMs,
			})
		}
	}
	for _, allowance := range s.current.Policy().Allowances {
		alarm := &fenmarkv1.Alarm{
			Id: "allowance/" + allowance.Source, Priority: medium, Kind: "allowance",
			Text: fmt.Sprintf("A load allowance of %s kW limits %s",
				advice.FormatKW(allowance.Kw), advice.NameSupplier(allowance.Source)),
			NextAction: advice.AdviseOnAllowance(allowance.Source),
		}
		if allowance.Source == "" {
			s.addAlarm(grid.None, alarm)
		} else {
			s.addSourceAlarm(s.model.SourceByID[allowance.Source], alarm)
		}
	}
}
