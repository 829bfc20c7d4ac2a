package replica_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func (g *modelGroup) getOnlyPlan(index int, afterVersion uint64) (plan *fenmarkv1.Plan, listVersion uint64) {
	g.t.Helper()
	list := g.callReplica(index, viewer, &fenmarkv1.ListPlansRequest{AfterVersion: afterVersion}, accepted).Message.(*fenmarkv1.ListPlansResponse)
	if len(list.Plans) != 1 {
		g.t.Fatalf("the plans after version %d are %v, expected one", afterVersion, list.Plans)
	}
	return list.Plans[0], list.Version
}

func TestPlanHasOneContentAtEachVersion(t *testing.T) {
	r := prepareRollback(t, 0)
	r.acknowledgeWrite(&fenmarkv1.OperateSwitchRequest{Switch: "s1", Position: fenmarkv1.Position_POSITION_OPEN})
	r.advanceTime(50 * time.Millisecond)
	running, _ := r.getOnlyPlan(r.leader, 0)

	r.setFieldCutOff(true)
	opened := r.field[r.getSwitchIndex("s1")]
	opened.isCutOff = false
	r.finishOpen(opened)
	r.advanceTime(time.Second)
	var cursor uint64
	for _, index := range []int{r.leader, r.follower} {
		var unsecured *fenmarkv1.Plan
		if unsecured, cursor = r.getOnlyPlan(index, 0); !proto.Equal(unsecured, running) {
			t.Errorf("replica %d shows the unsecured plan as %v, expected its last version %v", index, unsecured, running)
		}
	}

	r.setFieldCutOff(false)
	r.advanceTime(3 * time.Second)
	if applied, _ := r.getOnlyPlan(r.follower, cursor); applied.State != fenmarkv1.Plan_STATE_APPLIED || applied.Version <= running.Version {
		t.Errorf("the secured plan is %v, expected it applied after version %d", applied, running.Version)
	}
}
