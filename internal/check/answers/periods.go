package answers

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// forever is later than every time in a trace, and safe to add a duration to.
const forever = time.Duration(1 << 61)

// period includes both of its ends.
type period struct{ start, end time.Duration }

func (p period) widen(margin time.Duration) period { return period{p.start - margin, p.end + margin} }

func (p period) overlaps(other period) bool { return p.start <= other.end && other.start <= p.end }

// periods is in no order, and its elements may overlap.
type periods []period

func (list periods) overlaps(p period) bool { return slices.ContainsFunc(list, p.overlaps) }

// covers reports that one element contains all of p.
func (list periods) covers(p period) bool {
	return slices.ContainsFunc(list, func(own period) bool { return own.start <= p.start && p.end <= own.end })
}

// subtract returns the parts of list that are further than margin from every element of removed.
func (list periods) subtract(removed periods, margin time.Duration) periods {
	for _, cut := range removed {
		cut = cut.widen(margin)
		if !list.overlaps(cut) {
			continue
		}
		var rest periods
		for _, p := range list {
			if p.start < cut.start {
				rest = append(rest, period{p.start, min(p.end, cut.start)})
			}
			if p.end > cut.end {
				rest = append(rest, period{max(p.start, cut.end), p.end})
			}
		}
		list = rest
	}
	return list
}

// setActive begins a period at the time at, or ends the last one, unless list is in that state already.
func (list *periods) setActive(at time.Duration, isActive bool) {
	switch last := len(*list) - 1; {
	case isActive == (last >= 0 && (*list)[last].end == forever):
	case isActive:
		*list = append(*list, period{at, forever})
	default:
		(*list)[last].end = at
	}
}

// String implements fmt.Stringer.
func (list periods) String() string {
	texts := make([]string, len(list))
	for index, p := range list {
		texts[index] = fmt.Sprintf("%.2f-%.2f", p.start.Seconds(), p.end.Seconds())
	}
	return "[" + strings.Join(texts, " ") + "]"
}
