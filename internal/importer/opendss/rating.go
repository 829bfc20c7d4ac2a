package opendss

import (
	"cmp"
	"fmt"

	"fenmark.example/fenmark/internal/importer/dss"
)

const (
	defaultRatingA          = 400
	defaultEmergencyRatingA = 600
)

// ampacity holds `normamps` and `emergamps`. 0 is unset.
type ampacity struct {
	ratingA, emergencyA float64
	// seasonalA is the lowest of `ratings`, if those apply.
	seasonalA float64
}

// selectLowerRating returns the lower of two ratings, of which 0 is unset.
func selectLowerRating(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// parseSeasonalRating returns the lowest of an array of ratings, or 0 without `Set SeasonRating=yes`.
func (v value) parseSeasonalRating() (lowest float64) {
	for _, element := range v.splitArray() {
		if v.circuit.hasSeasonalRatings {
			lowest = selectLowerRating(lowest, max(0, element.parseNumber()))
		}
	}
	return lowest
}

// applyRating keeps ratingA within a later `emergamps`, and lets no default of `emergamps` raise it.
func (a *ampacity) applyRating(v value) {
	switch ratingA := cmp.Or(a.ratingA, defaultRatingA); v.Name {
	case "normamps":
		a.ratingA = max(0, v.parseNumber()) // OpenDSS writes -1 for unset.
	case "emergamps":
		a.setEmergencyRating(max(0, v.parseNumber()))
	case "ratings":
		a.seasonalA = v.parseSeasonalRating()
	case dss.NormalPercentProperty:
		if fraction := v.parsePositive() / 100; a.emergencyA > 0 {
			a.ratingA = fraction * a.emergencyA
		} else if fraction*defaultEmergencyRatingA < ratingA {
			a.ratingA = fraction * defaultEmergencyRatingA
		}
	}
}

func (a *ampacity) setEmergencyRating(amps float64) {
	if a.emergencyA = amps; amps > 0 && amps < cmp.Or(a.ratingA, defaultRatingA) {
		a.ratingA = amps
	}
}

// noteLineRating notes a line or a series reactor for which the script has no rating.
func (c *circuit) noteLineRating(b *branch) {
	if b.line.hasDefaultRating {
		c.addNote("assumed: lines and switches without normamps have OpenDSS's default of 400 A", b.Name)
	} else if b.line.ratingA == 0 {
		c.addNote("assumed: series reactors without normamps are unlimited", b.Name)
	}
}

// selectVoltageLimit returns the highest of the script's lower voltage limits, or nil if it has none.
func (c *circuit) selectVoltageLimit() *float64 {
	var highest *value
	highestPU := 0.0
	for _, v := range c.voltageLimits {
		if limitPU := v.parseNumber(); limitPU >= 1 {
			c.addNote("dropped: lower voltage limits of 1 pu or more, which only colour a plot", v.Name+"="+v.Value)
		} else if limitPU > highestPU {
			highest, highestPU = &v, limitPU
		}
	}
	if highest == nil {
		return nil
	}
	c.addNote(fmt.Sprintf("assumed: the file's highest lower voltage limit, %s=%g at %v, is min_voltage_pu "+
		"unless --min-voltage is given", highest.Name, highestPU, highest.Location))
	return &highestPU
}

// keepVoltageLimits adds the last of values with each of names to the script's lower voltage limits.
func (c *circuit) keepVoltageLimits(values []value, names ...string) {
	for _, name := range names {
		if v, isSet := findLastValue(values, name); isSet {
			c.voltageLimits = append(c.voltageLimits, v)
		}
	}
}

// applyMeters lowers the rating of each EnergyMeter's element to the meter's limit, and refuses actions that edit.
func (c *circuit) applyMeters() {
	for _, object := range c.script.Objects {
		if object.Class != "energymeter" {
			continue
		}
		values := c.listValues(object)
		for _, v := range values {
			if v.Name == "action" {
				v.parseKeyword("clear", "save", "takesample", "zonedump")
			}
		}
		element, _ := findLastValue(values, "element")
		b := c.branchByObject[c.script.FindObject(element.Value)]
		for _, name := range []string{"kvanormal", "kvaemerg"} {
			switch v, isSet := findLastValue(values, name); {
			case !isSet || v.parseNumber() <= 0 || !c.isEnabled(object):
			case b != nil && b.transformer != nil:
				b.transformer.limit = min(b.transformer.getRatingKVA(), v.parseNumber())
			case b != nil && b.line != nil && b.isEnergized():
				at := b.terminals[0]
				amps := 1000 * v.parseNumber() / convertToNeutralVolts(at.bus.kv) / float64(max(1, len(at.nodes)))
				if b.line.ratingA == 0 || amps < b.line.ratingA {
					b.line.ratingA, b.line.hasDefaultRating = amps, false
				}
			default:
				v.reportProblem("needs an energized line or a transformer as the meter's element")
			}
		}
	}
}
