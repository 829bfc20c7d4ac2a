package telemetry

import "fenmark.example/fenmark/internal/grid"

// Convert returns the table for another model. Controllers are matched by address.
func (t *Table) Convert(model *grid.Model) *Table {
	converted := NewTable(model, t.Clocks.Local)
	converted.Clocks = t.Clocks
	for _, sw := range model.Controllers {
		earlier := t.model.FindSwitchAt(model.GetAddress(sw))
		if earlier == grid.None || !t.Link(earlier).IsHeard() {
			continue
		}
		*converted.Link(sw) = *t.Link(earlier)
		to, from := model.Switches[sw].Substation, t.model.Switches[earlier].Substation
		converted.roundTrips[to], converted.bandwidths[to] = t.roundTrips[from], t.bandwidths[from]
	}
	return converted
}
