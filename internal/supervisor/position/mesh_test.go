package position_test

import (
	"fmt"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/timeline/timelinetest"
)

// After an unproved election every tie may be closed, so all feeders form one island.
func TestInferenceOfATieDoesNotReadTheWholeUtility(t *testing.T) {
	measureWork := func(feederCount int) int {
		var switches, ties []string
		for index := range feederCount {
			switches = append(switches, fmt.Sprintf("s%d-a%[1]d:breaker", index))
			if index > 0 {
				ties = append(ties, fmt.Sprintf("a%d-a%d", index-1, index))
				switches = append(switches, ties[index-1]+":open")
			}
		}
		story := timelinetest.New(t, 1, switches...)
		for _, id := range ties {
			releaseClose(story, id, strings.Split(id, "-")[1])
		}
		story.Work = 0
		position.Infer(story.NewTimeline(), story.Model.SwitchByID[ties[0]])
		return story.Work
	}
	if small, large := measureWork(10), measureWork(100); large != small {
		t.Errorf("the work is %d with 10 feeders and %d with 100, expected the same", small, large)
	}
}
