package replica_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

// delayedLink delays the datagrams of one downlink.
type delayedLink struct {
	link   fieldLink
	delay  time.Duration
	byTime map[time.Duration][]fieldlink.Datagram
}

// exchangeDatagrams keeps those of datagrams that take the link, and returns the others with those that are due.
func (d *delayedLink) exchangeDatagrams(g *modelGroup, datagrams []fieldlink.Datagram) []fieldlink.Datagram {
	due := d.byTime[g.now]
	delete(d.byTime, g.now)
	for _, datagram := range datagrams {
		if from, _, _ := fieldlink.ParseHeader(datagram.Data); g.getFieldLink(from.Index(), datagram.To.Index(), false) == d.link {
			datagram.Data = append([]byte(nil), datagram.Data...)
			d.byTime[g.now+d.delay] = append(d.byTime[g.now+d.delay], datagram)
		} else {
			due = append(due, datagram)
		}
	}
	return due
}

// startSubstationGroup has a substation for each letter of names. With four, each has too small a share of the probes to cause a handover.
func startSubstationGroup(t *testing.T, names string) *modelGroup {
	var sources, feeders, buses, switches []string
	for _, name := range names {
		sources = append(sources, fmt.Sprintf(`{"id": "sub-%c", "bus": "%[1]c0", "kv": 12.47}`, name))
		feeders = append(feeders, fmt.Sprintf(`{"id": "%c", "breaker": "s%[1]c1", "rating_kva": 8000}`, name))
		buses = append(buses, fmt.Sprintf(`{"id": "%c0"}, {"id": "%[1]c1"}`, name))
		switches = append(switches, fmt.Sprintf(`{"id": "s%c1", "kind": "breaker", "from": "%[1]c0", "to": "%[1]c1"}`, name))
		for index := 2; index <= 5; index++ {
			buses = append(buses, fmt.Sprintf(`{"id": "%c%d"}`, name, index))
			switches = append(switches, fmt.Sprintf(`{"id": "s%[1]c%[2]d", "from": "%[1]c%[3]d", "to": "%[1]c%[2]d"}`, name, index, index-1))
		}
	}
	g := startModelGroup(t, 0)
	var err error
	g.initial, err = grid.Parse("network", fmt.Appendf(nil, `{"format": "fenmark-network/1", "sources": [%s], "feeders": [%s], "buses": [%s], "switches": [%s]}`,
		strings.Join(sources, ","), strings.Join(feeders, ","), strings.Join(buses, ","), strings.Join(switches, ",")))
	g.check(err)
	for index := range groupSize {
		g.stores[index] = memstore.New()
		g.check(replication.Initialize(g.stores[index], groupSize))
		g.restartReplica(index)
	}
	return g
}

func TestCommandsArriveWhenTheLeadersLinkToASubstationIsDelayed(t *testing.T) {
	checkOpen := func(names string, delay time.Duration) error {
		g := startSubstationGroup(t, names)
		g.startField()
		index := g.getSwitchIndex("sa2")
		g.delayedLink = &delayedLink{g.getFieldLink(g.findLeader(), index, false), 0, map[time.Duration][]fieldlink.Datagram{}}
		for ; len(names) == 1 && g.delayedLink.delay < 2*time.Second; g.advanceTime(time.Second) { // A sudden delay would cause a handover.
			g.delayedLink.delay += 50 * time.Millisecond
		}
		g.delayedLink.delay = delay
		g.advanceTime(10 * time.Second)
		for range 6 {
			g.awaitResponse(&fenmarkv1.OperateSwitchRequest{Switch: "sa2", Position: fenmarkv1.Position_POSITION_OPEN})
			if g.advanceTime(5 * time.Second); g.field[index].moveCount > 0 {
				return nil
			}
		}
		return fmt.Errorf("with substations %q and a delay of %v, sa2 has not moved after 30 s", names, delay)
	}
	for _, delay := range []time.Duration{time.Hour, 2200 * time.Millisecond} {
		if err := errors.Join(checkOpen("abcd", delay), checkOpen("a", delay)); err != nil {
			t.Error(err)
		}
	}
}
