package request_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/supervisor/state"
)

func TestRepeatedKeyWithAnotherReasonIsRefused(t *testing.T) {
	f := leadertest.StartFixture(t)
	for _, c := range [][2]string{{"crew 1", ""}, {"crew 1 ", ""}, {"crew 2", `with the reason "crew 1"`}} {
		f.SendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a2",
			Options: &fenmarkv1.WriteOptions{IdempotencyKey: "k", Reason: c[0]}}, c[1])
	}
}

func TestWriteOlderThanTheReceiptsIsNotCalledCancelled(t *testing.T) {
	f := leadertest.StartFixture(t)
	newOptions := func(key any) *fenmarkv1.WriteOptions { return &fenmarkv1.WriteOptions{IdempotencyKey: fmt.Sprint(key)} }
	for key := range 10_001 {
		f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: newOptions(key)}, "")
	}
	restored := state.Restore(f.Model, 0, 0, f.GetTerm().Committed.Snapshot())
	leadertest.ExpectEqual(t, "a snapshot's memory of the first key",
		restored.MayHaveExpiredReceipt(leadertest.Administrator.Name, "0"), true)
	for range 2 {
		f.SendWrite(&fenmarkv1.CancelWriteRequest{Options: newOptions(0)}, "may have committed")
	}
	f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true, Options: newOptions(0)}, "may have committed")
	f.SendWrite(&fenmarkv1.CancelWriteRequest{Options: newOptions("unused")}, "")
	leadertest.ExpectEqual(t, "cancelled", f.Response.Message.(*fenmarkv1.WriteResponse).Cancelled, true)
}

func TestLongRequestIsInTheLogAndNotInTheState(t *testing.T) {
	f, request := leadertest.StartFixture(t), &fenmarkv1.SetForecastRequest{Options: &fenmarkv1.WriteOptions{IdempotencyKey: "k"}}
	for i := range 96 {
		request.Profile = append(request.Profile, &fenmarkv1.SetForecastRequest_Step{AtS: float64(900 * i), Scale: 1.125})
	}
	f.SendWrite(request, "")
	contents, err := f.Store.Load()
	f.CheckError(err)
	var logged string
	for _, stored := range contents.Entries {
		if entry, err := state.Decode(stored.Data); err == nil && len(entry.Receipts) > 0 {
			logged = entry.Receipts[0].LongRequest
		}
	}
	f.ExpectMatch(logged, `"at_s":85500,"scale":1.125`)
	leadertest.ExpectEqual(t, "the kept request",
		f.GetTerm().Committed.FindReceipt(leadertest.Administrator.Name, "k").LongRequest, "")
}

func TestRefusedOpenOfASilentSwitchDoesNotTrustItsPosition(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.CutRadio("ab")
	f.WaitUntil(func() bool { return f.GetTerm().Contacts.IsSilent(f.Model.SwitchByID["ab"]) })
	f.AdvanceTime(10 * time.Millisecond)
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "ab", Position: fenmarkv1.Position_POSITION_OPEN}, "silent")
	f.ExpectMatch(f.Response.Refusal.NextAction.Text, "^Restore the radio link of ab")
}

func TestProbeHasAnEffect(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.PlayFault("a2")
	f.ExpectEffects(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, `\(true\) .*a2`)
}
