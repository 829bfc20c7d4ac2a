package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// describeLostSource returns the text and the next action of the only lost source.
func (f *fixture) describeLostSource() string {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.ListOutagesRequest{}, "")
	lost := f.response.Message.(*fenmarkv1.ListOutagesResponse).LostSources
	expectEqual(f.t, "the number of lost sources", len(lost), 1)
	return lost[0].Text + " / " + lost[0].NextAction.Text
}

func TestOutagesOfALostSourceShareItsIncidentAndNameIt(t *testing.T) {
	f := startFixture(t, shareSource, rateSource("c", 3500))
	returnSource := f.loseSource("a")
	f.advanceTime(2 * time.Second)
	f.expectOutages("a1:source_lost b1:source_lost a2:source_lost a3:source_lost a4:source_lost")
	for _, bus := range []string{"a1", "a4", "b1"} {
		expectEqual(t, "the incident of "+bus, f.getSegment(bus).Incident, f.getTerm().Draft.GetSourceLoss(0).Incident)
	}
	f.expectMatch(f.describeLostSource(), "waits for source_loss_delay_s.*behind a-cb and b-cb as live.* / Wait")
	f.expectEffects(&fenmarkv1.PlaceTagRequest{Bus: "a2", Options: &fenmarkv1.WriteOptions{DryRun: true}},
		`\(true\) Segment a2 is joined to a lost source`)
	f.advanceTime(pickupTime)
	f.expectMatch(f.describeLostSource(), "^Source a is lost / Have the transmission operator")
	f.sendWrite(&fenmarkv1.ListOutagesRequest{Buses: []string{"a1"}}, "")
	outage := f.response.Message.(*fenmarkv1.ListOutagesResponse).Segments[0]
	f.expectMatch(
		outage.Cause+": "+outage.Detail+" / "+outage.NextAction.Text,
		"^source_lost: source a is lost, and no neighbour can take it: source c would supply .* / Have the transmission",
	)
	returnSource()
	f.advanceTime(pickupTime)
	f.expectDead("")
}

func TestAdviceNamesWhatKeepsABreakerOfALostSourceClosed(t *testing.T) {
	f := startFixture(t)
	f.setFeederMode("a", fenmarkv1.Mode_MODE_ADVISORY)
	f.loseSource("a")
	f.advanceTime(pickupTime)
	f.expectMatch(f.describeLostSource(), "the open of a-cb waits for approval.* / Review plan")
	f.setFeederMode("a", fenmarkv1.Mode_MODE_SUPPLY_ONLY)
	f.expectMatch(f.describeLostSource(), "a-cb cannot be opened: .*supply-only")
	f.cutRadio("a-cb")
	f.setFeederMode("a", fenmarkv1.Mode_MODE_SUPPLY_ONLY)
	f.setFeederMode("a", fenmarkv1.Mode_MODE_AUTOMATIC)
	f.expectOutages("a1:source_lost")
	f.expectMatch(f.getNextAction("a1").Text, "radio link of a-cb, or have a crew open it")
}

func TestStagedReturnAdvisesWaitingAndNoRepair(t *testing.T) {
	f := startFixture(t, removeTies, rateSource("a", 4010))
	returnSource := f.loseSource("a")
	f.advanceTime(time.Minute)
	f.expectMatch(f.getNextAction("a4").Text, "restore the source")
	returnSource()
	f.advanceTime(pickupTime)
	f.expectOutages("a4:limit")
	f.expectMatch(f.getNextAction("a4").Text, "cold load of the earlier stages")
}

func TestReturnedSourceAdvisesOneReturnOfAllItsFeeders(t *testing.T) {
	f := startFixture(t, shareSource)
	returnSource := f.loseSource("a")
	f.advanceTime(pickupTime)
	expectEqual(t, "the number of feeders whose return is advised", len(f.newStateAdvisor().ListOffNormalFeeders()), 0)
	returnSource()
	f.advanceTime(pickupTime)
	_, action := f.newStateAdvisor().AdviseOnReturnedSource(0)
	expectEqual(t, "the kind of the next action", action.GetKind(), fenmarkv1.NextAction_KIND_RETURN_SOURCE)
	f.sendWrite(&fenmarkv1.ReturnToNormalRequest{Source: action.GetSource()}, "")
	f.advanceTime(2 * pickupTime)
	f.expectOffNormal("")
	_, action = f.newStateAdvisor().AdviseOnReturnedSource(0)
	expectEqual(t, "whether an action remains", action != nil, false)
}
