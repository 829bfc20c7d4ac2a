package console

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/repair"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/changes"
)

// listAlarms returns the alarms of the committed state, with the ranking of repairs and, if queriesLeader, the
// leader's answers.
func listAlarms(f *leadertest.Fixture, queriesLeader bool) []*fenmarkv1.Alarm {
	input := surveyInput{cluster: &fenmarkv1.ClusterView{}, links: newLinkSurvey(f.Model), answers: leaderAnswers{}}
	if queriesLeader {
		f.SendWrite(&fenmarkv1.ListOutagesRequest{}, "")
		advisor, now := f.NewStateAdvisor(), time.UnixMilli(f.Now.Milliseconds())
		for _, row := range f.Response.Message.(*fenmarkv1.ListOutagesResponse).Segments {
			segment := f.Model.GetSegmentOfBus(row.Id)
			feeder := f.Model.Segments[segment].Feeder
			if input.answers[feeder] == nil {
				input.answers[feeder] = &feederAnswers{map[leaderQuery]leaderAnswer{}}
			}
			if logged := advisor.ExplainSegment(segment); logged.NeedsLeader {
				query := buildLeaderQuery(f.GetTerm().Committed, segment, logged)
				answer := leaderAnswer{reason: convertAnswer(row), nextAction: row.NextAction, answeredAt: now}
				input.answers[feeder].byQuery[query] = answer
			}
		}
	}
	current, now := f.GetTerm().Committed, time.UnixMilli(f.Now.Milliseconds())
	index := newFeederIndex(current, changes.NewTracker(current))
	input.wallTime, input.provedAt = now, now
	source := newRankingSource(current, index.refreshFeeders(input), 1)
	input.ranking = &fenmarkv1.ListRepairsResponse{
		Repairs: source.listRepairs(repair.NewRanker(f.Model), supervisor.DefaultSettings(), now),
	}
	return surveyIndex(index, input, now).overview.Alarms
}

// formatAlarms returns one line for each alarm.
func formatAlarms(alarms []*fenmarkv1.Alarm) (lines []string) {
	for _, alarm := range alarms {
		line := fmt.Sprintf("%d %s: %s | %s", alarm.Priority, alarm.Kind, alarm.Text, alarm.NextAction.GetText())
		if ranked := alarm.Repair; ranked != nil {
			line += fmt.Sprintf(" | restores %.0f kW", ranked.RestoredKw)
			for _, obstacle := range ranked.Obstacles {
				line += ", needs " + obstacle.Text
			}
		}
		lines = append(lines, line)
	}
	return lines
}

// collectAlarms returns the distinct alarms of the next duration, one on each line.
func collectAlarms(f *leadertest.Fixture, duration time.Duration, queriesLeader bool) string {
	var lines []string
	for end := f.Now + duration; f.Now < end; f.RunTick() {
		for _, line := range formatAlarms(listAlarms(f, queriesLeader)) {
			if !slices.Contains(lines, line) {
				lines = append(lines, line)
			}
		}
	}
	return strings.Join(lines, "\n")
}

func loseSource(f *leadertest.Fixture, ids ...string) (restoreSource func()) {
	defer f.AdvanceTime(2 * leadertest.SettleTime)
	return f.BeginEvent(scenario.Event{Type: scenario.SourceLoss, Sources: ids})
}

func setAllowance(f *leadertest.Fixture, source string, kw float64) {
	f.SendWrite(&fenmarkv1.SetAllowanceRequest{Source: source, Kw: &kw}, "")
	f.AdvanceTime(2 * leadertest.SettleTime)
}

// expectAlarms requires a match of pattern in the present alarms, and none of forbidden.
func expectAlarms(f *leadertest.Fixture, pattern, forbidden string) {
	f.T.Helper()
	expectText(f, strings.Join(formatAlarms(listAlarms(f, true)), "\n"), pattern, forbidden)
}

func expectText(f *leadertest.Fixture, text, pattern, forbidden string) {
	f.T.Helper()
	if f.ExpectMatch(text, pattern); regexp.MustCompile(forbidden).MatchString(text) {
		f.T.Errorf("the text is %q, expected no match of %s", text, forbidden)
	}
}

func TestRepairLeavesRoomForTheColdLoadOfAReclose(t *testing.T) {
	// Feeder b has room for a4, but not if its breaker then recloses.
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.RateBackup(102_100),
		leadertest.AddReclosing("b-cb"), leadertest.AddLateral("b1", "large"), func(network *grid.Network) {
			network.Buses[len(network.Buses)-1].KW = 100_000
		})
	removeFault := f.PlayFault("a4")
	loseSource(f, "a")
	expectAlarms(f, "Fault in a4 .* restores 0 kW", "restores [1-9]")
	removeFault()
	f.RepairAndReturn("a4")
	f.ExpectDead("a1 a2 a3 a4")
}

