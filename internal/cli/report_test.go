package cli

import (
	"strings"
	"testing"
	"time"
)

func TestReportRefusesAnEndThatTheAPITakesForNow(t *testing.T) {
	command := &clusterReportCommand{To: timeValue{time.UnixMilli(0)}}
	if err := command.Run(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "--to is") {
		t.Errorf("the error is %v, expected one about --to", err)
	}
}
