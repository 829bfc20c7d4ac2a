package request_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
)

func TestCompletionWarnsOfTheDangersOfItsCloses(t *testing.T) {
	f := leadertest.StartFixture(t, addDonorFeeder)
	id := f.OpenOrder("open d12", "close db")
	expectCompletion := func(pattern string, exceptions ...string) {
		t.Helper()
		f.ExpectEffects(&fenmarkv1.CompleteOrderRequest{
			Id: id, Positions: leadertest.ParseSteps(exceptions...), Options: &fenmarkv1.WriteOptions{DryRun: true},
		}, pattern)
	}
	expectCompletion(`db is CLOSED\. \(true\) Automation may`)
	expectCompletion(`Closing db joins two supplies`, "close d12")
	f.PlaceTag("d2")
	expectCompletion(`DANGER: any supply through db reaches tagged segment d2\.`)
	expectCompletion(`db is OPEN\. \(true\) Automation may`, "open db")
}

func TestMarkOfAnOrdersOwnStepNamesNoDanger(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddLateral("a3", "x"), leadertest.RemoveController("s-x"))
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.SendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "x"}, "")
	f.OpenOrder("close s-x")
	const withoutDanger = `^\(false\) Closing s-x energizes [^D]*$`
	f.ExpectEffects(leadertest.NewClosedMark("s-x"), withoutDanger)
}
