package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replication"
)

type addReplicaCommand struct {
	clusterFlag
	Replica int    `arg:"" help:"The index: that of a removed replica, or the next new one."`
	Address string `placeholder:"HOST:PORT" help:"Its API address, as for init. Default: the removed replica's."`
	Site    string `help:"Its site, if the cluster names sites. Default: the removed replica's."`
}

func (c *addReplicaCommand) Run(ctx context.Context, console *Console) (err error) {
	var endpoints cluster.Endpoints
	if c.Address != "" {
		if endpoints, err = parseEndpoints("--address", c.Address); err != nil {
			return err
		}
	}
	return c.useMajority(ctx, console, func(session *adminSession) error {
		// The session's client does not call the learner, which cannot run yet.
		err := session.AddReplica(c.Replica, endpoints, c.Site, func() error { return session.sendManifest(ctx) })
		if err != nil {
			return err
		}
		printReplicaDirectory(console, session.Directory, c.Replica)
		_, err = fmt.Fprintf(console.Out, "Give the gateways the replicas %s, and start this one. It has no vote "+
			"until `fenmark admin set-group` names it.\n", session.Manifest.JoinFieldAddresses())
		return err
	})
}

// useMajority is changeManifest for a change that must not be staged.
func (f *clusterFlag) useMajority(ctx context.Context, console *Console, change func(*adminSession) error) error {
	return f.changeManifest(ctx, console, func(session *adminSession) error {
		// The earlier group may have stopped since a change was secured, and that change can still be finished.
		if _, err := session.getCredentials(ctx); err != nil && session.Manifest.NextGroup == nil {
			return err
		}
		return change(session)
	})
}

type setGroupCommand struct {
	clusterFlag
	Replicas []int         `arg:"" help:"The indexes of all replicas that are to vote. Every other one is removed."`
	Timeout  time.Duration `default:"2m" help:"How long to wait for the learners to catch up, and for the change."`
}

func (c *setGroupCommand) Run(ctx context.Context, console *Console) error {
	return c.useMajority(ctx, console, func(session *adminSession) error {
		timeout, cancel := context.WithTimeout(ctx, c.Timeout)
		defer cancel()
		earlier, admitted := session.Manifest.NextGroup, session.Manifest.ListAdmitted()
		if err := session.Manifest.BeginGroupChange(c.Replicas); err != nil {
			return err
		}
		group := session.Manifest.NextGroup
		if !slices.Equal(earlier, group) {
			if err := session.awaitReadyGroup(timeout); err != nil {
				return fmt.Errorf("the group is unchanged: %w", err)
			}
			if err := session.publishManifest(ctx); err != nil {
				return err
			}
		}
		if err := session.awaitSecuredGroup(timeout); err != nil {
			return err
		}
		if err := session.finishGroupChange(ctx); err != nil {
			return err
		}
		fmt.Fprintf(console.Out, "Replicas %v are now the group. Give every user a new profile, as in %s.\n",
			group, session.ProfilePath(cluster.AdminName))
		if removed := replication.BuildMask(admitted...) &^ replication.BuildMask(group...); removed != 0 {
			fmt.Fprintf(console.Out, "Stop the removed replicas %v.\n", replication.ListIndexes(removed))
		}
		printPlacement(console, session.Manifest)
		return nil
	})
}

// awaitReadyGroup waits until the next group could do the work alone, and holds all of the history.
func (s *adminSession) awaitReadyGroup(ctx context.Context) error {
	check := statusCommand{Wait: "replicas"}
	for {
		err := s.checkNextGroup(getStatuses(context.WithoutCancel(ctx), s.api), &check)
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(statusPollInterval)
	}
}

func (s *adminSession) checkNextGroup(results []statusResult, check *statusCommand) error {
	var serving uint32
	for _, index := range s.Manifest.NextGroup {
		status := results[index].response
		switch isLearner := s.Manifest.Replicas[index].Learner; {
		case isLearner && results[index].err != nil:
			return fmt.Errorf("replica %d does not answer: %w", index, results[index].err)
		case isLearner && !status.Serving:
			return fmt.Errorf("replica %d has not caught up: %s", index, describeProblems(status, results))
		case isLearner && !status.Replicas[index].VotesOnly && status.Replicas[index].FieldImpaired:
			return fmt.Errorf("no controller answers replica %d: give the gateways its address", index)
		case status.GetServing():
			serving |= 1 << index
		}
	}
	if next := (replication.Membership{Voters: replication.BuildMask(s.Manifest.NextGroup...)}); !next.HasQuorum(
		serving,
	) {
		return fmt.Errorf("of replicas %v, only %v serve, which is no majority",
			s.Manifest.NextGroup, replication.ListIndexes(serving))
	}
	if check.historyVersion == 0 {
		check.historyVersion = chooseStatusView(results).GetVersion()
	}
	return check.checkHistories(results, func(index int) bool { return serving&(1<<index) != 0 })
}

// awaitSecuredGroup waits until one replica shows both the directory's manifest and its next group as secured.
func (s *adminSession) awaitSecuredGroup(ctx context.Context) error {
	isSecured := func(result credentialsResult) bool {
		r := result.response
		return r.GetManifestSecured() && slices.Index(s.Manifest.ListDigests(), r.LoggedManifestDigest) == 0 &&
			slices.EqualFunc(r.SecuredGroup, s.Manifest.NextGroup, func(a int32, b int) bool { return int(a) == b })
	}
	for ; ctx.Err() == nil; time.Sleep(securedManifestPollInterval) {
		if results, _ := s.getCredentials(ctx); slices.ContainsFunc(results, isSecured) {
			return nil
		}
	}
	return errors.New("the change has begun and goes on, but is not secured: it needs every new replica, a majority " +
		"of each group, and the witness controllers; stop no replica, see `fenmark status`, and repeat this command")
}

// finishGroupChange revokes the replicas that the log has removed.
func (s *adminSession) finishGroupChange(ctx context.Context) error {
	if err := s.FinishGroupChange(); err != nil {
		return err
	}
	defer s.api.Close()
	if err := s.connect(""); err != nil {
		return err
	}
	s.isRevoking = true
	return s.sendManifest(ctx)
}