func TestRepairKeepsTheAllowances(t *testing.T) {
	for source, kw := range map[string]float64{"a": 1500, "": 3500} {
		f := leadertest.StartFixture(t, leadertest.RateBackup(1050))
		removeFault := f.PlayFault("a2")
		setAllowance(f, source, kw)
		expectAlarms(f, "Fault in a2 .* restores 0 kW, needs .* allowance", "needs no repair")
		setAllowance(f, source, kw+1000)
		expectAlarms(f, "Fault in a2 .* restores 1000 kW", "needs no repair")
		removeFault()
		f.RepairAndReturn("a2")
		f.ExpectDead("a3 a4")
	}
}

// moveBackupToHead joins feeder b to a1, so that a pickup lies between source a and the rest of its feeder.
func moveBackupToHead(network *grid.Network) {
	leadertest.RemoveTieAC(network)
	leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.From = "a1" })(network)
}

func TestLoadBehindAPickupWaitsForItsLostSource(t *testing.T) {
	for _, hadFault := range []bool{false, true} {
		f := leadertest.StartFixture(t, moveBackupToHead, leadertest.RateBackup(2500))
		if hadFault {
			f.PlayFault("a2")()
		}
		if loseSource(f, "a"); hadFault {
			f.RepairAndReturn("a2")
		}
		expectAlarms(f, "No supply in a2, a3 and a4: source a is lost.*restore the source", "Wait|Repair the fault")
	}
}

func TestOutageNamesTheAllowanceOfItsOwnSource(t *testing.T) {
	// The tie precedes a-cb in the search.
	f := leadertest.StartFixture(t, moveBackupToHead, func(network *grid.Network) {
		slices.Reverse(network.Switches)
	})
	setAllowance(f, "a", 500)
	setAllowance(f, "b", 500)
	loseSource(f, "a")()
	f.AdvanceTime(2 * leadertest.SettleTime)
	expectAlarms(f, "No supply in a1.*: source a would supply", "source b would")
	setAllowance(f, "a", 9000)
	f.ExpectDead("")
}

func TestTemporaryFaultRaisesNoUrgentAlarm(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"))
	removeFault := f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	alarms := collectAlarms(f, time.Second, false)
	removeFault()
	expectText(f, alarms+"\n"+collectAlarms(f, 4*time.Second, false), "3 restoring", "(?m)^1 |a person")
}

func TestUnexplainedOutageRaisesItsAlarmAfterTheTimeout(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.CutRadio("a34")
	f.MoveByHand("a34", scenario.PositionOpen)
	f.AdvanceTime(explanationTimeout)
	expectAlarms(f, "1 unrestored: No supply in a4: .* a person may have opened a switch", "awaited")
}

func TestReturnRaisesNoUrgentAlarm(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddReclosing("a-cb"))
	removeFault := f.PlayFault("a1")
	f.AdvanceTime(2 * leadertest.SettleTime)
	removeFault()
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a1", ReturnToNormal: true}, "")
	expectText(f, collectAlarms(f, leadertest.SettleTime, true), "3 restoring", "(?m)^1 |Remove what|a person")
	f.ExpectOffNormal("")
}

func TestReturnedSourceHasAnAlarmWhileTiesCarryItsLoad(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(2500))
	loseSource(f, "a")()
	f.AdvanceTime(2 * leadertest.SettleTime)
	expectAlarms(f, "source_returned: .* the load of a34 . Once its supply is steady", "requested")
	setAllowance(f, "a", 100)
	f.SendWrite(&fenmarkv1.ReturnToNormalRequest{Source: "a"}, "")
	f.AdvanceTime(leadertest.SettleTime)
	expectAlarms(f, "source_returned: .* is requested: .* the allowance of 100 kW for source a", "Once its supply")
	setAllowance(f, "a", 9000)
	f.ExpectOffNormal("")
	expectAlarms(f, "allowance", "source_returned")
	f.PlayFault("a2")
	expectAlarms(f, "Fault in a2", "source_returned")
}

func TestOpenFuseIsNeitherLeftToAutomationNorBlamedForItsTrunk(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RateBackup(1050), leadertest.AddLateralOfKindFuse("a2", "x"))
	f.PlayFault("x")
	f.MarkPosition("s-x", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	action := f.NewStateAdvisor().AdviseOnHeldSwitch(f.Model.SwitchByID["s-x"])
	expectText(f, action.Text, "only a crew", "automation")
	loseSource(f, "a")
	expectAlarms(f, "No supply in a1, a2, a3 and a4: source a is lost", "a person opened")
}
