package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// maxQueryIDs is the API's limit on each list of ids.
const maxQueryIDs = 120_000

// floodCall is the largest request of one method.
type floodCall struct {
	name string
	send func(context.Context, *client.Replica) error
}

func newFloodCall[Request, Response any](
	name string, method func(*client.Replica, context.Context, *Request) (*Response, error), request *Request,
) floodCall {
	return floodCall{name, func(ctx context.Context, replica *client.Replica) error {
		_, err := method(replica, ctx, request)
		return err
	}}
}

func listFloodCalls(switches []*fenmarkv1.SwitchState, bus string) []floodCall {
	var switchIDs, busIDs []string
	var tagIDs []uint64
	for index := range maxQueryIDs {
		switchIDs, busIDs = append(switchIDs, switches[index%len(switches)].Id), append(busIDs, bus)
		tagIDs = append(tagIDs, uint64(index))
	}
	type replica = client.Replica
	return []floodCall{
		newFloodCall("all switches", (*replica).GetSwitchStates, &fenmarkv1.GetSwitchStatesRequest{}),
		newFloodCall("switch ids", (*replica).GetSwitchStates, &fenmarkv1.GetSwitchStatesRequest{Switches: switchIDs}),
		newFloodCall("all outages", (*replica).ListOutages, &fenmarkv1.ListOutagesRequest{}),
		newFloodCall("page of outages", (*replica).ListOutages, &fenmarkv1.ListOutagesRequest{PageSize: 2000}),
		newFloodCall("bus ids", (*replica).ListOutages, &fenmarkv1.ListOutagesRequest{Buses: busIDs}),
		newFloodCall("all tags", (*replica).ListTags, &fenmarkv1.ListTagsRequest{}),
		newFloodCall("tag ids", (*replica).ListTags, &fenmarkv1.ListTagsRequest{Ids: tagIDs}),
		newFloodCall("plans", (*replica).ListPlans, &fenmarkv1.ListPlansRequest{}),
		newFloodCall("alarms", (*replica).ListAlarms, &fenmarkv1.ListAlarmsRequest{}),
		newFloodCall("repairs", (*replica).ListRepairs, &fenmarkv1.ListRepairsRequest{}),
		newFloodCall("overview", (*replica).GetOverview, &fenmarkv1.GetOverviewRequest{}),
		newFloodCall("events", (*replica).ListEvents, &fenmarkv1.ListEventsRequest{Limit: 10_000}),
		newFloodCall("report", (*replica).GetReport,
			&fenmarkv1.GetReportRequest{Format: fenmarkv1.GetReportRequest_FORMAT_HTML}),
	}
}

// floodCluster has every viewer send the leader each call in turn, for an equal share of the time, and then all mixed.
func floodCluster(profilePaths []string) {
	var viewers []*client.Client
	for _, path := range profilePaths {
		viewers = append(viewers, requireValue(client.Open(path)))
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	leader := int(requireValue(viewers[0].GetStatus(ctx, &fenmarkv1.GetStatusRequest{})).Leader)
	switches := requireValue(viewers[0].GetSwitchStates(ctx, &fenmarkv1.GetSwitchStatesRequest{})).Switches
	calls, results, printUse := listFloodCalls(switches, "f1-b1"), newSamples(), watchReplicas(viewers[0])
	start, phaseTime := time.Now(), *duration/time.Duration(len(calls)+1)
	var group sync.WaitGroup
	for index, viewer := range viewers {
		group.Go(func() {
			for time.Since(start) < *duration {
				call := calls[index%len(calls)]
				if phase := int(time.Since(start) / phaseTime); phase < len(calls) {
					call = calls[phase]
				}
				results.timeCall(call.name, 2*callTimeout, func(ctx context.Context) error {
					return call.send(ctx, viewer.Replica(leader))
				})
			}
		})
	}
	group.Wait()
	results.printTable()
	fmt.Println(len(viewers), "viewers")
	printUse()
}
