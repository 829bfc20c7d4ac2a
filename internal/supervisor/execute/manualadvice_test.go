package execute_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

// getNextAction asks about the one dead segment of bus, as the console does.
func (f *fixture) getNextAction(bus string) *fenmarkv1.NextAction {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.ListOutagesRequest{Buses: []string{bus}}, "")
	return f.response.Message.(*fenmarkv1.ListOutagesResponse).Segments[0].NextAction
}

func (f *fixture) expectMatch(text, pattern string) {
	f.t.Helper()
	if !regexp.MustCompile(pattern).MatchString(text) {
		f.t.Errorf("the text is %q, expected a match of %s", text, pattern)
	}
}

// expectEffects matches pattern against the effects of a write, each as "(IS_WARNING) TEXT".
func (f *fixture) expectEffects(request proto.Message, pattern string) {
	f.t.Helper()
	f.sendWrite(request, "")
	var texts []string
	for _, effect := range f.response.Message.(*fenmarkv1.WriteResponse).Effects {
		texts = append(texts, fmt.Sprintf("(%v) %s", effect.Warning, effect.Text))
	}
	f.expectMatch(strings.Join(texts, " "), pattern)
}

func newClosedMark(id string) *fenmarkv1.MarkSwitchRequest {
	return &fenmarkv1.MarkSwitchRequest{Switch: id, Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED}
}

func TestAdvisedCloseByHandReliesOnNoLineTest(t *testing.T) {
	f := startFixture(t, removeController("ab"), removeController("ac"), changeSwitch("a34", func(record *grid.SwitchRecord) { record.Kind = "recloser" }))
	f.cutRadio("a34")
	f.advanceTime(500 * time.Millisecond)
	f.playFault("a2")
	f.expectMatch(f.getNextAction("a4").Text, "^Do NOT close ab by hand: segment a.: .* cannot rule out a fault")
}

// startWithSharedBackup faults a3 and c1. The manual ties ab and cb then lead from a4 and c2 to source b, which has headroom for pickupCount of them.
func startWithSharedBackup(t *testing.T, pickupCount float64) *fixture {
	f := startFixture(t, removeController("ab"), func(network *grid.Network) {
		network.Sources[1].RatingKVA = 1200 + 2000*pickupCount - 300
		network.Buses = append(network.Buses, grid.BusRecord{ID: "c2", KW: 1000})
		network.Switches = append(slices.DeleteFunc(network.Switches, func(record grid.SwitchRecord) bool { return record.ID == "ac" }),
			grid.SwitchRecord{ID: "c12", From: "c1", To: "c2"}, grid.SwitchRecord{ID: "cb", From: "c2", To: "b1", NormallyOpen: true, Remote: new(false)})
	})
	f.playFault("c1")
	f.playFault("a3")
	return f
}

func TestAdvisedClosesByHandShareNoHeadroom(t *testing.T) {
	f := startWithSharedBackup(t, 1)
	f.expectMatch(f.getNextAction("a4").Text, "^Do NOT close ab by hand: with cb closed by hand too, source b")
	f.expectMatch(f.getNextAction("c2").Text, "^Closing cb passes")
	f.moveByHand("cb", "closed")
	f.expectMatch(f.getNextAction("a4").Text, "^Do NOT close ab by hand")

	f = startWithSharedBackup(t, 2)
	f.expectMatch(f.getNextAction("a4").Text, "^Closing ab passes")
	f.expectMatch(f.getNextAction("c2").Text, "^Closing cb passes")
}

func TestAdviceFindsTheManualTieThatPasses(t *testing.T) {
	f := startFixture(t, removeController("ab"), removeController("ac"), func(network *grid.Network) { network.Sources[1].RatingKVA = 1500 })
	f.playFault("a3")
	f.expectMatch(f.getNextAction("a4").Text, "^Closing ac passes")
}

func TestAdvisedOpenIsTheApprovalOfThePlanThatHoldsIt(t *testing.T) {
	f := startFixture(t, removeController("ab"), removeController("ac"))
	f.sendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY}, "")
	f.advanceTime(settleTime)
	f.playFault("a1")
	expectEqual(t, "the kind of the next action", f.getNextAction("a4").Kind, fenmarkv1.NextAction_KIND_APPROVE_PLAN)
}

func TestMarkAfterACloseByHandHasItsTrueEffects(t *testing.T) {
	f := startWithSharedBackup(t, 1)
	f.moveByHand("cb", "closed")
	f.expectEffects(newClosedMark("cb"), `^\(false\) Closing cb energizes [^.]*\(c2\)\.$`)
	f.moveByHand("ab", "closed")
	f.expectEffects(newClosedMark("ab"), `\(true\) .*source b`)

	f = startFixture(t, removeController("ab"))
	f.playFault("a4")
	f.moveByHand("ab", "closed")
	f.expectEffects(newClosedMark("ab"), `\(true\) DANGER: .*the fault in a4`)
}

func TestAdvisedPatrolLetsACloseByHandPass(t *testing.T) {
	f := startFixture(t, addLateral("a2", "x"), removeController("s-x"))
	f.cutRadio("a12") // Its indicator would prove that no fault current has reached x.
	f.advanceTime(settleTime)
	f.moveByHand("s-x", "open")
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "x"}, "")
	f.advanceTime(settleTime)
	action := f.getNextAction("x")
	f.expectMatch(action.Text, "^Do NOT close s-x by hand: .* Have a crew patrol x,")
	expectEqual(t, "the kind of the next action", action.Kind, fenmarkv1.NextAction_KIND_REPORT_REPAIR)
	f.reportRepair("x")
	f.expectMatch(f.getNextAction("x").Text, "^Closing s-x passes")
}

func TestFuseInDoubtIsAdvisedAnInspection(t *testing.T) {
	makeFuse := func(record *grid.SwitchRecord) { record.Kind, record.Remote = "recloser", new(false) }
	f := startFixture(t, changeSwitch("a12", makeFuse), changeSwitch("a23", makeFuse), func(network *grid.Network) {
		network.Switches = slices.DeleteFunc(network.Switches, func(record grid.SwitchRecord) bool { return record.ID == "ac" })
	})
	f.playFault("a3")
	f.expectMatch(f.getNextAction("a3").Text, "^Have a crew inspect")
}

func TestAdmissionDigestCoversTheDeadSide(t *testing.T) {
	p := startAfterCrewSteps(t, "a1-a2:remote a2-a3:manual a2-b1:manual-tie | true | open a2-a3, release a3, fault a1")
	getDigest := func() uint64 {
		advisor := advice.New(p.getTerm().Draft.State, p.getTerm().Walker, p.getTerm().Contacts.IsSilent)
		reason := advisor.ExplainSegment(p.model.GetSegmentOfBus("a2"))
		expectEqual(t, "whether the close of a2-b1 needs admission", reason.NeedsAdmission, true)
		return advisor.DigestAdmissionInputs(reason)
	}
	earlier := getDigest()
	p.advanceTime(time.Second)
	expectEqual(t, "the digest with no change", getDigest(), earlier)
	p.markPosition("a2-a3", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	expectEqual(t, "whether the digest is unchanged", getDigest() == earlier, false)
}
