package cli

import (
	"context"
	"fmt"
	"io"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster"
)

func (s *adminSession) getCredentials(ctx context.Context) []replicaResult[*fenmarkv1.GetCredentialsResponse] {
	return callEachReplica(ctx, s.api, func(ctx context.Context, replica *client.Replica) (*fenmarkv1.GetCredentialsResponse, error) {
		return replica.GetCredentials(ctx, &fenmarkv1.GetCredentialsRequest{})
	})
}

type credentialsCommand struct{ clusterFlag }

func (c *credentialsCommand) Run(ctx context.Context, console *Console) error {
	return c.useSession(console, func(session *adminSession) error {
		return printTable(console, func(table io.Writer) {
			printRow(table, "REPLICA", "MANIFEST", "EXPIRES", "CERTIFICATE")
			for index, result := range session.getCredentials(ctx) {
				if result.err != nil {
					printRow(table, index, "no answer", "", result.err)
					continue
				}
				printRow(table, index, fmt.Sprintf("%d of %d", result.response.ManifestVersion, session.Manifest.Version),
					formatTime(result.response.CertificateExpiryUnixMs), result.response.CertificateSerial)
			}
		})
	})
}

type rotateCertificateCommand struct {
	clusterFlag
	Replica int `arg:"" help:"The replica's index."`
}

func (c *rotateCertificateCommand) Run(ctx context.Context, console *Console) error {
	return c.useSession(console, func(session *adminSession) error { return session.rotateCertificate(ctx, c.Replica) })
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
	member := &s.Manifest.Replicas[index]
	member.Certificates = member.Certificates[len(member.Certificates)-1:]
	fmt.Fprintf(s.console.Out, "replica %d has certificate %s\n", index, member.Certificates[0])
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
		if err := session.ReplaceReplica(c.Replica, endpoints); err != nil {
			return err
		}
		printReplicaDirectory(console, session.Directory, c.Replica)
		return session.sendManifest(ctx)
	})
}
