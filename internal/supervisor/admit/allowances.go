package admit

import (
	"fmt"
	"math"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
)

// Allowances is the part of a View that describes the load allowances.
// They count the customers' load at its LoadScale, without losses or generation.
type Allowances interface {
	// GetAllowanceKW returns that of a source or, with grid.None, of the whole utility. It may be +Inf.
	GetAllowanceKW(grid.SourceIndex) float64
	// GetUtilityKW returns the load that may be connected in the whole utility once these segments are energized.
	GetUtilityKW([]grid.SegmentIndex) float64
}

// SumSourceKW returns the load that the closed switches of s join to source.
func (c *Checker) SumSourceKW(s limits.State, source grid.SourceIndex) (kw float64) {
	for _, segment := range c.walker.ListSuppliedSegments(s.IsClosed, c.model.Sources[source].Segment) {
		kw += max(0, c.model.Segments[segment].KW) * s.LoadScale(segment)
	}
	return kw
}

// checkAllowances checks the state after a close that energizes segments from source.
func (c *Checker) checkAllowances(after View, source grid.SourceIndex, segments []grid.SegmentIndex) error {
	if allowedKW := after.GetAllowanceKW(source); !math.IsInf(allowedKW, 1) {
		if kw := c.SumSourceKW(after, source); kw > allowedKW {
			return fmt.Errorf("source %s would supply %.0f kW, above its allowance of %.0f kW",
				c.model.Sources[source].ID, kw, allowedKW)
		}
	}
	if allowedKW := after.GetAllowanceKW(grid.None); !math.IsInf(allowedKW, 1) {
		if kw := after.GetUtilityKW(segments); kw > allowedKW {
			return fmt.Errorf("the utility would supply %.0f kW, above its allowance of %.0f kW", kw, allowedKW)
		}
	}
	return nil
}
