package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

const (
	tagPollInterval = 100 * time.Millisecond
	// voltageTimeout bounds the wait for a reading of the voltage that follows a tag's confirmation.
	voltageTimeout = 5 * time.Second
)

func init() {
	register("tags", "List, place or release a running cluster's safety tags.", &tagsCommand{})
}

type tagsCommand struct {
	List    listTagsCommand   `cmd:"" default:"withargs" help:"Print every tag."`
	Place   placeTagCommand   `cmd:"" help:"Place a tag, and wait until it is confirmed."`
	Release releaseTagCommand `cmd:"" help:"Release a tag."`
}

type listTagsCommand struct{ remoteFlags }

func (c *listTagsCommand) Run(ctx context.Context, console *Console) error {
	return runQuery(ctx, console, &c.remoteFlags, &fenmarkv1.ListTagsRequest{}, func(table io.Writer, response *fenmarkv1.ListTagsResponse) {
		printRow(table, "TAG", "BUS", "SWITCH", "CONFIRMED", "PLACED", "HOLDER", "REASON")
		for _, tag := range response.Tags {
			printRow(table, tag.Id, tag.Bus, tag.Switch, tag.Confirmed, formatTime(tag.PlacedUnixMs), tag.Holder, tag.Reason)
		}
		if response.Unacknowledged {
			printRow(table, "warning: the latest writes are not yet acknowledged, so a tag that is not confirmed, or a release, could still be lost")
		}
		for _, tag := range response.Tags {
			if tag.LiveLine {
				printRow(table, fmt.Sprintf("tag %d is for live-line work on segment %s", tag.Id, tag.Segment))
			} else if tag.SupplyUnknown {
				printRow(table, fmt.Sprintf("warning: the voltage of segment %s under tag %d is unknown; treat it as live", tag.Segment, tag.Id))
			} else if tag.Live {
				printRow(table, fmt.Sprintf("warning: segment %s is LIVE under tag %d", tag.Segment, tag.Id))
			}
		}
	})
}

type placeTagCommand struct {
	writeFlags
	Bus      string   `required:"" xor:"target" placeholder:"ID" help:"Do not energize this bus's segment."`
	Switch   string   `required:"" xor:"target" placeholder:"ID" help:"Do not operate this switch."`
	OpenFuse []string `placeholder:"ID" sep:"none" help:"Attest that this fuse above the bus, or this manual switch, is visibly open, so that the tag does not depend on its supply side; repeatable."`
	LiveLine bool     `help:"With --bus: work on the live segment. Reclosing is blocked, and it stays supplied."`
}

func (c *placeTagCommand) Run(ctx context.Context, console *Console) error {
	request := &fenmarkv1.PlaceTagRequest{Options: c.buildOptions(), Bus: c.Bus, Switch: c.Switch, OpenFuses: c.OpenFuse}
	if c.LiveLine {
		request.Kind = fenmarkv1.PlaceTagRequest_KIND_LIVE_LINE
	}
	if c.DryRun {
		return c.runWrite(ctx, console, request)
	}
	return c.useClient(ctx, func(ctx context.Context, api *client.Client) error {
		placed, err := sendWrite(ctx, api, request)
		if connect.CodeOf(err) == connect.CodeUnavailable {
			return fmt.Errorf("the tag is NOT confirmed, so it protects nobody yet: %w", err)
		} else if err != nil {
			return err
		}
		tag, err := waitForTag(ctx, api, placed.Id, (*fenmarkv1.Tag).GetConfirmed)
		if err != nil {
			for _, effect := range placed.Effects {
				if effect.Warning {
					err = fmt.Errorf("%w\n%s", err, effect.Text)
				}
			}
			return fmt.Errorf("tag %d is placed but NOT confirmed, so it protects nobody yet; see `fenmark tags list`: %w", placed.Id, err)
		}
		if tag.SupplyUnknown {
			voltageContext, cancel := context.WithTimeout(ctx, voltageTimeout)
			defer cancel()
			if observed, err := waitForTag(voltageContext, api, placed.Id, func(tag *fenmarkv1.Tag) bool { return tag.Confirmed && !tag.SupplyUnknown }); err == nil {
				tag = observed
			} else if voltageContext.Err() == nil {
				return err
			}
		}
		// The write's other effects predate the confirmation.
		placed.Effects = append(advice.SelectAttestationEffects(placed.Effects, c.OpenFuse),
			advice.DescribeProtection(tag)...)
		if tag.SupplyUnknown {
			// If the orders cannot be read, the tag is still confirmed, and still warns that it may be live.
			orders, _ := readOrderPages(func(page *fenmarkv1.ListOrdersRequest) (*fenmarkv1.ListOrdersResponse, error) {
				return api.ListOrders(ctx, page)
			})
			placed.Effects = append(placed.Effects, advice.WarnOfCoveringOrders(tag.Segment, orders.GetOrders())...)
		}
		return c.printOutcome(console, placed, fmt.Sprintf("tag %d is confirmed", placed.Id))
	})
}

// readLeaderVersion makes a linearizable read with an empty answer, which also directs the client's next call to the leader.
func readLeaderVersion(ctx context.Context, api *client.Client) (uint64, error) {
	response, err := api.ListTags(ctx, &fenmarkv1.ListTagsRequest{Ids: []uint64{0}})
	return response.GetVersion(), err
}

// waitForTag returns the tag with that id once isReady holds for it.
func waitForTag(ctx context.Context, api *client.Client, id uint64, isReady func(*fenmarkv1.Tag) bool) (*fenmarkv1.Tag, error) {
	for {
		response, err := api.ListTags(ctx, &fenmarkv1.ListTagsRequest{Ids: []uint64{id}})
		if err != nil {
			return nil, err
		}
		index := slices.IndexFunc(response.Tags, func(tag *fenmarkv1.Tag) bool { return tag.Id == id })
		if index < 0 {
			return nil, fmt.Errorf("tag %d has been released", id)
		}
		if isReady(response.Tags[index]) {
			return response.Tags[index], nil
		}
		select {
		case <-time.After(tagPollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

type releaseTagCommand struct {
	writeFlags
	ID       uint64 `arg:"" name:"tag" help:"The tag's id."`
	Override bool   `help:"Release another holder's tag. Needs the administrator role and --reason."`
}

func (c *releaseTagCommand) Run(ctx context.Context, console *Console) error {
	return c.runWrite(ctx, console, &fenmarkv1.ReleaseTagRequest{Options: c.buildOptions(), Id: c.ID, Override: c.Override})
}
