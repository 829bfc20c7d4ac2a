package console

import (
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// ListLoggedAlarms returns the alarms that follow from current, and from which controllers are silent, at wallTime.
// It omits those on the radio and the replicas, and the leader's own causes.
func ListLoggedAlarms(
	current *state.State, isSilent func(grid.SwitchIndex) bool, wallTime time.Time,
) []*fenmarkv1.Alarm {
	layout, links := newFeederLayout(current.Model), newLinkSurvey(current.Model)
	for _, sw := range layout.controllers {
		if isSilent(sw) {
			links.silent = append(links.silent, silentController{sw: sw})
		}
	}
	input := surveyInput{wallTime: wallTime, provedAt: wallTime, cluster: &fenmarkv1.ClusterView{}, links: links}
	advisor := links.newAdvisor(current, topology.NewWalker(current.Model))
	parts := make([]*feederSurvey, len(current.Model.Feeders))
	for feeder := range parts {
		parts[feeder] = surveyFeeder(current, advisor, input, grid.FeederIndex(feeder), layout.ties[feeder])
	}
	list := &buildSurvey(current, parts, advisor, input).alarms
	return list.describeAlarms(list.entries)
}
