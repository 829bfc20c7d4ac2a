package supervisor

import (
	"fmt"
	"strings"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// GetSettings returns the committed modes and forecast.
func (s *Supervisor) GetSettings(now time.Duration) *fenmarkv1.GetSettingsResponse {
	type areaMode = fenmarkv1.GetSettingsResponse_AreaMode
	committed, policy := s.Committed, s.Committed.Policy()
	response := &fenmarkv1.GetSettingsResponse{
		Version: committed.Version, SystemMode: fenmarkv1.Mode(committed.SystemMode()), ClosingStopped: policy.ClosingStopped, ColdLoadFactor: s.settings.ColdLoad.Factor,
	}
	if response.Allowances = listAllowances(committed); policy.ClosingStopped {
		response.StopReason = policy.StopReason
	}
	for i, mode := range policy.SubstationModes {
		if state.Mode(mode) > state.Automatic {
			response.AreaModes = append(response.AreaModes, &areaMode{Substation: committed.Model.Substations[i].ID, Mode: fenmarkv1.Mode(mode)})
		}
	}
	for i := range committed.Model.Feeders {
		if committed.Feeder(grid.FeederIndex(i)).ProbesAutomatically {
			response.ProbingFeeders = append(response.ProbingFeeders, committed.Model.Feeders[i].ID)
		}
		if mode := committed.Feeder(grid.FeederIndex(i)).Mode; state.Mode(mode) > state.Automatic {
			response.AreaModes = append(response.AreaModes, &areaMode{Feeder: committed.Model.Feeders[i].ID, Mode: fenmarkv1.Mode(mode)})
		}
	}
	if len(policy.Forecast) == 0 {
		response.PeakScale = s.settings.PeakScale
	}
	logTimeMS := uint64(committed.LogTime(now).Milliseconds())
	steps := committed.ListForecastSteps(committed.LogTime(now))
	if len(steps) > 0 && steps[0].FromMs > logTimeMS { // Formats 1 and 2 could log a forecast with no step in force.
		steps = append([]*statepb.ForecastStep{{Scale: s.settings.PeakScale}}, steps...)
	}
	for _, step := range steps {
		response.Forecast = append(response.Forecast, &fenmarkv1.SetForecastRequest_Step{AtS: float64(max(step.FromMs, logTimeMS)-logTimeMS) / 1000, Scale: step.Scale})
		response.PeakScale = max(response.PeakScale, step.Scale)
	}
	response.PeakScale = max(response.PeakScale, policy.ConfirmedScale)
	return response
}

func (s *Supervisor) adoptSettings() {
	s.settings = s.config.Settings.CombineWithLogged(s.Committed.Policy())
}

// ListSettingProblems describes how the logged settings of the replica with that index differ from the other replicas' and the controllers'.
func (s *Supervisor) ListSettingProblems(index int) (problems []string) {
	policy, model := s.Committed.Policy(), s.Committed.Model
	if index >= len(policy.ReplicaSettings) {
		return nil
	}
	if names := term.ListSettingDifferences(policy.ReplicaSettings[index], policy.ReplicaSettings); len(names) > 0 {
		problems = append(problems, fmt.Sprintf("settings differ from another replica's in %s, so the safest values apply", strings.Join(names, ", ")))
	}
	if slowest := policy.SlowestController; slowest != nil {
		if sw := model.FindSwitchAt(int(slowest.Address)); sw != grid.None {
			problems = append(problems, fmt.Sprintf("settings.sense_ms is below the %g of the controller of %s, so that value applies", float64(slowest.SenseUs)/1000, model.Switches[sw].ID))
		}
	}
	return problems
}
