package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"strings"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func init() {
	register("alarms", "List what needs a person, most urgent first.", &alarmsCommand{})
	register("repairs", "List the open faults in the order in which to repair them.", &repairsCommand{})
}

// pageFlags select a part of a ranked list.
type pageFlags struct {
	Offset uint32 `placeholder:"N" help:"Skip this many rows."`
	Limit  uint32 `placeholder:"N" help:"Print at most this many rows."`
}

type alarmsCommand struct {
	remoteFlags
	pageFlags
	All      bool   `help:"Print every alarm. With no flag that selects alarms, a selection of 200 follows the totals."`
	Incident uint64 `placeholder:"ID" help:"Print only the alarms of this incident."`
	Trunk    bool   `help:"Print only the faults that may lie outside the fused laterals."`
}

func (c *alarmsCommand) Run(ctx context.Context, console *Console) error {
	return c.useClient(ctx, func(ctx context.Context, cluster *client.Client) error {
		if c.All || c.Trunk || c.Incident != 0 || c.pageFlags != (pageFlags{}) {
			return c.printList(ctx, console, cluster)
		}
		overview, err := cluster.GetOverview(ctx, &fenmarkv1.GetOverviewRequest{})
		if err != nil {
			return err
		}
		return c.printResponse(console, overview, func(table io.Writer) {
			fmt.Fprintf(table, "%d customers out in %d incidents; %d of %d alarms\n", overview.CustomersOut, overview.IncidentCount, len(overview.Alarms), overview.AlarmCount)
			if overview.CustomersInferred > 0 {
				fmt.Fprintf(table, "no controller confirms the outage of %d of those customers\n", overview.CustomersInferred)
			}
			if overview.CustomersUnknown > 0 {
				fmt.Fprintf(table, "the supply of %d more customers is unknown\n", overview.CustomersUnknown)
			}
			if len(overview.Alarms) < int(overview.AlarmCount) {
				fmt.Fprintf(table, "--all lists every alarm, and --trunk the %d trunk faults\n", overview.TrunkFaultCount)
			}
			printAlarms(table, overview.Alarms)
		})
	})
}

func (c *alarmsCommand) printList(ctx context.Context, console *Console, cluster *client.Client) error {
	response, err := cluster.ListAlarms(ctx, &fenmarkv1.ListAlarmsRequest{
		Offset: c.Offset, Limit: c.Limit, Incident: c.Incident, TrunkFaultsOnly: c.Trunk,
	})
	if err != nil {
		return err
	}
	return c.printResponse(console, response, func(table io.Writer) {
		fmt.Fprintf(table, "%d of %d alarms\n", len(response.Alarms), response.TotalCount)
		printAlarms(table, response.Alarms)
	})
}

func printAlarms(table io.Writer, alarms []*fenmarkv1.Alarm) {
	printRow(table, "PRIORITY", "KIND", "INCIDENT", "SUBSTATION", "FEEDER", "CUSTOMERS", "TEXT")
	for _, alarm := range alarms {
		printAlarm(table, alarm)
	}
}

func printAlarm(table io.Writer, alarm *fenmarkv1.Alarm) {
	priority, text := formatEnum(alarm.Priority), alarm.Text
	if alarm.Danger {
		priority = "DANGER"
	}
	if alarm.Repair != nil {
		text += fmt.Sprintf(" (repair rank %d)", alarm.Repair.Rank)
	}
	printRow(table, priority, alarm.Kind, formatID(alarm.Incident), alarm.Substation, alarm.Feeder, alarm.Customers, text)
	if alarm.NextAction != nil {
		printRow(table, "", "", "", "", "", "", formatNextAction(alarm.NextAction))
	}
}

type repairsCommand struct {
	remoteFlags
	pageFlags
}

// readRepairs waits half of the timeout for the ranking of a whole list, and then accepts a provisional one.
func (c *repairsCommand) readRepairs(
	ctx context.Context, cluster *client.Client,
) (*fenmarkv1.ListRepairsResponse, error) {
	if c.Limit == 0 {
		waiting, cancel := context.WithTimeout(ctx, c.Timeout/2)
		defer cancel()
		response, err := cluster.ListRepairs(waiting, &fenmarkv1.ListRepairsRequest{Offset: c.Offset})
		if err == nil || waiting.Err() == nil {
			return response, err
		}
	}
	page := &fenmarkv1.ListRepairsRequest{Offset: c.Offset, Limit: cmp.Or(c.Limit, math.MaxInt32)}
	return cluster.ListRepairs(ctx, page)
}

func (c *repairsCommand) Run(ctx context.Context, console *Console) error {
	return c.useClient(ctx, func(ctx context.Context, cluster *client.Client) error {
		response, err := c.readRepairs(ctx, cluster)
		if err != nil {
			return err
		}
		return c.printResponse(console, response, func(table io.Writer) {
			if len(response.Repairs) < int(response.TotalCount) {
				fmt.Fprintf(table, "%d of %d repairs\n", len(response.Repairs), response.TotalCount)
			}
			if response.RankingAgeMs < 0 {
				fmt.Fprintln(table, "warning: no ranking is ready yet, so the faults are ordered by their own customers")
			} else if response.Provisional {
				fmt.Fprintf(table, "warning: the ranks and figures are %d s old, and newer faults have none\n",
					response.RankingAgeMs/1000)
			}
			printRow(table, "RANK", "SEGMENTS", "FEEDER", "SINCE", "RESTORES WEIGHT", "KW", "CUSTOMERS", "TOGETHER WITH",
				"OTHERS OUT", "ALSO WAITS FOR")
			for _, repair := range response.Repairs {
				if repair.Rank == 0 {
					printRow(table, "-", strings.Join(repair.Segments, ","), repair.Feeder, formatTime(repair.SinceUnixMs),
						"", "", "", "", "", "")
					continue
				}
				var obstacles []string
				for _, obstacle := range repair.Obstacles {
					obstacles = append(obstacles, obstacle.Text)
				}
				printRow(table, repair.Rank, strings.Join(repair.Segments, ","), repair.Feeder, formatTime(repair.SinceUnixMs),
					fmt.Sprintf("%.0f", repair.RestoredWeight), fmt.Sprintf("%.0f", repair.RestoredKw), repair.RestoredCustomers,
					repair.PairedSegment,
					repair.WaitingCustomers, strings.Join(obstacles, "; "))
			}
		})
	})
}
