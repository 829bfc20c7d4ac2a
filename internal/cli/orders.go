package cli

import (
	"context"
	"io"
	"strings"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func init() {
	register("orders", "List, open, complete or cancel switching orders for manual work.", &ordersCommand{})
}

type ordersCommand struct {
	List     listOrdersCommand    `cmd:"" default:"withargs" help:"Print every open order."`
	Open     openOrderCommand     `cmd:"" help:"Declare manual work, and keep automation out of its zones."`
	Complete completeOrderCommand `cmd:"" help:"End an order, and record its switches' final positions."`
	Cancel   cancelOrderCommand   `cmd:"" help:"End an order whose switches are all in their recorded positions."`
}

type listOrdersCommand struct{ remoteFlags }

func (c *listOrdersCommand) Run(ctx context.Context, console *Console) error {
	return c.useClient(ctx, func(_ context.Context, cluster *client.Client) error {
		list, err := readOrderPages(func(request *fenmarkv1.ListOrdersRequest) (*fenmarkv1.ListOrdersResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, c.Timeout) // It applies to each page.
			defer cancel()
			return cluster.ListOrders(ctx, request)
		})
		if err != nil {
			return err
		}
		return c.printResponse(console, list, func(table io.Writer) { printOrders(table, list) })
	})
}

// orderPageSize keeps a page of the largest orders to a few megabytes.
const orderPageSize = 200

// readOrderPages returns every open order, under the version of the first page.
func readOrderPages(
	readPage func(*fenmarkv1.ListOrdersRequest) (*fenmarkv1.ListOrdersResponse, error),
) (*fenmarkv1.ListOrdersResponse, error) {
	list, err := readPage(&fenmarkv1.ListOrdersRequest{Limit: orderPageSize})
	for page := list; err == nil && len(page.Orders) < int(page.TotalCount); {
		afterID := page.Orders[len(page.Orders)-1].Id
		if page, err = readPage(&fenmarkv1.ListOrdersRequest{AfterId: afterID, Limit: orderPageSize}); err == nil {
			list.Orders = append(list.Orders, page.Orders...)
			list.TotalCount = int32(len(list.Orders))
		}
	}
	return list, err
}

func printOrders(table io.Writer, response *fenmarkv1.ListOrdersResponse) {
	printRow(table, "ORDER", "OPENED", "DUE", "HOLDER", "SEGMENTS", "STEPS", "REASON")
	for _, order := range response.Orders {
		var steps []string
		for _, step := range order.Steps {
			text := step.Switch + " " + formatEnum(step.Position)
			if step.Marked {
				text += " (marked)"
			}
			steps = append(steps, text)
		}
		due := formatTime(order.DueUnixMs)
		if order.Overdue {
			due += " OVERDUE"
		}
		printRow(table, order.Id, formatTime(order.OpenedUnixMs), due, order.Holder,
			strings.Join(order.Segments, " "), strings.Join(steps, ", "), order.Reason)
	}
}

var positionsByWord = map[string]fenmarkv1.Position{
	"open": fenmarkv1.Position_POSITION_OPEN, "close": fenmarkv1.Position_POSITION_CLOSED,
	"closed": fenmarkv1.Position_POSITION_CLOSED,
}

// parsePositions parses the values of flag, each as SWITCH=open or SWITCH=closed.
func parsePositions(flag string, values []string) (positions []*fenmarkv1.SwitchPosition, err error) {
	for _, value := range values {
		index := strings.LastIndex(value, "=")
		position, isKnown := positionsByWord[strings.ToLower(value[index+1:])]
		if index < 0 || !isKnown {
			return nil, usageError("%s is %q; expected SWITCH=open or SWITCH=closed", flag, value)
		}
		positions = append(positions, &fenmarkv1.SwitchPosition{Switch: value[:index], Position: position})
	}
	return positions, nil
}

type openOrderCommand struct {
	writeFlags
	Step     []string      `placeholder:"SWITCH=open|closed" sep:"none" help:"A planned move; repeat it in sequence."`
	Bus      []string      `placeholder:"ID" sep:"none" help:"Also cover this bus's zone; repeatable."`
	Duration time.Duration `help:"Raise an alarm if the order stays open for longer. The default is 4h."`
}

func (c *openOrderCommand) Run(ctx context.Context, console *Console) error {
	steps, err := parsePositions("--step", c.Step)
	if err != nil {
		return err
	}
	return c.runWrite(ctx, console, &fenmarkv1.OpenOrderRequest{
		Options: c.buildOptions(), Steps: steps, Buses: c.Bus, DurationS: c.Duration.Seconds(),
	})
}

type orderWriteFlags struct {
	writeFlags
	ID uint64 `arg:"" name:"order" help:"The order's id."`
}

type completeOrderCommand struct {
	orderWriteFlags
	occurredFlag
	Position []string `placeholder:"SWITCH=open|closed" sep:"none" help:"A switch not left as planned; repeatable."`
}

func (c *completeOrderCommand) Run(ctx context.Context, console *Console) error {
	positions, err := parsePositions("--position", c.Position)
	if err != nil {
		return err
	}
	return c.runWrite(ctx, console, &fenmarkv1.CompleteOrderRequest{
		Options: c.buildOptions(), Id: c.ID, Positions: positions, OccurredUnixMs: c.getOccurredUnixMS(),
	})
}

type cancelOrderCommand struct{ orderWriteFlags }

func (c *cancelOrderCommand) Run(ctx context.Context, console *Console) error {
	return c.runWrite(ctx, console, &fenmarkv1.CancelOrderRequest{Options: c.buildOptions(), Id: c.ID})
}
