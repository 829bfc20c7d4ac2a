package knownbug

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

type recordingReporter struct{ log, failure string }

func (*recordingReporter) Helper() {}

func (r *recordingReporter) Logf(format string, arguments ...any) {
	r.log = fmt.Sprintf(format, arguments...)
}

func (r *recordingReporter) Errorf(format string, arguments ...any) {
	r.failure = fmt.Sprintf(format, arguments...)
}

func TestExpectFailurePassesOnlyWhileBugShows(t *testing.T) {
	var open, fixed recordingReporter
	ExpectFailure(&open, "example", func() error { return errors.New("wrong answer") })
	if open.failure != "" || open.log != "known bug example: wrong answer" {
		t.Errorf("a bug that shows gave %+v", open)
	}
	ExpectFailure(&fixed, "example", func() error { return nil })
	if !strings.Contains(fixed.failure, "example no longer shows") {
		t.Errorf("a bug that does not show gave %+v", fixed)
	}
}
