package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

const (
	takeoverChunkBytes = 1 << 20
	// lostMajorityTimeout exceeds the time for which a replica still serves after its last contact with a majority.
	lostMajorityTimeout = 3 * time.Second
	// firstReportTimeout is the time in which a new leader hears every controller that has a link.
	firstReportTimeout = 5 * time.Second
)

type takeoverCommand struct {
	clusterFlag
	DryRun  bool          `help:"Only show the survivors, and what would be lost."`
	Timeout time.Duration `default:"2m" help:"How long to wait for the transfers and for the new leader."`
}

func (c *takeoverCommand) Run(ctx context.Context, console *Console) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	return c.useSession(console, func(session *adminSession) error {
		survivors, err := session.findSurvivors(ctx)
		if err != nil {
			return err
		}
		newest, err := session.fetchNewestLog(ctx, survivors, !c.DryRun)
		if err != nil {
			return err
		}
		if c.DryRun {
			_, err := fmt.Fprintf(console.Out, "A takeover would keep replicas %v, and lose every write after %s.\n",
				survivors, newest.Created.Local().Format(time.DateTime))
			return err
		}
		if err := session.takeOver(ctx, survivors, newest); err != nil {
			return err
		}
		fmt.Fprintf(console.Out, "Replicas %v are now the cluster. Give every user a profile with only their "+
			"addresses, as in %s.\n%s\n", survivors, session.ProfilePath(cluster.AdminName), fencingNotice)
		return errors.Join(printLoss(console, newest), session.awaitNewLeader(ctx))
	})
}

// findSurvivors returns the indexes of the replicas that answer, unless the cluster can do without a takeover.
func (s *adminSession) findSurvivors(ctx context.Context) (survivors []int, err error) {
	held, _, err := s.reconcileManifest(ctx, false)
	if err != nil {
		return nil, err
	}
	statuses, deadline := getStatuses(ctx, s.api), time.Now().Add(lostMajorityTimeout)
	isServing := func(result statusResult) bool { return result.err == nil && result.response.Serving }
	for slices.ContainsFunc(statuses, isServing) && time.Now().Before(deadline) {
		time.Sleep(statusPollInterval)
		statuses = getStatuses(ctx, s.api)
	}
	for index, result := range statuses {
		switch {
		case result.err != nil:
		case isServing(result):
			return nil, fmt.Errorf("no takeover: replica %d is in contact with a majority", index)
		case index < len(result.response.Replicas) && result.response.Replicas[index].DiskFull:
			return nil, fmt.Errorf("no takeover: the disk of replica %d is full; free space there, or stop it", index)
		case held[index] == nil || !s.Manifest.Includes(held[index]):
			return nil, fmt.Errorf("no takeover: this directory's manifest does not include that of replica %d; "+
				"repeat the command, or replace its manifest.json with that replica's", index)
		default:
			survivors = append(survivors, index)
		}
	}
	group := s.Manifest.GetGroup()
	group.Outgoing = replication.BuildMask(s.Manifest.NextGroup...) // An unfinished change may need both majorities.
	if mask := replication.BuildMask(survivors...); group.HasQuorum(mask) && s.hasLoggedQuorum(ctx, statuses, mask) {
		return nil, fmt.Errorf("no takeover: replicas %v answer and are a majority; `fenmark status` shows what "+
			"they wait for", survivors)
	}
	if !slices.ContainsFunc(survivors, func(index int) bool { return !s.Manifest.Replicas[index].VotesOnly }) {
		return nil, fmt.Errorf("no takeover: no replica that can lead answers. If one cannot check the token, it may "+
			"have missed its creation: stop it, copy this directory's manifest.json into its own, and start it\n%w",
			errors.Join(listFailures(statuses)...))
	}
	return survivors, nil
}

// hasLoggedQuorum reports that survivors are a quorum in the newest of their logs. An interrupted change may have left
// that with a group which the manifest no longer names.
func (s *adminSession) hasLoggedQuorum(ctx context.Context, statuses []statusResult, survivors uint32) bool {
	newest := slices.MaxFunc(replication.ListIndexes(survivors), func(a, b int) int {
		return cmp.Compare(statuses[a].response.Version, statuses[b].response.Version)
	})
	results, _ := s.getCredentials(ctx)
	logged := results[newest].response
	group := replication.Membership{Voters: logged.GetVoterMask(), Outgoing: logged.GetOutgoingVoterMask()}
	return group.Voters == 0 || group.HasQuorum(survivors)
}

// fetchNewestLog returns the survivors' log with the highest term and index. With isSaved, the directory keeps each.
func (s *adminSession) fetchNewestLog(
	ctx context.Context, survivors []int, isSaved bool,
) (newest *cluster.Backup, err error) {
	for _, index := range survivors {
		data, err := s.downloadLog(ctx, s.api.Replica(index))
		if err != nil {
			return nil, fmt.Errorf("no takeover: the log of replica %d: %w", index, err)
		} else if len(data) == 0 {
			fmt.Fprintf(s.console.Out, "replica %d: empty log\n", index)
			continue
		}
		log, err := parseSurvivorLog(index, data)
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(s.console.Out, "replica %d: version %d, term %d, last entry at %s\n",
			index, log.Index, log.Term, log.Created.Local().Format(time.DateTime))
		if name := fmt.Sprintf("replica-%d-%d-%d.backup", index, log.Term, log.Index); isSaved {
			if err := cluster.WriteSecret(filepath.Join(s.Path, "before-takeover", name), data); err != nil {
				return nil, err
			}
		}
		if newest == nil || log.Term > newest.Term || log.Term == newest.Term && log.Index > newest.Index {
			newest = log
		}
	}
	if newest == nil {
		return nil, errors.New("no takeover: no replica that answers has a log; restore a backup")
	}
	return newest, nil
}

