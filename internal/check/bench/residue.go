package bench

import "fenmark.example/fenmark/internal/runfile/trace"

// measureResidue stores in metrics what the run has left behind.
func (r *Run) measureResidue(metrics map[string]float64) {
	offNormal := map[string]bool{}
	for i := range r.Records {
		if record := &r.Records[i]; record.Type == trace.TypeSwitch {
			delete(offNormal, record.Switch)
			if (record.Position == trace.Closed) == r.Model.Switches[r.Model.SwitchByID[record.Switch]].NormallyOpen {
				offNormal[record.Switch] = true
			}
		}
	}
	metrics[metricOffNormal] = float64(len(offNormal))
	if r.Residue != nil {
		metrics[metricRestrictions] = float64(r.Residue.RestrictionCount)
		metrics[metricStateGrowth] = float64(r.Residue.GrowthBytes) / 1024
	}
}
