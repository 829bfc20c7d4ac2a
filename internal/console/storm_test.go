package console_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
)

// repairFault takes the selected segment's fault through the controls that the page offers for it.
func (b *browser) repairFault(segment string) {
	b.Helper()
	row := fmt.Sprintf(`[aria-label="Dead segments"] tr[data-key=%q] button:enabled`, segment)
	b.clickElement(row, "Place tag")
	b.confirmDialog("crew 1")
	b.clickElement("#simulator button", "Send crew to repair")
	b.waitForElement("#simulator span", segment)
	b.clickElement(row, "Repair and return")
	b.confirmDialog("spliced")
	b.clickElement(row, "Release tag")
	b.waitForElement("#confirmation[open]", "LAST tag")
	b.confirmDialog("crew 1 is clear")
}

func (u *utility) listPlans(afterVersion uint64) *fenmarkv1.ListPlansResponse {
	u.Helper()
	response, err := u.client.ListPlans(u.Context(), &fenmarkv1.ListPlansRequest{AfterVersion: afterVersion})
	check(u, err)
	return response
}

// explainsSecondReturn reports a plan after which feeder may need another request for its return to normal: it has a
// step there, and has another purpose or was not completed.
func explainsSecondReturn(model *grid.Model, feeder grid.FeederIndex, plan *fenmarkv1.Plan) bool {
	isOnFeeder := false
	for _, step := range plan.Steps {
		feeders := model.ListSwitchFeeders(model.SwitchByID[step.Switch])
		isOnFeeder = isOnFeeder || slices.Contains(feeders[:], feeder)
	}
	return isOnFeeder && (plan.Purpose != fenmarkv1.Plan_PURPOSE_RETURN_TO_NORMAL ||
		plan.State == fenmarkv1.Plan_STATE_FAILED || plan.State == fenmarkv1.Plan_STATE_CANCELLED)
}

func TestStormOfTwentyFaultsIsWorkedFromTheQueue(t *testing.T) {
	const stormFaultCount = 20
	b := startBrowser(t)
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 24, SwitchCount: 192, Seed: 2})
	check(t, err)
	model, err := network.Build()
	check(t, err)
	u := startUtility(t, network)
	b.openPage(u.url + "/#token=" + u.token)
	advisory := &model.Feeders[0]
	u.setMode(advisory.ID, "advisory")
	u.injectFault(model.SegmentID(advisory.Segments[1]))
	var segments []string
	for _, feeder := range model.Feeders[1:] {
		for _, segment := range feeder.Segments {
			segments = append(segments, model.SegmentID(segment))
		}
	}
	for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(len(segments))[:stormFaultCount-1] {
		time.Sleep(300 * time.Millisecond)
		u.injectFault(segments[index])
	}
	b.waitForElement(`.queue:not(:has([data-kind="restoring"]))`, "Repair 15")
	b.saveScreenshot("storm-overview")
	b.clickElement(`.alarm[data-kind="approval"] a`, "")
	b.waitForElement("#view button", "Approve")
	b.saveScreenshot("storm-approval")
	b.confirmControl("automatic", "the crews are briefed")

	// A tie can supply a repaired segment, as while its own switch is silent. No earlier request may undo that.
	const nextFault, nextReturn = `.queue [data-key^="fault/"]`, `.queue [data-key^="off-normal/"]`
	// By feeder, a version from before its latest request. A feeder with none has that of the first.
	requestVersions := slices.Repeat([]uint64{u.listPlans(0).Version}, len(model.Feeders))
	for taskCount := 0; ; taskCount++ {
		b.waitForElement(nextFault+", "+nextReturn+", #alarms > .empty", "")
		key := evaluateScript[string](b,
			`(document.querySelector(%q) ?? document.querySelector(%q))?.dataset.key ?? ""`, nextFault, nextReturn)
		if key == "" {
			t.Logf("the queue is empty after %d tasks", taskCount)
			break
		}
		if taskCount == 2*stormFaultCount {
			t.Fatalf("the queue still has %s after %d tasks", key, taskCount)
		}
		b.clickElement(fmt.Sprintf(".queue [data-key=%q] a", key), "")
		if kind, id, _ := strings.Cut(key, "/"); kind == "fault" {
			requestVersions[model.Segments[model.GetSegmentOfBus(id)].Feeder] = u.listPlans(0).Version
			b.repairFault(id)
		} else {
			feeder := model.FeederByID[id]
			later := u.listPlans(requestVersions[feeder])
			isExplanation := func(plan *fenmarkv1.Plan) bool { return explainsSecondReturn(model, feeder, plan) }
			if later.PrunedVersion <= requestVersions[feeder] && !slices.ContainsFunc(later.Plans, isExplanation) {
				t.Errorf("feeder %s needs a second request, and no later plan explains that: %v", id, later.Plans)
			}
			t.Logf("feeder %s needs a second request", id)
			requestVersions[feeder] = later.Version
			b.waitForElement("h1", "Feeder "+id)
			b.confirmControl("Return to normal", "the repair is complete")
		}
		b.waitForElement(fmt.Sprintf("#alarms:not(:has([data-key=%q]))", key), "")
		b.saveScreenshot(fmt.Sprint("storm-task-", taskCount))
	}
	b.clickElement("nav a", "History")
	b.waitForElement(`[aria-label="Events"]`, "released tag")
	b.saveScreenshot("storm-history")
	u.waitForOutput(`^0 customers out`, "alarms")
}
