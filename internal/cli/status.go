package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

const (
	// replicaTimeout bounds a call to one replica, which is never retried.
	replicaTimeout     = 3 * time.Second
	statusPollInterval = 100 * time.Millisecond
)

func init() { register("status", "Show each replica of a running cluster.", &statusCommand{}) }

type statusCommand struct {
	remoteFlags
	Wait string `enum:"none,leader,replicas,ready" default:"none" help:"First wait, up to --timeout, for a serving leader (leader), for every replica to serve and to hold the whole history (replicas), or for every controller too (ready)."`
	// historyVersion is the log's version when every replica first served.
	historyVersion uint64
}

// replicaResult is one replica's answer to a call that went to all.
type replicaResult[Response any] struct {
	response  Response
	err       error
	isLearner bool
}

func (r replicaResult[Response]) isMember() bool {
	return !r.isLearner && !errors.Is(r.err, errRemoved)
}

// errRemoved is the result of a replica that is no member of the group. It is no failure.
var errRemoved = errors.New("removed from the group")

// selectMembers omits the results of the learners and of the removed replicas.
func selectMembers[Response any](results []replicaResult[Response]) []replicaResult[Response] {
	return slices.DeleteFunc(slices.Clone(results), func(r replicaResult[Response]) bool { return !r.isMember() })
}

func callEachReplica[Response any](ctx context.Context, c *client.Client, call func(context.Context, *client.Replica) (Response, error)) []replicaResult[Response] {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	results := make([]replicaResult[Response], c.ReplicaCount())
	var group sync.WaitGroup
	for index := range results {
		if c.Replica(index).IsRemoved() {
			results[index].err = errRemoved
			continue
		}
		group.Go(func() { results[index].response, results[index].err = call(ctx, c.Replica(index)) })
	}
	group.Wait()
	return results
}

type statusResult = replicaResult[*fenmarkv1.GetStatusResponse]

func getStatuses(ctx context.Context, api *client.Client) []statusResult {
	results := callEachReplica(ctx, api, func(ctx context.Context, replica *client.Replica) (*fenmarkv1.GetStatusResponse,
		error) {
		return replica.GetStatus(ctx, &fenmarkv1.GetStatusRequest{})
	})
	for _, result := range slices.Clone(results) { // The profile may be older than a removal.
		for index, health := range result.response.GetReplicas() {
			if health.Removed && index < len(results) {
				results[index].err = errRemoved
			}
		}
	}
	return results
}

func (c *statusCommand) Run(ctx context.Context, console *Console) error {
	return c.useClient(ctx, func(timeout context.Context, api *client.Client) error {
		for {
			results := getStatuses(ctx, api)
			err := c.checkStatuses(results)
			if connect.CodeOf(err) == connect.CodeUnauthenticated {
				return err
			}
			if err == nil || c.Wait == "none" || timeout.Err() != nil {
				return errors.Join(c.printStatuses(console, api, results), err)
			}
			time.Sleep(statusPollInterval)
		}
	})
}

func (c *statusCommand) checkStatuses(results []statusResult) error {
	leader := slices.IndexFunc(results, func(r statusResult) bool {
		return r.err == nil && r.response.Serving && r.response.Leader == r.response.Replica
	})
	notServing := slices.IndexFunc(results, func(r statusResult) bool {
		return !r.response.GetServing() && !errors.Is(r.err, errRemoved)
	})
	rejections := slices.DeleteFunc(slices.Clone(results), func(r statusResult) bool { return connect.CodeOf(r.err) != connect.CodeUnauthenticated })
	switch {
	case 2*len(rejections) > len(selectMembers(results)): // A minority may not have received a new token yet.
		return rejections[0].err
	case leader < 0 && !slices.ContainsFunc(results, func(r statusResult) bool { return !r.response.GetRecovering() || r.response.ControllersHeard > 0 }):
		return errors.New("no replica leads: all have restarted, and they wait for a controller to witness that no log entry was lost")
	case leader < 0:
		return errors.New("no reachable replica leads a majority")
	case notServing >= 0 && (c.Wait == "replicas" || c.Wait == "ready"):
		return fmt.Errorf("replica %d is not serving", notServing)
	case c.Wait == "ready" && !results[leader].response.Ready:
		return errors.New("some controller is silent or lacks its grant")
	case c.Wait == "replicas" || c.Wait == "ready":
		c.historyVersion = cmp.Or(c.historyVersion, results[leader].response.Version)
		return c.checkHistories(results, func(int) bool { return true })
	}
	return nil
}

// checkHistories fails while a replica lacks events that it will derive or copy. Until then, replacing another may erase their last copy.
// It checks the replicas whose indexes isChecked accepts.
func (c *statusCommand) checkHistories(results []statusResult, isChecked func(index int) bool) error {
	for index, result := range results {
		switch status := result.response; {
		case result.err != nil || !isChecked(index):
		case status.HistoryProblem != "" && c.Wait == "ready": // Restoration does not need the history.
		case status.HistoryProblem != "":
			return fmt.Errorf("replica %d cannot write its history: %s", index, status.HistoryProblem)
		case status.HistoryVersion < c.historyVersion:
			return fmt.Errorf("the history of replica %d ends at version %d, expected %d", index, status.HistoryVersion, c.historyVersion)
		}
	}
	for index, result := range results {
		for _, gap := range result.response.GetHistoryGaps() {
			if result.err == nil && isChecked(index) && result.response.HistoryProblem == "" &&
				slices.ContainsFunc(results, func(peer statusResult) bool {
					return peer.err == nil && holdsPartOf(peer.response, gap)
				}) {
				return fmt.Errorf("replica %d is still copying versions %d to %d of the history", index, gap.FirstVersion, gap.LastVersion)
			}
		}
	}
	return nil
}

// holdsPartOf reports whether the history of a replica has any entry of gap.
func holdsPartOf(status *fenmarkv1.GetStatusResponse, gap *fenmarkv1.HistoryGap) bool {
	first, last := max(gap.FirstVersion, status.HistoryExpiredVersion+1), min(gap.LastVersion, status.HistoryVersion)
	return first <= last && !slices.ContainsFunc(status.HistoryGaps, func(own *fenmarkv1.HistoryGap) bool {
		return own.FirstVersion <= first && own.LastVersion >= last
	})
}
