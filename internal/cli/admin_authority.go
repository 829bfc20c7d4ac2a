package cli

import (
	"context"
	"fmt"
)

type authorityCommand struct {
	Add    addAuthorityCommand    `cmd:"" help:"Create the next authority, and trust it beside the present one."`
	Retire retireAuthorityCommand `cmd:"" help:"Give every replica a certificate from the next authority, and stop trusting the old one."`
}

type addAuthorityCommand struct{ clusterFlag }

func (c *addAuthorityCommand) Run(ctx context.Context, console *Console) error {
	return c.changeManifest(ctx, console, func(session *adminSession) error {
		if err := session.AddAuthority(); err != nil {
			return err
		}
		fmt.Fprintln(console.Out, "ca.crt and the profiles now trust both authorities. Give them to every client, then run `fenmark admin authority retire`.")
		return session.sendManifest(ctx)
	})
}

type retireAuthorityCommand struct{ clusterFlag }

// Run needs every replica, since one that missed a step could not verify the next.
// After an interruption, running it again is safe.
func (c *retireAuthorityCommand) Run(ctx context.Context, console *Console) error {
	return c.changeManifest(ctx, console, func(session *adminSession) error {
		if !session.IsRotatingAuthority() {
			return usageError("the cluster has one authority: run `fenmark admin authority add` first")
		}
		if err := session.reissueCertificates(ctx); err != nil {
			return fmt.Errorf("the old authority stays trusted; repeat this command when every replica is up\n%w", err)
		}
		if err := session.RetireAuthority(); err != nil {
			return err
		}
		fmt.Fprintln(console.Out, "the old authority is retired. Give ca.crt or the profiles to every client again, since their present ones still trust it.")
		session.isRevoking = true
		return session.sendManifest(ctx)
	})
}

// reissueCertificates leaves every replica with a certificate and a stored manifest from the next authority.
func (s *adminSession) reissueCertificates(ctx context.Context) error {
	if err := s.sendManifestToAll(ctx); err != nil {
		return err
	}
	if err := s.PromoteAuthority(); err != nil {
		return err
	}
	for _, index := range s.Manifest.ListAdmitted() {
		if err := s.rotateCertificate(ctx, index); err != nil {
			return err
		}
	}
	return s.sendManifestToAll(ctx)
}
