package server_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
)

func TestRequestPastALimitIsRefusedAsInvalid(t *testing.T) {
	operator := startServer(t)["operator"]
	repeatItem := func(item string, count int) string { return "[" + strings.Repeat(item+",", count-1) + item + "]" }
	for _, c := range []struct{ method, field, value, fragment string }{
		{"GetSwitchStates", "switches", repeatItem(`"a"`, 120_001), "switches has 120001 ids"},
		{"GetSwitchStates", "feeders", repeatItem(`"a"`, 120_001), "feeders has 120001 ids"},
		{"ListOutages", "buses", repeatItem(`"a"`, 120_001), "buses has 120001 ids"},
		{"ListTags", "ids", repeatItem("1", 120_001), "ids has 120001 ids"},
		{"SetForecast", "profile", repeatItem("{}", 10_001), "profile has 10001 steps"},
		{"ReportRepair", "more_buses", repeatItem(`""`, 1001), "more_buses has 1001 ids"},
		{"PlaceTag", "bus", `"` + strings.Repeat("a", 1<<20) + `"`, "expected at most 524288"},
	} {
		expectResponse(t, operator, servicePath+c.method, fmt.Sprintf("{%q: %s}", c.field, c.value), http.StatusBadRequest, c.fragment)
	}
	expectResponse(t, operator, "/fenmark.v1.ConsoleService/GetFeeder", `{"feeder": "`+strings.Repeat("a", 1<<20)+`"}`, http.StatusBadRequest, "expected at most 16384")
}

func TestRepeatedSwitchIDGivesOneState(t *testing.T) {
	viewer := startServer(t)["viewer"]
	all, err := viewer.GetSwitchStates(t.Context(), &fenmarkv1.GetSwitchStatesRequest{})
	check(t, err)
	ids := []string{all.Switches[1].Id, all.Switches[0].Id}
	response, err := viewer.GetSwitchStates(t.Context(), &fenmarkv1.GetSwitchStatesRequest{Switches: slices.Repeat(ids, 60_000)})
	check(t, err)
	if len(response.Switches) != 2 || response.Switches[0].Id != ids[0] {
		t.Errorf("the answer has %d states and starts with %s, expected one for each of %v", len(response.Switches), response.Switches[0].Id, ids)
	}
}

func TestSwitchNamedByIDAndByFeederGivesOneState(t *testing.T) {
	viewer := startServer(t)["viewer"]
	request := &fenmarkv1.GetSwitchStatesRequest{Feeders: []string{"f1"}}
	feeder, err := viewer.GetSwitchStates(t.Context(), request)
	check(t, err)
	request.Switches = []string{feeder.Switches[1].Id}
	response, err := viewer.GetSwitchStates(t.Context(), request)
	check(t, err)
	if len(response.Switches) != len(feeder.Switches) || response.Switches[0].Id != request.Switches[0] {
		t.Errorf("the answer has %d states and starts with %s, expected %d and %s", len(response.Switches), response.Switches[0].Id, len(feeder.Switches), request.Switches[0])
	}
}

func TestLongListIsWholeAndCanBeFiltered(t *testing.T) {
	const tagCount = 600
	operator := startServer(t)["operator"]
	all, err := operator.GetSwitchStates(t.Context(), &fenmarkv1.GetSwitchStatesRequest{})
	check(t, err)
	var group sync.WaitGroup
	for range 60 {
		group.Go(func() {
			for range tagCount / 60 {
				if _, err := operator.PlaceTag(t.Context(), &fenmarkv1.PlaceTagRequest{Switch: all.Switches[0].Id}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	whole, err := operator.ListTags(t.Context(), &fenmarkv1.ListTagsRequest{})
	if err != nil || len(whole.Tags) != tagCount {
		t.Fatalf("the list has %d tags and the error %v, expected %d tags", len(whole.GetTags()), err, tagCount)
	}
	lastID := whole.Tags[tagCount-1].Id
	expectResponse(t, operator, "/leader"+servicePath+"ListTags", "{}", http.StatusOK, fmt.Sprintf(`"%d"`, lastID))
	filtered, err := operator.ListTags(t.Context(), &fenmarkv1.ListTagsRequest{Ids: []uint64{lastID, 0, lastID}})
	if err != nil || len(filtered.Tags) != 1 || filtered.Tags[0].Id != lastID {
		t.Errorf("the filtered list has %d tags and the error %v, expected only tag %d", len(filtered.GetTags()), err, lastID)
	}
}

func TestViewOfAFeederNeedsASlot(t *testing.T) {
	const path, body = "/fenmark.v1.ConsoleService/GetFeeder", `{"feeder": "f1"}`
	s, clients := startServerWithClients(t)
	release := s.HoldFeederSlots(t.Context())
	expectResponse(t, clients["viewer"], path, body, http.StatusServiceUnavailable, "too many large requests")
	release()
	clustertest.WaitUntil(t, "the feeder is served", func() bool {
		status, _ := sendRequest(t, clients["viewer"], path, body)
		return status == http.StatusOK
	})
}
