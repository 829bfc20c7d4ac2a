package console

import (
	"fmt"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// addOrderAlarms raises an alarm for each switching order that is overdue.
func (s surveyor) addOrderAlarms() {
	for _, order := range s.current.ListOrders() {
		if !state.IsOverdue(order, s.takenAt.UnixMilli()) {
			continue
		}
		segments := state.ConvertIndexes[grid.SegmentIndex](order.Segments)
		feeder, segmentID := grid.FeederIndex(grid.None), ""
		if len(segments) > 0 { // A change of the model may have removed them all.
			feeder, segmentID = s.model.Segments[segments[0]].Feeder, s.model.SegmentID(segments[0])
		}
		s.addAlarm(feeder, &fenmarkv1.Alarm{
			Id: fmt.Sprint("order/", order.Id), Priority: medium, Kind: "order_overdue", Segment: segmentID,
			SinceUnixMs: state.GetDueWallMS(order), NextAction: advice.AdviseOnOrder(order),
			Text: fmt.Sprintf("The %s is open after its %v, and keeps automation out of %s", advice.NameOrder(order),
				fieldlink.FromMilliseconds(order.DurationMs), s.advisor.NameSegments(segments)),
		})
	}
}
