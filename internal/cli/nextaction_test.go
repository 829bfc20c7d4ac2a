package cli

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestPrintedCommandTakesNoIDForAFlag(t *testing.T) {
	for kind, expected := range map[fenmarkv1.NextAction_Kind]string{
		fenmarkv1.NextAction_KIND_MARK_OPEN:     "switches mark -- -s open",
		fenmarkv1.NextAction_KIND_PLACE_TAG:     "tags place --bus=-a --reason CREW",
		fenmarkv1.NextAction_KIND_REPORT_REPAIR: "outages repair --also=-b --return-to-normal --incident 0 -- -a",
	} {
		if actual := buildCommand(&fenmarkv1.NextAction{Kind: kind, Switch: "-s", Bus: "-a", MoreBuses: []string{"-b"}}); actual != expected {
			t.Errorf("the command is %q, expected %q", actual, expected)
		}
	}
}

func TestPrintedRepairStatesAFindingInAZoneWithFuses(t *testing.T) {
	next := &fenmarkv1.NextAction{
		Kind: fenmarkv1.NextAction_KIND_REPORT_REPAIR, Text: "Report.", Bus: "a", MoreBuses: []string{"b"}, Id: 7,
		NeedsFinding: true,
	}
	const expected = "next: Report. " +
		"(fenmark outages repair FAULTED_BUS --found --also a --also b --return-to-normal --incident 7) or " +
		"(fenmark outages repair a --nothing-found --also b --return-to-normal --incident 7)"
	if actual := formatNextAction(next); actual != expected {
		t.Errorf("the next action is %q, expected %q", actual, expected)
	}
}
