package opendss

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/importer/dss"
)

// convertPositions returns the coordinates in km. OpenDSS gives them no unit, so the lines' lengths set their scale.
func (c *circuit) convertPositions() map[*bus][2]float64 {
	const kmPerDegree, kmPerFoot = 111.195, 0.0003048
	positions, isGeographic := map[*bus][2]float64{}, false
	var origin *dss.Position
	for _, b := range c.supplied {
		p, exists := c.script.Positions[b.name]
		if !exists || p.IsGeographic && p.X == 0 && p.Y == 0 {
			continue
		}
		if positions[b] = [2]float64{p.X, p.Y}; p.IsGeographic {
			origin, isGeographic = cmp.Or(origin, &p), true
			positions[b] = [2]float64{
				(p.Y - origin.Y) * math.Cos(origin.X*math.Pi/180) * kmPerDegree,
				(p.X - origin.X) * kmPerDegree,
			}
		}
	}
	if isGeographic || len(positions) == 0 {
		return positions
	}
	var scales []float64
	for _, b := range c.branches {
		if b.line != nil && b.line.lengthMetres > 0 {
			from, hasFrom := positions[b.terminals[0].bus]
			if to, hasTo := positions[b.terminals[1].bus]; hasFrom && hasTo && from != to {
				scales = append(scales, b.line.lengthMetres/1000/math.Hypot(to[0]-from[0], to[1]-from[1]))
			}
		}
	}
	scale := kmPerFoot
	if slices.Sort(scales); len(scales) > 0 {
		scale = scales[len(scales)/2]
	}
	c.addNote(fmt.Sprintf("assumed: a unit of the bus coordinates is %.4g m", 1000*scale))
	for b, position := range positions {
		positions[b] = [2]float64{position[0] * scale, position[1] * scale}
	}
	return positions
}
