package report

// joinOverlaps merges each interruption into an earlier one of its segment that was still in progress, as when a blown
// fuse is found after an outage of its trunk. sorted is in the order of compareSegmentAndStart, and is overwritten.
func (r *Report) joinOverlaps(sorted []Interruption) []Interruption {
	joined := sorted[:0]
	for _, next := range sorted {
		if len(joined) == 0 || joined[len(joined)-1].Segment != next.Segment {
			joined = append(joined, next)
			continue
		}
		last := &joined[len(joined)-1]
		switch lastEnd := r.getWhole(*last).End; {
		case next.IsContinuation && last.Rest != nil: // It continues last.
			joined = append(joined, next)
			continue
		case next.Start < lastEnd && r.getWhole(next).End <= lastEnd && (next.Rest == nil || last.Rest == nil):
		case next.Start < lastEnd-MaxShotTime && last.Rest == nil: // A shorter overlap is an error of the logged times.
			last.End, last.IsOpen, last.Rest = next.End, next.IsOpen, next.Rest
		default:
			joined = append(joined, next)
			continue
		}
		last.HeldFault = last.HeldFault || next.HeldFault && next.Incident == last.Incident
	}
	return joined
}
