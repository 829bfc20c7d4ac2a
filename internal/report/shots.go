package report

import "time"

// MaxShotTime bounds the supply from a close onto a fault until its trip, with the error of both logged times.
const MaxShotTime = time.Second

// joinShots makes one interruption of those of a segment and an incident that only shots divide, as IEEE 1366 makes one
// event of a reclosing sequence. sorted is in the order of compareSegmentAndStart, and is overwritten.
func joinShots(sorted []Interruption) []Interruption {
	joined := sorted[:0]
	for _, next := range sorted {
		if len(joined) == 0 || !isDividedByShot(&joined[len(joined)-1], &next) {
			joined = append(joined, next)
			continue
		}
		last := &joined[len(joined)-1]
		last.End, last.IsOpen, last.Rest = next.End, next.IsOpen, next.Rest
		last.HeldFault = last.HeldFault || next.HeldFault
	}
	return joined
}

func isDividedByShot(earlier, later *Interruption) bool {
	return earlier.Segment == later.Segment && earlier.Incident == later.Incident && later.Incident != 0 &&
		!earlier.IsOpen && earlier.Rest == nil && !later.IsContinuation &&
		(later.Start-earlier.End).Abs() < MaxShotTime
}