// parseSurvivorLog refuses the log of a replica that could not read the state which this release would give it.
// A replica exports its log in its own format.
func parseSurvivorLog(index int, data []byte) (*cluster.Backup, error) {
	log, err := cluster.ParseBackup(fmt.Sprint("the log of replica ", index), data)
	if err != nil {
		return nil, err
	}
	var snapshot statepb.Entry // state.Decode would convert its format.
	if err := snapshot.UnmarshalVT(log.Data); err != nil {
		return nil, fmt.Errorf("no takeover: the log of replica %d: %w", index, err)
	}
	if snapshot.Format < state.Format {
		return nil, fmt.Errorf("no takeover: replica %d runs a release of format %d, and this command writes format "+
			"%d; upgrade that replica, and repeat the command", index, snapshot.Format, state.Format)
	}
	return log, nil
}

func (s *adminSession) downloadLog(ctx context.Context, replica *client.Replica) (data []byte, err error) {
	proof, err := s.CreateAuthorityProof()
	if err != nil {
		return nil, err
	}
	stream, err := replica.ExportLog(ctx, &fenmarkv1.ExportLogRequest{AuthorityProof: proof})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for stream.Receive() {
		data = append(data, stream.Msg().Chunk...)
	}
	return data, stream.Err()
}

// takeOver has the survivors resume from log, and stores their manifest.
func (s *adminSession) takeOver(ctx context.Context, survivors []int, log *cluster.Backup) (err error) {
	now := time.Now()
	if log.Data, err = supervisor.PrepareRestore(log.Data, log.GetCommittedIndex(), now); err != nil {
		return err
	}
	model, err := s.prepareRestoredModel(log)
	if err != nil {
		return err
	}
	if log.Data, err = supervisor.PrepareFencing(log.Data, model, supervisor.TakeoverStopReason); err != nil {
		return err
	}
	for _, index := range survivors {
		if err := s.uploadState(ctx, s.api.Replica(index), log.Data); err != nil {
			return fmt.Errorf("no takeover: replica %d: %w", index, err)
		}
	}
	if err := s.SignTakeover(survivors, log, now); err != nil {
		return err
	}
	if err := s.deliverTakeover(ctx, survivors); err != nil {
		return err
	}
	if err := s.AdoptManifest(s.Manifest); err != nil {
		return errors.Join(err, s.SaveModel(model))
	}
	return errors.Join(s.SaveModel(model), s.ResolveTakeoverAttempt(nil))
}

func (s *adminSession) uploadState(ctx context.Context, replica *client.Replica, data []byte) (err error) {
	request := &fenmarkv1.StageTakeoverRequest{}
	if request.AuthorityProof, err = s.CreateAuthorityProof(); err != nil {
		return err
	}
	for chunk := range slices.Chunk(data, takeoverChunkBytes) {
		if request.Chunk = chunk; int(request.Offset)+len(chunk) == len(data) {
			request.Sha256 = cluster.HashState(data)
		}
		if _, err := replica.StageTakeover(ctx, request); err != nil {
			return err
		}
		request.Offset += uint64(len(chunk))
	}
	return nil
}

// deliverTakeover repeats the call to each survivor, whose restart may cut off its answer.
func (s *adminSession) deliverTakeover(ctx context.Context, survivors []int) error {
	request := &fenmarkv1.InstallManifestRequest{Manifest: s.Manifest.Marshal()}
	for _, index := range survivors {
		for {
			_, err := s.api.Replica(index).InstallManifest(ctx, request)
			if err == nil {
				break
			} else if ctx.Err() != nil || connect.CodeOf(err) == connect.CodeFailedPrecondition {
				return fmt.Errorf("the takeover may have begun, but replica %d has not confirmed it; run "+
					"`fenmark admin sync` and `fenmark status`: %w", index, err)
			}
			time.Sleep(statusPollInterval)
		}
	}
	return nil
}

// awaitNewLeader waits until a survivor leads the resumed log, and briefly until it has heard every controller.
// One that shows lost entries would otherwise undo a prompt resume.
func (s *adminSession) awaitNewLeader(ctx context.Context) error {
	defer s.api.Close()
	if err := s.connect(""); err != nil {
		return err
	}
	for leaderlessAt := time.Now(); ctx.Err() == nil; time.Sleep(statusPollInterval) {
		switch view := chooseStatusView(getStatuses(ctx, s.api)); {
		case !view.GetServing() || view.Term <= s.Manifest.Takeover.Term:
			leaderlessAt = time.Now()
		case view.Ready || time.Since(leaderlessAt) >= firstReportTimeout:
			return nil
		}
	}
	return errors.New("the takeover is in force, but no replica leads yet; see `fenmark status`")
}

type finishTakeoverCommand struct{ clusterFlag }

func (c *finishTakeoverCommand) Run(ctx context.Context, console *Console) error {
	return c.changeManifest(ctx, console, func(session *adminSession) error {
		if session.Manifest.Takeover == nil {
			return usageError("this cluster has had no takeover and no restore")
		}
		session.Manifest.Takeover.IsFinished = true
		return session.publishManifest(ctx)
	})
}
