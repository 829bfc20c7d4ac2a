package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/replication"
)

type credentialsResult = replicaResult[*fenmarkv1.GetCredentialsResponse]

// getCredentials asks every replica. It returns an error too if fewer than a majority answer.
func (s *adminSession) getCredentials(ctx context.Context) ([]credentialsResult, error) {
	results := callEachReplica(ctx, s.api, func(ctx context.Context, replica *client.Replica) (*fenmarkv1.GetCredentialsResponse, error) {
		return replica.GetCredentials(ctx, &fenmarkv1.GetCredentialsRequest{})
	})
	return results, checkMajority(markLearners(s.Manifest, results))
}

func checkMajority[Response any](results []replicaResult[Response]) error {
	if failures, count := listFailures(results), len(selectMembers(results)); 2*len(failures) >= count {
		return fmt.Errorf("only %d of %d replicas answer\n%w", count-len(failures), count, errors.Join(failures...))
	}
	return nil
}

type credentialsCommand struct{ clusterFlag }

func (c *credentialsCommand) Run(ctx context.Context, console *Console) error {
	return c.useSession(console, func(session *adminSession) error {
		results, err := session.getCredentials(ctx)
		return errors.Join(err, printTable(console, func(table io.Writer) {
			printRow(table, "REPLICA", "MANIFEST", "EXPIRES", "CERTIFICATE")
			for index, result := range results {
				if result.err != nil {
					printRow(table, index, "no answer", "", result.err)
					continue
				}
				printRow(table, index, fmt.Sprintf("%d of %d", result.response.ManifestVersion, session.Manifest.Version),
					formatTime(result.response.CertificateExpiryUnixMs), result.response.CertificateSerial)
			}
		}))
	})
}

type renewCertificatesCommand struct{ clusterFlag }

// Run fails if any replica is left with a certificate that is due or unknown.
func (c *renewCertificatesCommand) Run(ctx context.Context, console *Console) error {
	return c.changeManifest(ctx, console, func(session *adminSession) error {
		results, err := session.getCredentials(ctx)
		if err := errors.Join(err, session.CheckAuthorityValidity()); err != nil {
			return err
		}
		failures := listFailures(results)
		for index, result := range results {
			startMS, expiryMS := result.response.GetCertificateStartUnixMs(),
				result.response.GetCertificateExpiryUnixMs()
			switch {
			case result.err != nil:
			case !cluster.IsRenewalDue(time.UnixMilli(startMS), time.UnixMilli(expiryMS)):
				fmt.Fprintf(console.Out, "the certificate of replica %d is valid until %s\n", index, formatTime(expiryMS))
			default:
				failures = append(failures, session.rotateCertificate(ctx, index))
			}
		}
		return errors.Join(failures...)
	})
}

type rotateCertificateCommand struct {
	clusterFlag
	Replica int    `arg:"" help:"The replica's index."`
	Offline string `placeholder:"DIR" help:"For a stopped replica: write identity.pem, manifest.json and ca.crt to DIR, which is its directory or one to copy them from."`
}

func (c *rotateCertificateCommand) Run(ctx context.Context, console *Console) error {
	if c.Offline == "" {
		return c.changeManifest(ctx, console, func(session *adminSession) error { return session.rotateCertificate(ctx, c.Replica) })
	}
	return c.useSession(console, func(session *adminSession) error {
		held, fetchErr, err := session.reconcileManifest(ctx, false)
		if err != nil {
			return err
		}
		if err := session.WriteCredentials(c.Replica, c.Offline); err != nil {
			return err
		}
		fmt.Fprintf(console.Out, "wrote the credentials of replica %d to %s; start it with them\n", c.Replica, c.Offline)
		if fetchErr != nil || held[c.Replica] != nil { // The revocation would cut off a replica that still runs.
			_, err := fmt.Fprintln(console.Err, "the other replicas accept its old certificate until then, or until `fenmark admin sync`")
			return err
		}
		session.isRevoking = true
		return session.sendManifest(ctx)
	})
}

// rotateCertificate has the manifest accept both certificates, installs the new one,
// and then drops the old one. After an interruption, running it again is safe.
func (s *adminSession) rotateCertificate(ctx context.Context, index int) error {
	identity, err := s.AddCertificate(index)
	if err != nil {
		return err
	}
	if err := s.publishManifest(ctx); err != nil {
		return err
	}
	installContext, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	_, err = s.api.Replica(index).InstallCertificate(installContext, &fenmarkv1.InstallCertificateRequest{Identity: identity})
	if err != nil {
		return fmt.Errorf("the old certificate of replica %d stays valid: %w", index, err)
	}
	fmt.Fprintf(s.console.Out, "replica %d has certificate %s\n", index, s.RevokeOlderCertificates(index))
	s.isRevoking = true
	defer func() { s.isRevoking = false }() // The next rotation must reach its own revocation.
	return s.publishManifest(ctx)
}

type replaceReplicaCommand struct {
	clusterFlag
	Replica int    `arg:"" help:"The replica's index. Stop it first if it still runs."`
	Address string `placeholder:"HOST:PORT" help:"The replacement's API address, as for init. Default: unchanged."`
}

func (c *replaceReplicaCommand) Run(ctx context.Context, console *Console) (err error) {
	var endpoints cluster.Endpoints
	if c.Address != "" {
		if endpoints, err = parseEndpoints("--address", c.Address); err != nil {
			return err
		}
	}
	return c.useSession(console, func(session *adminSession) error {
		held, _, err := session.reconcileManifest(ctx, false)
		if err != nil {
			return err
		}
		if err := session.Manifest.CheckNoGroupChange(); err != nil {
			return err
		}
		// The first check changes nothing if it fails. The second covers a replica that fails meanwhile.
		err = c.checkRevocationQuorum(session.Manifest, func(index int) bool { return held[index] != nil })
		if err != nil {
			return err
		}
		err = session.ReplaceReplica(c.Replica, endpoints, func() error {
			results := session.installManifest(ctx)
			return c.checkRevocationQuorum(session.Manifest, func(index int) bool { return results[index].err == nil })
		})
		if err != nil {
			return err
		}
		printReplicaDirectory(console, session.Directory, c.Replica)
		session.isReplacing = true
		return session.sendManifest(ctx)
	})
}

// checkRevocationQuorum refuses a replacement after which the replicas that have not answered could
// form a second cluster.
func (c *replaceReplicaCommand) checkRevocationQuorum(
	manifest *cluster.Manifest, hasAnswered func(index int) bool,
) error {
	answerCount := 0
	for _, index := range replication.ListIndexes(manifest.GetGroup().Voters) {
		if index != c.Replica && hasAnswered(index) {
			answerCount++
		}
	}
	if answerCount >= manifest.GetRevocationQuorum() {
		return nil
	}
	return fmt.Errorf("replica %d is not replaced: %d of the other replicas answer, and %d must. The rest could "+
		"return as a second cluster, which would confirm tags that this one lacks.\nStart or reconnect them, and "+
		"repeat this command. If they are lost for good, make sure that they cannot start again, stop the "+
		"survivors, take `fenmark admin offline-backup` of each, and run `fenmark admin restore` with the newest; "+
		"its --replica gives new addresses", c.Replica, answerCount, manifest.GetRevocationQuorum())
}

type fieldAddressesCommand struct{ clusterFlag }

func (c *fieldAddressesCommand) Run(_ context.Context, console *Console) error {
	directory, err := cluster.Open(c.Dir)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(console.Out, directory.Manifest.JoinFieldAddresses())
	return err
}
