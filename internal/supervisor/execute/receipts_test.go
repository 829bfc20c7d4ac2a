package execute_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/state"
)

func TestRepeatedKeyWithAnotherReasonIsRefused(t *testing.T) {
	f := startFixture(t)
	for _, c := range [][2]string{{"crew 1", ""}, {"crew 1 ", ""}, {"crew 2", `with the reason "crew 1"`}} {
		f.sendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a2", Options: &fenmarkv1.WriteOptions{IdempotencyKey: "k", Reason: c[0]}}, c[1])
	}
}

func TestWriteOlderThanTheReceiptsIsNotCalledCancelled(t *testing.T) {
	f := startFixture(t)
	newOptions := func(key any) *fenmarkv1.WriteOptions { return &fenmarkv1.WriteOptions{IdempotencyKey: fmt.Sprint(key)} }
	for key := range 10_001 {
		f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: newOptions(key)}, "")
	}
	restored := state.Restore(f.model, 0, 0, f.getTerm().Committed.Snapshot())
	expectEqual(t, "a snapshot's memory of the first key", restored.MayHaveExpiredReceipt(administrator.Name, "0"), true)
	for range 2 {
		f.sendWrite(&fenmarkv1.CancelWriteRequest{Options: newOptions(0)}, "may have committed")
	}
	f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: newOptions(0)}, "may have committed")
	f.sendWrite(&fenmarkv1.CancelWriteRequest{Options: newOptions("unused")}, "")
	expectEqual(t, "cancelled", f.response.Message.(*fenmarkv1.WriteResponse).Cancelled, true)
}

func TestLongRequestIsInTheLogAndNotInTheState(t *testing.T) {
	f, request := startFixture(t), &fenmarkv1.SetForecastRequest{Options: &fenmarkv1.WriteOptions{IdempotencyKey: "k"}}
	for i := range 96 {
		request.Profile = append(request.Profile, &fenmarkv1.SetForecastRequest_Step{AtS: float64(900 * i), Scale: 1.125})
	}
	f.sendWrite(request, "")
	contents, err := f.store.Load()
	f.checkError(err)
	var logged string
	for _, stored := range contents.Entries {
		if entry, err := state.Decode(stored.Data); err == nil && len(entry.Receipts) > 0 {
			logged = entry.Receipts[0].LongRequest
		}
	}
	f.expectMatch(logged, `"at_s":85500,"scale":1.125`)
	expectEqual(t, "the kept request", f.getTerm().Committed.FindReceipt(administrator.Name, "k").LongRequest, "")
}

func TestRefusedOpenOfASilentSwitchDoesNotTrustItsPosition(t *testing.T) {
	f := startFixture(t)
	f.cutRadio("ab")
	f.waitUntil(func() bool { return f.getTerm().Contacts.IsSilent(f.model.SwitchByID["ab"]) })
	f.advanceTime(10 * time.Millisecond)
	f.sendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "ab", Position: fenmarkv1.Position_POSITION_OPEN}, "silent")
	f.expectMatch(f.response.Refusal.NextAction.Text, "^Restore the radio link of ab")
}

func TestProbeHasAnEffect(t *testing.T) {
	f := startFixture(t)
	f.playFault("a2")
	f.expectEffects(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, `\(true\) .*a2`)
}
