package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/history"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/util/input"
)

type backupCommand struct {
	remoteFlags
	outputFileFlag
}

func (c *backupCommand) Run(ctx context.Context, console *Console) error {
	return c.useClient(ctx, func(timeout context.Context, api *client.Client) error {
		var version uint64
		var leaderIndex int
		data, err := retryDownload(timeout, func() (_ []byte, err error) {
			// A linearizable read finds the leader, and a version that the backup must reach.
			if version, err = readLeaderVersion(timeout, api); err != nil {
				return nil, err
			}
			leaderIndex = api.LastReplica()
			return downloadBackup(timeout, api.Replica(leaderIndex))
		})
		if err != nil {
			return err
		}
		backup, err := cluster.ParseBackup(c.Output, data)
		if err != nil {
			return err
		}
		if backup.Index < version {
			return errors.New("the replica lost state during the backup; try again")
		}
		download := &historyDownload{
			api: api, leaderIndex: leaderIndex, statuses: waitForHistories(ctx, api, c.Timeout),
			through: backup.Index, timeout: c.Timeout,
		}
		source := func(visit func(history.Batch) error) error { return download.copyBatches(ctx, visit) }
		if err := saveBackup(console, c.Output, data, source, download.getExpiredVersion()); err != nil {
			return err
		}
		if c.JSON {
			return console.printJSON(backup)
		}
		_, err = fmt.Fprintf(console.Out, "wrote %s: version %d, %d bytes\n", c.Output, backup.Index, len(data))
		return err
	})
}

// retryDownload repeats download until it succeeds, fails with an error that a retry would not change, or ctx ends.
func retryDownload(ctx context.Context, download func() ([]byte, error)) ([]byte, error) {
	const retryDelay = 200 * time.Millisecond
	for {
		data, err := download()
		if err == nil || !client.IsRetryable(err) {
			return data, err
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return nil, err
		}
	}
}

func downloadBackup(ctx context.Context, replica *client.Replica) (data []byte, err error) {
	stream, err := replica.Backup(ctx, &fenmarkv1.BackupRequest{})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for stream.Receive() {
		data = append(data, stream.Msg().Chunk...)
	}
	return data, stream.Err()
}

type restoreCommand struct {
	clusterFlag
	File         string   `arg:"" help:"The backup."`
	Replica      []string `placeholder:"HOST:PORT" help:"New API addresses of all replicas that are not removed, in order, as for init. Default: unchanged."`
	RevokeTokens bool     `help:"Revoke every token, and write a new profile for the administrator. This also accepts a manifest that is older than the backup."`
}

func (c *restoreCommand) Run(ctx context.Context, console *Console) error {
	data, err := input.ReadFile(c.File)
	if err != nil {
		return err
	}
	backup, err := cluster.ParseBackup(c.File, data)
	if err != nil {
		return err
	}
	if backup.Data, err = supervisor.PrepareRestore(backup.Data, backup.GetCommittedIndex(), time.Now()); err != nil {
		return input.Errorf(c.File, "%v", err)
	}
	return c.useSession(console, func(session *adminSession) error {
		for index, member := range session.Manifest.Replicas {
			if isReplicaListening(ctx, index, member.Endpoints.API) {
				return usageError("replica %d still runs: stop every replica before a restore", index)
			}
		}
		isManifestOld := session.Manifest.LacksChangesOf(backup.Manifest)
		if isManifestOld && !c.RevokeTokens {
			return usageError("the backup was taken under manifest version %d, whose changes this directory's version %d lacks, so a restore would revive revoked credentials. "+
				"Copy manifest.json from a replica's directory into %s, or if none is left or the authority has been rotated since this copy, add --revoke-tokens", backup.Manifest.Version, session.Manifest.Version, c.Dir)
		}
		if err := c.moveReplicas(session.Manifest); err != nil {
			return err
		}
		model, err := session.prepareRestoredModel(backup)
		if err != nil {
			return err
		}
		if backup.Data, err = supervisor.PrepareFencing(backup.Data, model, ""); err != nil {
			return err
		}
		if isManifestOld {
			fmt.Fprintln(console.Out, "The field keys are those of the older manifest. Repeat every later `admin key` and `admin authority` change, and provision the controllers again.")
		}
		err = session.Restore(backup, c.RevokeTokens, func() error {
			session.restoreHistory(findHistoryPath(c.File, data), backup.Index)
			return session.SaveModel(model)
		})
		if err != nil {
			return err
		}
		for _, index := range session.Manifest.ListAdmitted() {
			printReplicaDirectory(console, session.Directory, index)
		}
		fmt.Fprintln(console.Out, fencingNotice)
		return printLoss(console, backup)
	})
}

const fencingNotice = "The earlier replicas may still command each switch until its controller answers these. " +
	"Once they cannot run again, run `fenmark admin finish-takeover`."

// printLoss states what a cluster that resumes from backup lacks.
func printLoss(console *Console, backup *cluster.Backup) error {
	_, err := fmt.Fprintf(console.Out, "Closing is stopped, and a switch that may have been tagged does not open. "+
		"Tags, holds, modes, marks, switching orders, allowances, forecasts and model changes made after %s are LOST, "+
		"as is any later revocation that this directory lacks: make them again, tag each known fault that "+
		"`fenmark outages` no longer lists, then run `fenmark closing resume`, unless `fenmark mode` shows an "+
		"earlier stop that must last.\n", backup.Created.Local().Format(time.DateTime))
	return err
}

// moveReplicas applies --replica to manifest, which the restore then saves.
func (c *restoreCommand) moveReplicas(manifest *cluster.Manifest) error {
	if len(c.Replica) == 0 {
		return nil
	}
	var endpoints []cluster.Endpoints
	for _, address := range c.Replica {
		parsed, err := parseEndpoints("--replica", address)
		if err != nil {
			return err
		}
		endpoints = append(endpoints, parsed)
	}
	return manifest.MoveReplicas("--replica", endpoints)
}

const handshakeTimeout = 2 * time.Second

// isReplicaListening reports that address presents a certificate in the name of that replica. It verifies nothing
// and sends no token, since the cluster directory may be too old to know the certificate, its authority or a valid token.
func isReplicaListening(ctx context.Context, index int, address string) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), handshakeTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13}}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	defer connection.Close()
	return connection.(*tls.Conn).ConnectionState().PeerCertificates[0].VerifyHostname(client.ServerName(index)) == nil
}
