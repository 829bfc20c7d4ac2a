package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"fenmark.example/fenmark/internal/cluster"
	"fenmark.example/fenmark/internal/controller/host"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
)

// maxListedSwitches bounds the ids in one message.
const maxListedSwitches = 20

type keyFileFlag struct {
	Output string `short:"o" required:"" placeholder:"DIR" help:"Directory for the key files."`
}

func (f *keyFileFlag) writeKeyFiles(console *Console, keys *fieldlink.Keyring, model *grid.Model, switches []grid.SwitchIndex) error {
	for _, index := range switches {
		address := model.GetAddress(index)
		key := keys.ControllerKey(fieldlink.ControllerAddress(address))
		content, err := host.FormatKeyFile([]host.Identity{{Switch: address, Key: key}})
		if err != nil {
			return err
		}
		path, id := filepath.Join(f.Output, fmt.Sprintf("%d.key", address)), model.Switches[index].ID
		if err := cluster.WriteSecret(path, append(fmt.Appendf(nil, "# switch %q\n", id), content...)); err != nil {
			return usageError("--output: %w", err)
		}
		printRow(console.Out, path, id)
	}
	return nil
}

// findControllers resolves switch ids. With none, it returns every switch that has a controller.
func findControllers(model *grid.Model, ids ...string) (switches []grid.SwitchIndex, err error) {
	for _, id := range ids {
		index, ok := model.SwitchByID[id]
		if !ok || !model.Switches[index].Remote {
			return nil, usageError("the network has no remote-controlled switch %q", id)
		}
		switches = append(switches, index)
	}
	for index := range model.Switches {
		if len(ids) == 0 && model.Switches[index].Remote {
			switches = append(switches, grid.SwitchIndex(index))
		}
	}
	return switches, nil
}

type provisionCommand struct {
	clusterFlag
	keyFileFlag
	Switches []string `arg:"" optional:"" help:"Switch ids. Default: all."`
}

// Run needs no replica, but takes any newer keys and model from those that answer.
func (c *provisionCommand) Run(ctx context.Context, console *Console) error {
	return c.useSession(console, func(session *adminSession) error {
		held, manifestErr, err := session.reconcileManifest(ctx, false)
		if err != nil {
			return err
		}
		if manifestErr != nil {
			fmt.Fprintln(console.Err, "no majority answers; if a change of the keys is still staged, these files work only after `fenmark admin sync`")
		} else if err := session.completeStagedChange(ctx, held); err != nil {
			return err
		}
		model, fetchErr, err := session.loadNewestModel(ctx)
		if err != nil {
			return err
		}
		if fetchErr != nil {
			fmt.Fprintln(console.Err, "no leader answers, so the key files follow the cluster directory's model")
		}
		switches, err := findControllers(model, c.Switches...)
		if err != nil {
			return err
		}
		return c.writeKeyFiles(console, session.Keyring(), model, switches)
	})
}

type keyCommand struct {
	Add    addKeyCommand    `cmd:"" help:"Add a generation of field keys, which starts a rotation."`
	List   listKeysCommand  `cmd:"" help:"Count the controllers on each generation."`
	Retire retireKeyCommand `cmd:"" help:"Revoke all generations but the newest, which ends a rotation."`
	Revoke revokeKeyCommand `cmd:"" help:"Revoke one controller's keys, and write new ones for its replacement and neighbours."`
}

type addKeyCommand struct{ clusterFlag }

func (c *addKeyCommand) Run(ctx context.Context, console *Console) error {
	return c.changeManifest(ctx, console, func(session *adminSession) error {
		fmt.Fprintln(console.Out, "added generation", session.AddFieldGeneration())
		return session.publishManifest(ctx)
	})
}

