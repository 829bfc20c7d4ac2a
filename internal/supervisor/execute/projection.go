package execute

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// projectedView is the state after every unfinished plan.
type projectedView struct{ loadView }

func (v projectedView) IsClosed(sw grid.SwitchIndex) bool {
	if _, step := v.draft.FindStep(sw); step != nil {
		return step.Close
	}
	return v.draft.IsClosed(sw)
}

// ProjectLoads returns what the feeders of source carry once every unfinished plan
// is done, at the highest forecast and with cold load. It omits a feeder whose
// breaker is then open. The result is valid until the next call on the Leader.
func (l *Leader) ProjectLoads(source grid.SourceIndex) ([]powerflow.FeederLoad, error) {
	result, err := l.solver.Solve(source, projectedView{l.newLoadView()}, powerflow.Options{})
	if err != nil {
		return nil, err
	}
	return result.Feeders, nil
}

// Walker returns the work area for traversals, which read models share.
func (t *Tools) Walker() *topology.Walker { return t.walker }
