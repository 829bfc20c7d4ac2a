package supervisor

import (
	"math"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// maxAllowanceKW is far above the load of any utility.
const maxAllowanceKW = 1e12

// findAllowance returns the source of a request, or grid.None for the whole utility, and its load, or +Inf to clear it.
func (w writer) findAllowance(r *fenmarkv1.SetAllowanceRequest) (grid.SourceIndex, float64, *fenmarkv1.Refusal) {
	kw := r.GetKw()
	switch {
	case r.GetClear() == (r.Kw != nil):
		return grid.None, 0, refuseInvalid("set exactly one of kw and clear")
	case r.GetClear():
		kw = math.Inf(1)
	case !(kw >= 0 && kw <= maxAllowanceKW):
		return grid.None, 0, refuseInvalid("kw is %g; expected 0 to %g", kw, maxAllowanceKW)
	}
	if r.GetSource() == "" {
		return grid.None, kw, nil
	}
	source, refusal := findElement(w.draft.Model.SourceByID, "source", r.GetSource())
	return source, kw, refusal
}

func (w writer) setAllowance(r *fenmarkv1.SetAllowanceRequest) (action, *fenmarkv1.Refusal) {
	source, kw, refusal := w.findAllowance(r)
	return withoutID(func() { w.leader.SetAllowance(source, kw) }), refusal
}

func (w writer) predictAllowance(r *fenmarkv1.SetAllowanceRequest) advice.Effects {
	source, kw, _ := w.findAllowance(r)
	return w.advisor.PredictAllowance(source, kw, w.leader.SumConnectedKW(source))
}

// listAllowances returns the allowances in force.
func listAllowances(current *state.State) (allowances []*fenmarkv1.Allowance) {
	for _, allowance := range current.Policy().Allowances {
		allowances = append(allowances, &fenmarkv1.Allowance{Source: allowance.Source, Kw: allowance.Kw})
	}
	return allowances
}

// findReturnedFeeders returns the feeder of a request, or those of its source.
func (w writer) findReturnedFeeders(r *fenmarkv1.ReturnToNormalRequest) ([]grid.FeederIndex, *fenmarkv1.Refusal) {
	model := w.draft.Model
	if r.GetSource() == "" {
		feeder, refusal := findElement(model.FeederByID, "feeder", r.GetFeeder())
		return []grid.FeederIndex{feeder}, refusal
	}
	if r.GetFeeder() != "" {
		return nil, refuseInvalid("set only one of feeder and source")
	}
	source, refusal := findElement(model.SourceByID, "source", r.GetSource())
	if refusal != nil {
		return nil, refusal
	}
	return model.Sources[source].Feeders, nil
}

func (w writer) returnToNormal(r *fenmarkv1.ReturnToNormalRequest) (action, *fenmarkv1.Refusal) {
	feeders, refusal := w.findReturnedFeeders(r)
	return withoutID(func() {
		for _, feeder := range feeders {
			if r.GetWithdraw() {
				w.leader.WithdrawReturn(feeder)
			} else {
				w.leader.RequestReturn(feeder)
			}
		}
	}), refusal
}

func (w writer) predictReturn(r *fenmarkv1.ReturnToNormalRequest) (effects advice.Effects) {
	feeders, _ := w.findReturnedFeeders(r)
	for _, feeder := range feeders {
		if r.GetWithdraw() {
			ended, retained := w.leader.ListWithdrawalScope(feeder)
			effects = append(effects, w.advisor.PredictReturnWithdrawal(feeder, ended, retained)...)
		} else {
			effects = append(effects, w.advisor.PredictReturn(feeder, w.leader.ListReturnScope(feeder))...)
		}
	}
	return effects
}
