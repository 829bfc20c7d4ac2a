package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestCompletionWarnsOfTheDangersOfItsCloses(t *testing.T) {
	f := startFixture(t, addDonorFeeder)
	id := f.openOrder("open d12", "close db")
	expectCompletion := func(pattern string, exceptions ...string) {
		t.Helper()
		f.expectEffects(&fenmarkv1.CompleteOrderRequest{
			Id: id, Positions: parseSteps(exceptions...), Options: &fenmarkv1.WriteOptions{DryRun: true},
		}, pattern)
	}
	expectCompletion(`db is CLOSED\. \(true\) Automation may`)
	expectCompletion(`Closing db joins two supplies`, "close d12")
	f.placeTag("d2")
	expectCompletion(`DANGER: any supply through db reaches tagged segment d2\.`)
	expectCompletion(`db is OPEN\. \(true\) Automation may`, "open db")
}

func TestMarkOfAnOrdersOwnStepNamesNoDanger(t *testing.T) {
	f := startFixture(t, addLateral("a3", "x"), removeController("s-x"))
	f.markPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.sendWrite(&fenmarkv1.ReleaseHoldRequest{Bus: "x"}, "")
	f.openOrder("close s-x")
	const withoutDanger = `^\(false\) Closing s-x energizes [^D]*$`
	f.expectEffects(newClosedMark("s-x"), withoutDanger)
}
