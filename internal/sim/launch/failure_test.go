package launch

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"
)

func TestFirstFailureOfAHostOutlivesIt(t *testing.T) {
	h := &host{placement: &Placement{}, stateDirectory: t.TempDir()}
	h.Progress = io.Discard
	h.timeZero.Store(new(time.Now()))
	p := &player{host: h}
	if p.reportFailure(nil); loadFailure(h.stateDirectory) != nil {
		t.Fatal("a failure was saved, expected none")
	}
	p.reportFailure(errors.New("first"))
	p.reportFailure(errors.New("second"))
	if err := loadFailure(h.stateDirectory); err == nil || !strings.HasSuffix(err.Error(), "first") {
		t.Errorf("the saved failure is %v, expected the first", err)
	}
}
