package telemetry

import "fenmark.example/fenmark/internal/grid"

// Convert returns the table for another model. Controllers are matched by address.
func (t *Table) Convert(model *grid.Model) *Table {
	converted := NewTable(model, t.Clocks.Local)
	converted.Clocks = t.Clocks
	for i := range model.Switches {
		sw := grid.SwitchIndex(i)
		earlier := t.model.FindSwitchAt(model.GetAddress(sw))
		if earlier == grid.None || !model.Switches[sw].Remote || !t.links[earlier].IsHeard() {
			continue
		}
		converted.links[sw] = t.links[earlier]
		to, from := model.Switches[sw].Substation, t.model.Switches[earlier].Substation
		converted.roundTrips[to], converted.bandwidths[to] = t.roundTrips[from], t.bandwidths[from]
	}
	return converted
}
