package execute_test

import (
	"math"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
)

func (f *fixture) setAllowance(source string, kw float64) {
	f.t.Helper()
	f.sendWrite(&fenmarkv1.SetAllowanceRequest{Source: source, Kw: &kw}, "")
	f.advanceTime(pickupTime)
}

// cycleSources takes the sources with ids until their breakers are open. They return with closing stopped.
func (f *fixture) cycleSources(ids ...string) {
	f.setClosingStopped(true)
	var returns []func()
	for _, id := range ids {
		returns = append(returns, f.loseSource(id))
	}
	f.advanceTime(pickupTime)
	for _, returnSource := range returns {
		returnSource()
	}
	f.advanceTime(time.Second)
}

func TestSourceAllowanceStagesAReturn(t *testing.T) {
	f := startFixture(t, removeTies)
	f.setAllowance("a", 2100)
	f.cycleSources("a")
	f.setClosingStopped(false)
	f.advanceTime(pickupTime)
	f.expectOutages("a3:allowance a4:allowance")
	f.expectMatch(f.getNextAction("a3").Text, "fenmark allowance")
	f.closeSwitch("a23", "above its allowance of 2100 kW")
	f.setAllowance("a", 3100)
	f.expectDead("a4")
	f.expectEffects(&fenmarkv1.SetAllowanceRequest{Source: "a", Clear: true}, `clears .* \(true\) Dead segments`)
	f.advanceTime(pickupTime)
	f.expectDead("")
}

func TestPickupDividesItsLoadBetweenTheAllowancesOfItsBackups(t *testing.T) {
	f := startFixture(t)
	f.setAllowance("b", 1500)
	f.setAllowance("c", 3500)
	f.loseSource("a")
	f.advanceTime(pickupTime)
	f.expectOffNormal("a-cb a23 ac")
}

func TestUtilityAllowanceGoesToTheHighestPriority(t *testing.T) {
	for _, urgent := range []string{"a", "b", "c"} {
		f := startFixture(t, removeTies, changeBus(urgent+"1", func(bus *grid.BusRecord) { bus.Priority = new(5.0) }))
		f.cycleSources("a", "b", "c")
		f.setAllowance("", 1500)
		f.setClosingStopped(false)
		f.advanceTime(pickupTime)
		expectEqual(t, "the number of dead segments", f.getTerm().Draft.CountDeadSegments(), 5)
		expectEqual(t, "whether "+urgent+"1 is dead", f.getSegment(urgent+"1").Dead, false)
		f.setAllowance("", 4500)
		expectEqual(t, "the number of dead segments", f.getTerm().Draft.CountDeadSegments(), 2)
		expectEqual(t, "the number of refused closes", f.getTerm().Counters["close_blocked"], 0)
	}
}

func TestOperatorsClosesOfOneEntryShareTheUtilityAllowance(t *testing.T) {
	f := startFixture(t, removeTies)
	f.cycleSources("b", "c")
	f.setAllowance("", 5500)
	f.closeSwitch("b-cb", "")
	f.closeSwitch("c-cb", "the utility would supply")
}

func TestAllowanceBelowTheLoadShedsNothing(t *testing.T) {
	f := startFixture(t)
	f.expectEffects(&fenmarkv1.SetAllowanceRequest{Kw: new(5000.0)}, `above 5000 kW .* \(true\) More than that`)
	f.advanceTime(pickupTime)
	f.expectOffNormal("")
}

func TestAllowanceAndLossOutlastARestartAndAModelChange(t *testing.T) {
	f := startFixture(t, removeTies)
	f.setAllowance("a", 2100)
	returnSource := f.loseSource("a")
	f.advanceTime(pickupTime)
	f.restartReplica()
	f.advanceTime(settleTime)
	f.applyModelEdit(func(network *grid.Network) {
		network.Sources[0], network.Sources[2] = network.Sources[2], network.Sources[0]
	})
	draft := f.getTerm().Draft
	expectEqual(t, "whether a is lost", draft.IsSourceLost(draft.Model.SourceByID["a"]), true)
	f.expectMatch(f.requestModelEdit(func(network *grid.Network) {
		for index := range network.Sources {
			network.Sources[index].ID += "-renamed"
		}
	}), "clear the allowance first")
	returnSource()
	f.advanceTime(pickupTime)
	expectEqual(t, "the number of dead segments", f.getTerm().Draft.CountDeadSegments(), 2)
}

func TestAllowanceOutlastsARestoreOfABackup(t *testing.T) {
	f := startFixture(t)
	f.setAllowance("b", 2100)
	f.restoreBackup(f.takeBackup())
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.GetSettingsRequest{}, "")
	allowance := f.response.Message.(*fenmarkv1.GetSettingsResponse).Allowances[0]
	expectEqual(t, "the source", allowance.Source, "b")
	expectEqual(t, "the load", allowance.Kw, 2100)
}

func TestBadAllowanceIsRefused(t *testing.T) {
	f := startFixture(t)
	f.sendWrite(&fenmarkv1.SetAllowanceRequest{}, "exactly one of kw and clear")
	f.sendWrite(&fenmarkv1.SetAllowanceRequest{Kw: new(1.0), Clear: true}, "exactly one of kw and clear")
	f.sendWrite(&fenmarkv1.SetAllowanceRequest{Kw: new(-1.0)}, "kw is -1")
	f.sendWrite(&fenmarkv1.SetAllowanceRequest{Kw: new(math.NaN())}, "kw is NaN")
	f.sendWrite(&fenmarkv1.SetAllowanceRequest{Kw: new(1.0), Source: "z"}, `"z"`)
}

func TestAllowanceOfASourcePlansNoOutageElsewhere(t *testing.T) {
	f := startFixture(t, removeTies)
	f.playFault("a2")
	f.advanceTime(10 * time.Minute)
	before := f.getTerm().Counters["area_decided"]
	f.setAllowance("b", 1500)
	expectEqual(t, "the number of decisions", f.getTerm().Counters["area_decided"]-before, 0)
}
