package execute

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// projectedView is the state after every unfinished plan.
type projectedView struct{ term.LoadView }

func (v projectedView) IsClosed(sw grid.SwitchIndex) bool {
	if _, step := v.Draft.FindStep(sw); step != nil {
		return step.Close
	}
	return v.Draft.IsClosed(sw)
}

// ProjectLoads returns what the feeders of source carry once every unfinished plan
// is done, at the highest forecast and with cold load. It omits a feeder whose
// breaker is then open. The result is valid until the next call on the Leader.
func (l *Leader) ProjectLoads(source grid.SourceIndex) ([]powerflow.FeederLoad, error) {
	result, err := l.Solver.Solve(source, projectedView{l.NewLoadView(l.Now)}, powerflow.Options{})
	if err != nil {
		return nil, err
	}
	return result.Feeders, nil
}
