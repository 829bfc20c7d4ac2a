package restore_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
)

// describeLostSource returns the text and the next action of the only lost source.
func describeLostSource(f *leadertest.Fixture) string {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.ListOutagesRequest{}, "")
	lost := f.Response.Message.(*fenmarkv1.ListOutagesResponse).LostSources
	leadertest.ExpectEqual(f.T, "the number of lost sources", len(lost), 1)
	return lost[0].Text + " / " + lost[0].NextAction.Text
}

func TestOutagesOfALostSourceShareItsIncidentAndNameIt(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ShareSource, rateSource("c", 3500))
	returnSource := loseSource(f, "a")
	f.AdvanceTime(2 * time.Second)
	f.ExpectOutages("a1:source_lost b1:source_lost a2:source_lost a3:source_lost a4:source_lost")
	for _, bus := range []string{"a1", "a4", "b1"} {
		leadertest.ExpectEqual(t, "the incident of "+bus, f.GetSegment(bus).Incident,
			f.GetTerm().Draft.GetSourceLoss(0).Incident)
	}
	f.ExpectMatch(describeLostSource(f), "waits for source_loss_delay_s.*behind a-cb and b-cb as live.* / Wait")
	f.ExpectEffects(&fenmarkv1.PlaceTagRequest{Bus: "a2", Options: &fenmarkv1.WriteOptions{DryRun: true}},
		`\(true\) Segment a2 is joined to a lost source`)
	f.AdvanceTime(pickupTime)
	f.ExpectMatch(describeLostSource(f), "^Source a is lost / Have the transmission operator")
	f.SendWrite(&fenmarkv1.ListOutagesRequest{Buses: []string{"a1"}}, "")
	outage := f.Response.Message.(*fenmarkv1.ListOutagesResponse).Segments[0]
	f.ExpectMatch(
		outage.Cause+": "+outage.Detail+" / "+outage.NextAction.Text,
		"^source_lost: source a is lost, and no neighbour can take it: source c would supply .* / Have the transmission",
	)
	returnSource()
	f.AdvanceTime(pickupTime)
	f.ExpectDead("")
}

func TestAdviceNamesWhatKeepsABreakerOfALostSourceClosed(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.SetFeederMode("a", fenmarkv1.Mode_MODE_ADVISORY)
	loseSource(f, "a")
	f.AdvanceTime(pickupTime)
	f.ExpectMatch(describeLostSource(f), "the open of a-cb waits for approval.* / Review plan")
	f.SetFeederMode("a", fenmarkv1.Mode_MODE_SUPPLY_ONLY)
	f.ExpectMatch(describeLostSource(f), "a-cb cannot be opened: .*supply-only")
	f.CutRadio("a-cb")
	f.SetFeederMode("a", fenmarkv1.Mode_MODE_SUPPLY_ONLY)
	f.SetFeederMode("a", fenmarkv1.Mode_MODE_AUTOMATIC)
	f.ExpectOutages("a1:source_lost")
	f.ExpectMatch(f.GetNextAction("a1").Text, "radio link of a-cb, or have a crew open it")
}

func TestStagedReturnAdvisesWaitingAndNoRepair(t *testing.T) {
	f := leadertest.StartFixture(t, removeTies, rateSource("a", 4010))
	returnSource := loseSource(f, "a")
	f.AdvanceTime(time.Minute)
	f.ExpectMatch(f.GetNextAction("a4").Text, "restore the source")
	returnSource()
	f.AdvanceTime(pickupTime)
	f.ExpectOutages("a4:limit")
	f.ExpectMatch(f.GetNextAction("a4").Text, "cold load of the earlier stages")
}

func TestReturnedSourceAdvisesOneReturnOfAllItsFeeders(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ShareSource)
	returnSource := loseSource(f, "a")
	f.AdvanceTime(pickupTime)
	leadertest.ExpectEqual(t, "the number of feeders whose return is advised",
		len(f.NewStateAdvisor().ListOffNormalFeeders()), 0)
	returnSource()
	f.AdvanceTime(pickupTime)
	_, action := f.NewStateAdvisor().AdviseOnReturnedSource(0)
	leadertest.ExpectEqual(t, "the kind of the next action", action.GetKind(), fenmarkv1.NextAction_KIND_RETURN_SOURCE)
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Source: action.GetSource()}, "")
	f.AdvanceTime(2 * pickupTime)
	f.ExpectOffNormal("")
	_, action = f.NewStateAdvisor().AdviseOnReturnedSource(0)
	leadertest.ExpectEqual(t, "whether an action remains", action != nil, false)
}
