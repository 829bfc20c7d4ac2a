package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"fenmark.example/fenmark/internal/cluster"
)

type tokenCommand struct {
	Add    addTokenCommand    `cmd:"" help:"Create a token and its profile. Earlier tokens of that name stay valid."`
	List   listTokensCommand  `cmd:"" help:"Print the tokens that the replicas accept, oldest first."`
	Revoke revokeTokenCommand `cmd:"" help:"Revoke the tokens of a name."`
}

type addTokenCommand struct {
	clusterFlag
	Name string `arg:"" help:"The caller's name, which tags and the audit log show."`
	Role string `required:"" enum:"viewer,operator,administrator" help:"One of ${enum}."`
}

func (c *addTokenCommand) Run(ctx context.Context, console *Console) error {
	return c.changeManifest(ctx, console, func(session *adminSession) error {
		if err := session.AddToken(c.Name, c.Role); err != nil {
			return err
		}
		if c.Name != cluster.AdminName {
			fmt.Fprintln(console.Out, "wrote", session.ProfilePath(c.Name))
		}
		return session.publishManifest(ctx)
	})
}

type listTokensCommand struct{ clusterFlag }

// Run lists each token that an answering replica accepts, or the directory's tokens if none answers.
func (c *listTokensCommand) Run(ctx context.Context, console *Console) error {
	return c.useSession(console, func(session *adminSession) error {
		held, _, err := session.fetchManifests(ctx)
		if err != nil {
			fmt.Fprintf(console.Err, "warning: the replicas may accept other tokens than these: %v\n", err)
		} else if session.IsStaged(held) {
			fmt.Fprintln(console.Err, stagedManifestWarning)
		}
		if held = slices.DeleteFunc(held, func(manifest *cluster.Manifest) bool { return manifest == nil }); len(held) == 0 {
			held = append(held, session.Manifest)
		}
		return printTable(console, func(table io.Writer) {
			printRow(table, "NAME", "ROLE", "SHA256")
			isListed := map[cluster.Token]bool{}
			for _, manifest := range held {
				for _, token := range manifest.Tokens {
					if !isListed[token] {
						isListed[token] = true
						printRow(table, token.Name, token.Role, token.SHA256)
					}
				}
			}
		})
	})
}

type revokeTokenCommand struct {
	clusterFlag
	Name       string `arg:"" help:"The caller's name."`
	KeepNewest bool   `help:"Keep the newest token, which ends a rotation."`
}

func (c *revokeTokenCommand) Run(ctx context.Context, console *Console) error {
	return c.changeManifest(ctx, console, func(session *adminSession) error {
		if err := session.RevokeTokens(c.Name, c.KeepNewest); err != nil {
			return err
		}
		session.isRevoking = true
		return session.publishManifest(ctx)
	})
}
