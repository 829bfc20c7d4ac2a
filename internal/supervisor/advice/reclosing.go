package advice

import (
	"fmt"

	"fenmark.example/fenmark/internal/grid"
)

// CauseReclosing is that of a segment which protection may still supply by a reclose.
const CauseReclosing = "reclosing"

// explainReclosing returns the reason of a dead segment behind a reporting switch in its dead time, or nil.
func (a *Advisor) explainReclosing(segment grid.SegmentIndex) *Reason {
	for _, sw := range a.walker.FindSupplyPath(a.current.MayBeClosed, segment) {
		if a.current.MayReclose(sw) && a.isReporting(sw) {
			return &Reason{
				Cause: CauseReclosing, Detail: fmt.Sprintf("%s has tripped, and may reclose", a.model.Switches[sw].ID),
				NextAction: Advise("%s", leaderAdvice[CauseReclosing]),
			}
		}
	}
	return nil
}
