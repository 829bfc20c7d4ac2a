package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/switchio"
)

// generator makes random changes to a draft. Its choices depend only on the seed
// and on the draft's records, and so not on how the changes are batched.
type generator struct {
	*rand.Rand
	draft *Draft
}

func newGenerator(seed uint64, draft *Draft) *generator {
	return &generator{rand.New(rand.NewPCG(seed, 1)), draft}
}

func (g *generator) drawBool() bool { return g.IntN(2) == 0 }

func (g *generator) drawSwitch() grid.SwitchIndex {
	return grid.SwitchIndex(g.IntN(len(g.draft.Model.Switches)))
}

func (g *generator) drawSegments() []int32 {
	var segments []int32
	for _, segment := range g.Perm(len(g.draft.Model.Segments))[:1+g.IntN(3)] {
		segments = append(segments, int32(segment))
	}
	return segments
}

func (g *generator) makeChange() {
	changes := []func(){
		g.changeSwitch, g.addEvents, g.changeSegment, g.changeFeeder, g.changePolicy, g.changePlan, g.changePlan, g.changeTag, g.changeFailedTest, g.addReceipt,
	}
	changes[g.IntN(len(changes))]()
}

// changeSwitch, changeSegment and changeFeeder often return a record to its initial value, which a snapshot omits.
func (g *generator) changeSwitch() {
	g.draft.UpdateSwitch(g.drawSwitch(), func(record *statepb.Switch) {
		record.Closed, record.Unverified, record.Sequence, record.Pending = g.drawBool(), g.IntN(4) == 0, g.Uint64N(2), nil
		if g.IntN(4) == 0 {
			record.Pending = &statepb.Command{Epoch: g.Uint64N(100), Close: g.drawBool(), Energizes: g.drawSegments()}
		}
	})
}

func (g *generator) addEvents() {
	at := time.Duration(g.Int64N(int64(time.Hour)))
	g.draft.PutObservation(g.drawSwitch(), estimate.Observation{
		Events:  []switchio.Event{{Sequence: g.Uint64N(9), Time: at, Closed: g.drawBool(), Live: [2]bool{g.drawBool(), true}, Passage: switchio.Reverse}},
		Anchors: []estimate.Anchor{{LogTime: at / 2, CabinetTime: at, IsArrival: g.drawBool()}}, CompleteUntil: at,
	}, g.IntN(4) == 0)
}

func (g *generator) changeSegment() {
	g.draft.UpdateSegment(grid.SegmentIndex(g.drawSegments()[0]), func(record *statepb.Segment) {
		record.Dead, record.OutageCount, record.Condition = g.drawBool(), g.Uint32N(2), statepb.Condition(g.IntN(2))
	})
}

func (g *generator) changeFeeder() {
	g.draft.UpdateFeeder(grid.FeederIndex(g.IntN(len(g.draft.Model.Feeders))), func(record *statepb.Feeder) {
		record.Mode, record.ReturnRequested = g.Int32N(3), g.drawBool()
	})
}

func (g *generator) changePolicy() {
	g.draft.UpdatePolicy(func(policy *statepb.Policy) { policy.Mode, policy.ClosingStopped = g.Int32N(3), g.drawBool() })
}

// changePlan keeps the leader's rule that at most one unfinished step moves a switch.
func (g *generator) changePlan() {
	var plan *statepb.Plan
	if active := g.draft.ActivePlans(); len(active) > 0 && g.IntN(4) > 0 {
		plan = active[g.IntN(len(active))].CloneVT()
	} else {
		plan = &statepb.Plan{Id: g.draft.AllocateID(), State: statepb.PlanState_PLAN_STATE_RUNNING}
	}
	plan.Segments = g.drawSegments()
	switch sw := g.drawSwitch(); {
	case g.IntN(4) == 0:
		plan.State = statepb.PlanState_PLAN_STATE_APPLIED + statepb.PlanState(g.IntN(3))
	case len(plan.Steps) > 0 && g.drawBool():
		plan.Steps[g.IntN(len(plan.Steps))].State = statepb.StepState_STEP_STATE_DONE
	case !g.draft.IsReserved(sw):
		plan.Steps = append(plan.Steps, &statepb.Step{Switch: int32(sw), Close: g.drawBool(), State: statepb.StepState_STEP_STATE_WAITING})
	}
	g.draft.PutPlan(plan)
}

func (g *generator) changeTag() {
	tags := g.draft.Tags()
	switch choice := g.IntN(4); {
	case choice == 0 && len(tags) > 0:
		confirmed := tags[g.IntN(len(tags))].CloneVT()
		confirmed.Confirmed = true
		g.draft.PutTag(confirmed)
	case choice == 1 && len(tags) > 0:
		g.draft.Remove(tags[g.IntN(len(tags))].Id)
	case choice == 2:
		g.draft.PutTag(&statepb.Tag{Id: g.draft.AllocateID(), Bus: grid.None, Switch: int32(g.drawSwitch())})
	default:
		g.draft.PutTag(&statepb.Tag{Id: g.draft.AllocateID(), Bus: int32(g.IntN(len(g.draft.Model.Buses))), Switch: grid.None})
	}
}

func (g *generator) changeFailedTest() {
	segments := g.drawSegments()
	switch tests := g.draft.FailedTestsOf(grid.SegmentIndex(segments[0])); {
	case len(tests) == 0:
		g.draft.PutFailedTest(&statepb.FailedTest{Id: g.draft.AllocateID(), Segments: segments, Certain: slices.Clone(segments)})
	case g.drawBool():
		g.draft.PutFailedTest(&statepb.FailedTest{Id: tests[0].Id, Segments: segments})
	default:
		g.draft.Remove(tests[0].Id)
	}
}

func (g *generator) addReceipt() {
	if key := formatKey(g.IntN(keyCount)); g.draft.FindReceipt("alice", key) == nil {
		g.draft.PutReceipt(&statepb.Receipt{Caller: "alice", IdempotencyKey: key, Id: g.Uint64N(100)})
	}
}

const keyCount = 8

func formatKey(index int) string { return fmt.Sprint("key-", index) }
