package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func (c *statusCommand) printStatuses(console *Console, api *client.Client, results []statusResult) error {
	if c.JSON {
		return printStatusesAsJSON(console, api, results)
	}
	view := chooseStatusView(results)
	// Scripts may count columns, so only a cluster with sites has that one.
	addSite := func(row []any, site string) []any {
		if view.GetReplicas() != nil && view.Replicas[0].Site != "" {
			return slices.Insert(row, 2, any(site))
		}
		return row
	}
	err := printTable(console, func(table io.Writer) {
		printRow(table, addSite([]any{
			"REPLICA", "URL", "STATE", "TERM", "VERSION", "REACHES", "HEARD", "GRANTED", "MODE", "CLOSING", "PROBLEMS",
		}, "SITE")...)
		for index := range results {
			site := ""
			if index < len(view.GetReplicas()) {
				site = view.Replicas[index].Site
			}
			row := append(
				[]any{index, strings.TrimSuffix(api.Replica(index).URL(), "https://")},
				listStatusCells(results[index], results)...)
			printRow(table, addSite(row, site)...)
		}
	})
	if view.GetServing() {
		printCriticalSites(console, view.CriticalSites)
	}
	return err
}

// chooseStatusView returns the status of the leader, or else of any replica that has answered, or nil.
func chooseStatusView(results []statusResult) (view *fenmarkv1.GetStatusResponse) {
	for _, result := range results {
		status := result.response
		if result.err == nil && (view == nil || status.Serving && status.Leader == status.Replica) {
			view = status
		}
	}
	return view
}

// listStatusCells returns the cells of a replica's row from STATE on.
func listStatusCells(result statusResult, results []statusResult) []any {
	if errors.Is(result.err, errRemoved) {
		problems := errRemoved.Error()
		if result.response != nil {
			problems += ", and still runs: " + describeProblems(result.response, results)
		}
		return []any{"removed", "", "", "", "", "", "", "", problems}
	} else if result.err != nil {
		return []any{"no answer", "", "", "", "", "", "", "", result.err}
	}
	status, closing := result.response, "enabled"
	if status.ClosingStopped {
		closing = "STOPPED"
	}
	heard, granted := fmt.Sprintf(
		"%d/%d",
		status.ControllersHeard,
		status.ControllerCount,
	), any(
		status.ControllersGranted,
	)
	if isVoteOnly(status) {
		heard, granted = "-", "-"
	}
	return []any{
		describeReplica(status), status.Term, status.Version, status.ReachableReplicas, heard, granted,
		formatEnum(status.Mode), closing, describeProblems(status, results),
	}
}

func isVoteOnly(status *fenmarkv1.GetStatusResponse) bool {
	return int(status.Replica) < len(status.Replicas) && status.Replicas[status.Replica].VotesOnly
}

func printStatusesAsJSON(console *Console, api *client.Client, results []statusResult) (err error) {
	replicas := make([]struct {
		URL    string          `json:"url"`
		Status json.RawMessage `json:"status,omitempty"`
		Error  string          `json:"error,omitempty"`
	}, len(results))
	for index, result := range results {
		replicas[index].URL = api.Replica(index).URL()
		if result.err != nil {
			replicas[index].Error = result.err.Error()
		} else if replicas[index].Status, err = jsonOptions.Marshal(result.response); err != nil {
			return err
		}
	}
	return console.printJSON(map[string]any{"replicas": replicas})
}

func describeReplica(status *fenmarkv1.GetStatusResponse) string {
	switch {
	case status.Recovering:
		return "recovering"
	case !status.Serving:
		return "stale"
	case int(status.Replica) < len(status.Replicas) && status.Replicas[status.Replica].Learner:
		return "learner"
	case isVoteOnly(status):
		return "voter"
	case status.Leader == status.Replica:
		return "leader"
	}
	return "follower"
}

// describeProblems names the problems of the replica's own link and disk, and those that
// replicas which cannot exchange messages with it state of it.
func describeProblems(status *fenmarkv1.GetStatusResponse, results []statusResult) string {
	if int(status.Replica) >= len(status.Replicas) {
		return "not reported"
	}
	problems := slices.Clone(status.Replicas[status.Replica].Problems)
	for _, result := range results {
		if views := result.response.GetReplicas(); len(views) == len(status.Replicas) &&
			!views[status.Replica].Reachable {
			for _, problem := range views[status.Replica].Problems {
				if !slices.Contains(problems, problem) {
					problems = append(problems, problem)
				}
			}
		}
	}
	if status.HistoryProblem != "" {
		problems = append(problems, "its history is not written: "+status.HistoryProblem)
	}
	return cmp.Or(strings.Join(problems, "; "), "none")
}
