package launch

import (
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// grantedPercents are the shares of the controllers that StartUp.GrantedS describes.
var grantedPercents = []int{50, 90, 100}

// StartUp describes the time before time 0, in seconds from the start of the client host's processes.
type StartUp struct {
	// AnsweredS holds each replica's first answer, in ascending order.
	AnsweredS []float64 `json:"answered_s"`
	// GrantedS holds when half, 90% and all of the controllers first held their grants.
	GrantedS []float64 `json:"granted_s"`
	ReadyS   float64   `json:"ready_s"`
}

// observeStatus takes a replica's status. isFirst is set for its first one.
func (s *StartUp) observeStatus(elapsed time.Duration, status *fenmarkv1.GetStatusResponse, isFirst bool) {
	if isFirst {
		s.AnsweredS = append(s.AnsweredS, roundFigure(elapsed.Seconds()))
	}
	for _, percent := range grantedPercents[len(s.GrantedS):] {
		if 100*int(status.ControllersGranted) >= percent*int(status.ControllerCount) {
			s.GrantedS = append(s.GrantedS, roundFigure(elapsed.Seconds()))
		}
	}
}
