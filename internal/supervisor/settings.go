package supervisor

import (
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// GetSettings returns the committed modes and forecast.
func (s *Supervisor) GetSettings(now time.Duration) *fenmarkv1.GetSettingsResponse {
	type areaMode = fenmarkv1.GetSettingsResponse_AreaMode
	committed, policy := s.Committed, s.Committed.Policy()
	response := &fenmarkv1.GetSettingsResponse{
		Version: committed.Version, SystemMode: fenmarkv1.Mode(committed.SystemMode()), ClosingStopped: policy.ClosingStopped, ColdLoadFactor: s.config.Settings.ColdLoad.Factor,
	}
	if policy.ClosingStopped {
		response.StopReason = policy.StopReason
	}
	for i, mode := range policy.SubstationModes {
		if state.Mode(mode) > state.Automatic {
			response.AreaModes = append(response.AreaModes, &areaMode{Substation: committed.Model.Substations[i].ID, Mode: fenmarkv1.Mode(mode)})
		}
	}
	for i := range committed.Model.Feeders {
		if mode := committed.Feeder(grid.FeederIndex(i)).Mode; state.Mode(mode) > state.Automatic {
			response.AreaModes = append(response.AreaModes, &areaMode{Feeder: committed.Model.Feeders[i].ID, Mode: fenmarkv1.Mode(mode)})
		}
	}
	if len(policy.Forecast) == 0 {
		response.PeakScale = s.config.Settings.PeakScale
	}
	logTimeMS := uint64(committed.LogTime(now).Milliseconds())
	for _, step := range committed.ListForecastSteps(committed.LogTime(now)) {
		response.Forecast = append(response.Forecast, &fenmarkv1.SetForecastRequest_Step{AtS: float64(max(step.FromMs, logTimeMS)-logTimeMS) / 1000, Scale: step.Scale})
		response.PeakScale = max(response.PeakScale, step.Scale)
	}
	return response
}
