package cli

import (
	"context"
	"fmt"
	"io"

	"fenmark.example/fenmark/internal/cluster"
)

type tokenCommand struct {
	Add    addTokenCommand    `cmd:"" help:"Create a token and its profile. Earlier tokens of that name stay valid."`
	List   listTokensCommand  `cmd:"" help:"Print the valid tokens, oldest first."`
	Revoke revokeTokenCommand `cmd:"" help:"Revoke the tokens of a name."`
}

type addTokenCommand struct {
	clusterFlag
	Name string `arg:"" help:"The caller's name, which tags and the audit log show."`
	Role string `required:"" enum:"viewer,operator,administrator" help:"One of ${enum}."`
}

func (c *addTokenCommand) Run(ctx context.Context, console *Console) error {
	return c.useSession(console, func(session *adminSession) error {
		if c.Name == cluster.AdminName {
			// The new profile replaces the one that these commands use, so it must
			// not be written unless the replicas can learn of it.
			if err := session.sendManifest(ctx); err != nil {
				return err
			}
		}
		if err := session.AddToken(c.Name, c.Role); err != nil {
			return err
		}
		fmt.Fprintln(console.Out, "wrote", session.ProfilePath(c.Name))
		return session.publishManifest(ctx)
	})
}

type listTokensCommand struct{ clusterFlag }

func (c *listTokensCommand) Run(_ context.Context, console *Console) error {
	directory, err := cluster.Open(c.Dir)
	if err != nil {
		return err
	}
	return printTable(console, func(table io.Writer) {
		printRow(table, "NAME", "ROLE", "SHA256")
		for _, token := range directory.Manifest.Tokens {
			printRow(table, token.Name, token.Role, token.SHA256)
		}
	})
}

type revokeTokenCommand struct {
	clusterFlag
	Name       string `arg:"" help:"The caller's name."`
	KeepNewest bool   `help:"Keep the newest token, which ends a rotation."`
}

func (c *revokeTokenCommand) Run(ctx context.Context, console *Console) error {
	return c.useSession(console, func(session *adminSession) error {
		if err := session.RevokeTokens(c.Name, c.KeepNewest); err != nil {
			return err
		}
		return session.publishManifest(ctx)
	})
}
