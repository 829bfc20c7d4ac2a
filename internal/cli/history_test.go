package cli

import (
	"fmt"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestExportNamesTheGapsOfEveryPage(t *testing.T) {
	var gaps []*fenmarkv1.HistoryGap
	// Versions 10 to 19 are copied before their page is read, but 150 to 159 only after theirs.
	gaps = appendPageGaps(gaps, 0, &fenmarkv1.ListEventsResponse{NextBeforeVersion: 100, Gaps: []*fenmarkv1.HistoryGap{
		{FirstVersion: 10, LastVersion: 19}, {FirstVersion: 150, LastVersion: 159}, {FirstVersion: 170, LastVersion: 179},
	}})
	gaps = appendPageGaps(gaps, 100, &fenmarkv1.ListEventsResponse{Gaps: []*fenmarkv1.HistoryGap{{FirstVersion: 170, LastVersion: 179}}})
	var actual string
	for _, gap := range gaps {
		actual += fmt.Sprint(gap.FirstVersion, " ")
	}
	if expected := "150 170 "; actual != expected {
		t.Errorf("the gaps begin at %q, expected %q", actual, expected)
	}
}
