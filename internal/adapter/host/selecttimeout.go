package host

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/adapter"
	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/dnp3/application"
	"fenmark.example/fenmark/internal/dnp3/master"
	"fenmark.example/fenmark/internal/util/posix"
)

// checkSelectTimeout selects the reset of the fault flags, and operates it as late as the adapter allows for. It fails
// unless the device refuses that operate. It moves nothing.
func checkSelectTimeout(output io.Writer, session *checkSession) error {
	points := session.points
	if !points.HasControl(pointmap.ResetFault) {
		return fmt.Errorf("the test of the select timeout needs the control %q", pointmap.ResetFault)
	}
	sendControl := func(function application.Function) (application.ControlStatus, error) {
		for !session.IsIdle() {
			if _, err := session.awaitResponses(); err != nil {
				return 0, err
			}
		}
		session.SendRequest(posix.ReadClock(), function, application.EncodeControl(points.Controls[pointmap.ResetFault]))
		for {
			responses, err := session.awaitResponses()
			index := slices.IndexFunc(responses, func(r master.Response) bool { return r.Request == function })
			switch {
			case err != nil:
				return 0, err
			case index < 0:
			case len(responses[index].Controls) != 1:
				return 0, errors.New("the device's response does not echo the control")
			default:
				return responses[index].Controls[0].Status, nil
			}
		}
	}
	if status, err := sendControl(application.Select); err != nil {
		return err
	} else if status != application.StatusSuccess {
		return fmt.Errorf("the device refuses the select of %q with status %d", pointmap.ResetFault, status)
	}
	delay := adapter.GetSelectBound(points)
	time.Sleep(delay)
	if status, err := sendControl(application.Operate); err != nil {
		return err
	} else if status != application.StatusTimeout && status != application.StatusNoSelect {
		return fmt.Errorf("an operate %v after its select has status %d, expected a timeout; "+
			"set the device's select timeout to at most select_timeout_ms", delay, status)
	}
	_, err := fmt.Fprintf(output, "the device refuses an operate %v after its select\n", delay)
	return err
}
