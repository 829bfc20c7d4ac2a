package console

import (
	"regexp"
	"slices"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// filterTerm matches one term of a filter: the id of a tag or a plan with its noun, or else a word.
var filterTerm = regexp.MustCompile(`(?:tag|plan) \d+\b|[^ ]+`)

// eventFilter holds one lower-case pattern for each term of ListEventsRequest.filter.
type eventFilter []*regexp.Regexp

// parseEventFilter matches numbers whole, so that "f1-b1" does not select f1-b19, nor "tag 3" tag 130.
func parseEventFilter(text string) (filter eventFilter) {
	const digits = "0123456789"
	for _, term := range filterTerm.FindAllString(strings.Join(strings.Fields(strings.ToLower(text)), " "), -1) {
		pattern := regexp.QuoteMeta(term)
		if strings.TrimLeft(term, digits) != term {
			pattern = `(?:^|\D)` + pattern
		}
		if strings.TrimRight(term, digits) != term {
			pattern += `(?:\D|$)`
		}
		filter = append(filter, regexp.MustCompile(pattern))
	}
	return filter
}

// matchesEvent reports whether the text and the reason of event hold every term.
func (f eventFilter) matchesEvent(event *fenmarkv1.Event) bool {
	if len(f) == 0 {
		return true
	}
	text := strings.ToLower(event.Text + " " + event.Reason)
	return !slices.ContainsFunc(f, func(term *regexp.Regexp) bool { return !term.MatchString(text) })
}