// groupByGeneration returns switch ids by the oldest key generation in which any
// replica last heard their controllers. Generation 0 holds those not heard.
func (s *adminSession) groupByGeneration(ctx context.Context, acceptsOlderModel bool) (map[uint32][]string, error) {
	model, fetchErr, err := s.loadNewestModel(ctx)
	if err != nil {
		return nil, err
	}
	results, err := s.getCredentials(ctx)
	if err != nil {
		return nil, err
	}
	if fetchErr != nil {
		if !acceptsOlderModel {
			return nil, fetchErr
		}
		fmt.Fprintln(s.console.Err, fetchErr)
	}
	oldest := map[int]uint32{}
	for replica, result := range results {
		if result.err != nil && !errors.Is(result.err, errRemoved) {
			fmt.Fprintf(s.console.Err, "replica %d: %v\n", replica, result.err)
		}
		for index, generation := range result.response.GetKeyGenerations() {
			if generation != 0 && (oldest[index] == 0 || generation < oldest[index]) {
				oldest[index] = generation
			}
		}
	}
	groups := map[uint32][]string{}
	for index := range model.Switches {
		if model.Switches[index].Remote {
			generation := oldest[model.GetAddress(grid.SwitchIndex(index))]
			groups[generation] = append(groups[generation], model.Switches[index].ID)
		}
	}
	return groups, nil
}

type listKeysCommand struct{ clusterFlag }

func (c *listKeysCommand) Run(ctx context.Context, console *Console) error {
	return c.useSession(console, func(session *adminSession) error {
		held, fetchErr, err := session.reconcileManifest(ctx, false)
		if err != nil {
			return err
		}
		if fetchErr == nil && session.IsStaged(held) {
			fmt.Fprintln(console.Err, stagedManifestWarning)
		}
		groups, err := session.groupByGeneration(ctx, true)
		if err != nil {
			return err
		}
		return printTable(console, func(table io.Writer) {
			printRow(table, "GENERATION", "CONTROLLERS")
			for _, generation := range session.Keyring().ListGenerations() {
				printRow(table, generation, len(groups[generation]))
				delete(groups, generation)
			}
			printRow(table, "none", len(slices.Concat(slices.Collect(maps.Values(groups))...)))
		})
	})
}

type retireKeyCommand struct {
	clusterFlag
	Force bool `help:"Retire even if that cuts controllers off."`
}

func (c *retireKeyCommand) Run(ctx context.Context, console *Console) error {
	return c.changeManifest(ctx, console, func(session *adminSession) error {
		groups, err := session.groupByGeneration(ctx, c.Force)
		if err != nil {
			return err
		}
		generations := session.Keyring().ListGenerations()
		older, newest := generations[:len(generations)-1], generations[len(generations)-1]
		if len(older) == 0 {
			return usageError("generation %d is the only one: start a rotation with `fenmark admin key add`", newest)
		}
		delete(groups, newest)
		if outdated := slices.Concat(slices.Collect(maps.Values(groups))...); len(outdated) > 0 && !c.Force {
			slices.Sort(outdated)
			return fmt.Errorf("%d controllers have not been heard with generation %d, among them %q: install their key files, or use --force",
				len(outdated), newest, outdated[:min(len(outdated), maxListedSwitches)])
		}
		for _, generation := range older {
			if err := session.Keyring().RetireGeneration(generation); err != nil {
				return err
			}
		}
		session.isRevoking = true
		return session.publishManifest(ctx)
	})
}

type revokeKeyCommand struct {
	clusterFlag
	keyFileFlag
	Switch string `arg:"" help:"The id of the controller's switch."`
}

func (c *revokeKeyCommand) Run(ctx context.Context, console *Console) error {
	return c.changeManifest(ctx, console, func(session *adminSession) error {
		model, fetchErr, err := session.loadNewestModel(ctx)
		if err != nil {
			return err
		}
		found, err := findControllers(model, c.Switch)
		if err != nil {
			return err
		}
		session.isRevoking = true
		session.Keyring().RevokeController(fieldlink.ControllerAddress(model.GetAddress(found[0])))
		session.AddFieldGeneration()
		if err := session.Save(); err != nil {
			return err
		}
		segments := model.Switches[found[0]].Segments
		affected := slices.Concat(model.Segments[segments[grid.From]].Switches, model.Segments[segments[grid.To]].Switches)
		slices.Sort(affected)
		affected = slices.DeleteFunc(slices.Compact(affected), func(index grid.SwitchIndex) bool { return !model.Switches[index].Remote })
		return errors.Join(session.sendManifest(ctx), c.writeKeyFiles(console, session.Keyring(), model, affected), fetchErr)
	})
}
