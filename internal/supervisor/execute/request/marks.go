package request

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// recordMark records the position of a switch with no controller. It must precede the change of an order of sw.
func (h *Handler) recordMark(sw grid.SwitchIndex, isClosed bool) {
	wasClosed := h.Draft.IsClosed(sw)
	h.observer.MarkPosition(sw, isClosed)
	if wasClosed && !isClosed {
		h.narrowFailedTests(sw)
	}
}

// narrowFailedTests follows an open mark, which may be late. A failed line test is then certain to have passed sw only
// if an order declared the open after that test. Otherwise a test of the near side alone may be a repeat.
func (h *Handler) narrowFailedTests(sw grid.SwitchIndex) {
	sides := h.Model.Switches[sw].Segments
	for _, logged := range h.Draft.FailedTestsOf(sides[grid.From]) {
		isCertain := func(segment grid.SegmentIndex) bool { return slices.Contains(logged.Certain, int32(segment)) }
		isDeclared := h.Draft.IsOrdered(sw) && h.Draft.FindSwitchOrder(sw).OpenedMs > logged.ReleasedMs
		if isDeclared || !isCertain(sides[grid.From]) || !isCertain(sides[grid.To]) {
			continue
		}
		near := h.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
			return other != sw && isCertain(far)
		}, grid.SegmentIndex(logged.Segments[0])).Segments
		test := logged.CloneVT()
		test.Certain = slices.DeleteFunc(test.Certain, func(segment int32) bool {
			return !slices.Contains(near, grid.SegmentIndex(segment))
		})
		h.Draft.PutFailedTest(test)
		h.WakeSegments(test.Segments)
	}
}
