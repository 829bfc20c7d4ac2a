package execute

import "fenmark.example/fenmark/internal/grid"

// ListLimitedSegments is restore.Restorer.ListLimitedSegments.
func (l *Leader) ListLimitedSegments() []grid.SegmentIndex { return l.restorer.ListLimitedSegments() }

// ReplanIdleAreas is restore.Restorer.ReplanIdleAreas.
func (l *Leader) ReplanIdleAreas() error { return l.restorer.ReplanIdleAreas() }
