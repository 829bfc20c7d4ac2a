package term

import "fenmark.example/fenmark/internal/grid"

// IsStatusDated reports that the local clock bounds the age of the newest status of sw.
func (t *Term) IsStatusDated(sw grid.SwitchIndex) bool { return t.isAgeBounded(t.Links.Link(sw)) }
