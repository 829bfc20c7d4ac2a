package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/modelchange"
)

type modelCommand struct {
	Export exportModelCommand `cmd:"" help:"Write the network that is in force."`
	Diff   diffModelCommand   `cmd:"" help:"Check a network file against the running cluster, and show the difference."`
	Apply  applyModelCommand  `cmd:"" help:"Replace the running cluster's network."`
}

// modelFlags are common to the model commands.
type modelFlags struct {
	clusterFlag
	Timeout time.Duration `default:"2m" help:"How long to retry."`
}

func (f *modelFlags) useModelSession(ctx context.Context, console *Console, use func(context.Context, *adminSession) error) error {
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	return f.useSession(console, func(session *adminSession) error { return classifyAPIError(use(ctx, session)) })
}

// selectLeader directs the next call to the leader, with a linearizable read. A follower may lack the last change, and would refuse one only after its upload.
func (s *adminSession) selectLeader(ctx context.Context) error {
	_, err := readLeaderVersion(ctx, s.api)
	return err
}

// fetchModel returns the model in force, and stores it in the cluster directory.
func (s *adminSession) fetchModel(ctx context.Context) (*grid.Model, error) {
	if err := s.selectLeader(ctx); err != nil {
		return nil, err
	}
	return s.readModel(ctx)
}

// readModel is fetchModel once the leader is selected.
func (s *adminSession) readModel(ctx context.Context) (*grid.Model, error) {
	response, err := s.api.GetModel(ctx, &fenmarkv1.GetModelRequest{})
	if err != nil {
		return nil, err
	}
	model, err := grid.Parse("the network in force", response.Network)
	if err == nil {
		err = model.SetAddresses(response.Addresses, int(response.AddressCount))
	}
	if err != nil {
		return nil, err
	}
	return model, s.SaveModel(model)
}

// modelFetchTimeout bounds the wait for a leader in a command that must also work without one.
const modelFetchTimeout = 10 * time.Second

// loadNewestModel returns the model in force. If that cannot be read, it returns the directory's, and says why in fetchErr.
func (s *adminSession) loadNewestModel(ctx context.Context) (model *grid.Model, fetchErr, err error) {
	if _, fetchErr = s.getCredentials(ctx); fetchErr == nil {
		leaderContext, cancel := context.WithTimeout(ctx, modelFetchTimeout)
		defer cancel()
		fetchErr = s.selectLeader(leaderContext)
	}
	if fetchErr == nil {
		model, err = s.readModel(ctx)
		return model, nil, err
	}
	model, err = s.LoadModel()
	return model, fmt.Errorf("no leader answers, and the directory's model may lack later changes of controllers: %w", fetchErr), err
}

type exportModelCommand struct {
	modelFlags
	outputFileFlag
}

func (c *exportModelCommand) Run(ctx context.Context, console *Console) error {
	return c.useModelSession(ctx, console, func(ctx context.Context, session *adminSession) error {
		model, err := session.fetchModel(ctx)
		if err != nil {
			return err
		}
		network := model.Network()
		return c.writeOutput(console, network.Marshal(),
			describeNetwork(network)+", digest "+modelchange.FormatDigest(model.GetDigest()))
	})
}

// modelChangeFlags are common to diff and apply.
type modelChangeFlags struct {
	modelFlags
	File       string            `arg:"" help:"The new network file."`
	Substation map[string]string `placeholder:"ID=HOST:PORT" help:"The radio gateway of a new substation, unless the default one serves it."`
	Rename     []string          `placeholder:"OLD=NEW" sep:"none" help:"A switch that keeps its state and its controller under a new id; repeatable."`
	Remove     []string          `placeholder:"SWITCH" sep:"none" help:"A switch that is gone, although another takes its position; repeatable."`
	JSON       bool              `name:"json" help:"Print the API's response as JSON."`
}

// sendChange completes request with the file, sends it, and prints the response.
func (f *modelChangeFlags) sendChange(ctx context.Context, session *adminSession, request *fenmarkv1.ChangeModelRequest) (response *fenmarkv1.ChangeModelResponse, err error) {
	next, err := grid.Load(f.File)
	if err != nil {
		return nil, err
	}
	request.RenamedSwitches, request.RemovedSwitches = map[string]string{}, f.Remove
	for _, pair := range f.Rename {
		oldID, newID, isPair := strings.Cut(pair, "=")
		if _, isRepeated := request.RenamedSwitches[oldID]; !isPair || isRepeated {
			return nil, usageError("--rename is %q; expected OLD=NEW, once for each switch", pair)
		}
		request.RenamedSwitches[oldID] = newID
	}
	stored, err := session.LoadModel()
	if err != nil {
		return nil, err
	}
	request.Network, request.Gateways, request.FirstFreeAddress = next.Network().Marshal(), f.Substation, uint32(stored.GetAddressCount())
	if err := session.selectLeader(ctx); err != nil {
		return nil, err
	}
	if response, err = session.api.ChangeModel(ctx, request); err != nil {
		return nil, err
	}
	return response, (&remoteFlags{JSON: f.JSON}).printResponse(session.console, response, func(table io.Writer) { printModelChange(table, response) })
}

func printModelChange(table io.Writer, response *fenmarkv1.ChangeModelResponse) {
	for _, d := range response.Differences {
		if d.Field == "" {
			printRow(table, d.Change, d.Element, d.Id)
		} else {
			printRow(table, d.Change, d.Element, d.Id, fmt.Sprintf("%s: %s -> %s", d.Field, d.Before, d.After))
		}
	}
	if omittedCount := int(response.DifferenceCount) - len(response.Differences); omittedCount > 0 {
		printRow(table, fmt.Sprintf("and %d more", omittedCount))
	}
	for _, note := range response.Notes {
		printRow(table, "note: "+note)
	}
	if response.Version != 0 {
		printRow(table, fmt.Sprintf("committed at version %d", response.Version))
	} else {
		printRow(table, fmt.Sprintf("%d differences from the model in force, which has digest %s", response.DifferenceCount, response.BaseDigest))
	}
}

type diffModelCommand struct{ modelChangeFlags }

func (c *diffModelCommand) Run(ctx context.Context, console *Console) error {
	return c.useModelSession(ctx, console, func(ctx context.Context, session *adminSession) error {
		response, err := c.sendChange(ctx, session, &fenmarkv1.ChangeModelRequest{Options: &fenmarkv1.WriteOptions{DryRun: true}})
		if err == nil && len(response.Obstacles) > 0 {
			return errors.New("the change would be refused:\n" + strings.Join(response.Obstacles, "\n"))
		}
		return err
	})
}

type applyModelCommand struct {
	modelChangeFlags
	Expect string `placeholder:"DIGEST" help:"Refuse unless the model in force has this digest, from diff or export."`
	Reason string `placeholder:"TEXT" help:"Text for the audit log."`
}

func (c *applyModelCommand) Run(ctx context.Context, console *Console) error {
	return c.useModelSession(ctx, console, func(ctx context.Context, session *adminSession) error {
		_, err := c.sendChange(ctx, session, &fenmarkv1.ChangeModelRequest{
			Options: &fenmarkv1.WriteOptions{Reason: c.Reason}, ExpectedDigest: c.Expect,
		})
		if err != nil {
			return err
		}
		if _, err := session.fetchModel(ctx); err != nil {
			return fmt.Errorf("the change is in force, but the cluster directory lacks it; run the command again: %w", err)
		}
		return nil
	})
}
