package soak

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

const (
	// sweepDuration is the end of a run in which the driver asks about every switch.
	sweepDuration = time.Second
	// minKnownShare is the share of the switches with a controller that promise 7 does not allow to be unknown.
	minKnownShare = 0.95
)

// checkFinalState checks that after every failure has ended, the reported
// positions are the plant's. The auditor alone would accept a refused sweep.
func (r *Report) checkFinalState(model *grid.Model, records []trace.Record, end time.Duration) {
	actual, reported := map[string]trace.Position{}, map[string]trace.Position{}
	for _, s := range model.Network().Switches {
		actual[s.ID] = trace.PositionOf(!s.NormallyOpen)
	}
	for _, record := range records {
		if record.Type == trace.TypeSwitch {
			actual[record.Switch] = record.Position
		}
		if record.Type == trace.TypeQuery && record.SentT >= end-sweepDuration {
			for _, answer := range record.Switches {
				reported[answer.Switch] = answer.Position
			}
		}
	}
	remoteCount := 0
	for _, device := range model.Switches {
		if !device.Remote {
			continue
		}
		if remoteCount++; reported[device.ID] == actual[device.ID] {
			r.FinalPositions++
		}
	}
	if len(reported) < len(actual) || float64(r.FinalPositions) < minKnownShare*float64(remoteCount) {
		r.addViolation(FinalStateWrong, end, "the final sweep covers %d of %d switches, and %d positions match the plant; expected all, and at least %g%%",
			len(reported), len(actual), r.FinalPositions, 100*minKnownShare)
	}
}
