package advice

import (
	"math"
	"strconv"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
)

const allowanceAdvice = "Once the transmission operator permits more load, raise or clear the allowance with " +
	"`fenmark allowance`. More also fits as cold load ends."

// FormatKW returns an allowance as it was set, with no exponent.
func FormatKW(kw float64) string { return strconv.FormatFloat(kw, 'f', -1, 64) }

// NameSupplier names the source with that id, or for "", the whole utility.
func NameSupplier(id string) string {
	if id == "" {
		return "the whole utility"
	}
	return "source " + id
}

// AdviseOnAllowance returns the next action for the allowance of the source with that id, or for "", of the utility.
func AdviseOnAllowance(id string) *fenmarkv1.NextAction {
	return &fenmarkv1.NextAction{
		Kind: fenmarkv1.NextAction_KIND_SET_ALLOWANCE, Source: id,
		Text: "Raise or clear it once the transmission operator permits more load.",
	}
}

// PredictAllowance returns the effects of an allowance of kw, or of +Inf for none, for source or grid.None.
func (a *Advisor) PredictAllowance(source grid.SourceIndex, kw, connectedKW float64) (effects Effects) {
	name := NameSupplier("")
	if source != grid.None {
		name = NameSupplier(a.model.Sources[source].ID)
	}
	earlierKW := a.current.GetAllowanceKW(source)
	switch {
	case math.IsInf(kw, 1) && math.IsInf(earlierKW, 1):
		return buildNote("No allowance is set for %s.", name)
	case math.IsInf(kw, 1):
		effects = buildNote("This clears the allowance of %s.", name)
	default:
		effects = buildNote("No close, not even an operator's, takes %s above %s kW at the highest forecast with "+
			"cold load. A close that is already released may still complete.", name, FormatKW(kw))
	}
	// The text has no figure that drifts, since the console asks again when an effect changes.
	if connectedKW > kw {
		effects = append(effects, buildWarning("More than that is connected already. Nothing is shed, and no "+
			"customer is restored or transferred there until the load has fallen.")...)
	} else if kw > earlierKW {
		effects = append(effects, buildWarning("Dead segments with no fault, tag or hold may be energized at once.")...)
	}
	return effects
}
