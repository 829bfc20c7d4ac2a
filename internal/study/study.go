package study

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"fenmark.example/fenmark/internal/grid"
)

// Row is the outcome of a fault on one segment.
type Row struct {
	Bus, Feeder string
	// FaultedKW is the load of the faulted segment, which no plan can restore.
	FaultedKW, RestoredKW, UnrestoredKW float64
	UnrestoredCustomers                 int
	OperationCount, TransferCount       int
	// Causes lists the distinct causes of the unrestored load.
	Causes []string
	// Detail explains the unrestored segment with the most load.
	Detail       string
	RejectedTies []string
}

// PlanEachFault plans for a fault on each segment in turn, on all cores. The rows
// are in order of feeder, and within a feeder from the breaker outward.
func PlanEachFault(ctx context.Context, model *grid.Model, o Options) ([]Row, error) {
	var segments []grid.SegmentIndex
	for _, feeder := range model.Feeders {
		segments = append(segments, feeder.Segments...)
	}
	rows := make([]Row, len(segments))
	errs := make([]error, runtime.GOMAXPROCS(0))
	var takenCount atomic.Int64
	var workers sync.WaitGroup
	for worker := range errs {
		workers.Go(func() {
			planner := NewPlanner(model, o)
			for errs[worker] == nil && ctx.Err() == nil {
				i := int(takenCount.Add(1)) - 1
				if i >= len(segments) {
					return
				}
				rows[i], errs[worker] = planner.studySegment(segments[i])
			}
		})
	}
	workers.Wait()
	return rows, errors.Join(append(errs, ctx.Err())...)
}

func (p *Planner) studySegment(index grid.SegmentIndex) (Row, error) {
	report, err := p.PlanFaults([]grid.SegmentIndex{index})
	if err != nil {
		return Row{}, err
	}
	segment := &p.model.Segments[index]
	row := Row{
		Bus: p.model.SegmentID(index), Feeder: p.model.Feeders[segment.Feeder].ID, FaultedKW: segment.KW,
		RestoredKW: report.RestoredKW, UnrestoredKW: report.UnrestoredKW, OperationCount: len(report.Steps),
	}
	for _, step := range report.Steps {
		if step.UnderLoad {
			row.TransferCount++
		}
	}
	var largestKW float64
	for i, unrestored := range report.Unrestored {
		row.UnrestoredCustomers += unrestored.Customers
		if !slices.Contains(row.Causes, unrestored.Cause) {
			row.Causes = append(row.Causes, unrestored.Cause)
		}
		if i == 0 || unrestored.KW > largestKW {
			largestKW, row.Detail, row.RejectedTies = unrestored.KW, unrestored.Detail, unrestored.RejectedTies
		}
	}
	return row, nil
}
