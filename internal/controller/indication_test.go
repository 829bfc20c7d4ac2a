package controller

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

// createChain returns count closed switches in series, with grants that change has completed.
func createChain(t *testing.T, count int, change func(index int, grant *fieldpb.Grant)) (chain []*fixture) {
	for index := range count {
		chain = append(chain, createFixture(t, index, true))
	}
	wrapper := fieldlink.NewReplicaEndpoint(0, testKeys)
	for index, f := range chain {
		buildSide := func(peerIndex int) *fieldpb.GrantSide {
			if peerIndex < 0 || peerIndex == count {
				return nil
			}
			address := chain[peerIndex].address
			peer := &fieldpb.Peer{Address: uint32(address), WrappedKey: wrapper.WrapPeerKey(f.address, address)}
			return &fieldpb.GrantSide{
				Segment: uint32(max(index, peerIndex)),
				Isolate: true,
				Peers:   []*fieldpb.Peer{peer},
			}
		}
		grant := &fieldpb.Grant{Version: 1, From: buildSide(index - 1), To: buildSide(index + 1)}
		change(index, grant)
		f.sendDownlink(&fieldlink.Downlink{Grant: grant})
	}
	exchangeReports(2*time.Second, chain...)
	return chain
}

// Each letter of indicators is a switch: directional, undirected or none. Each pair of neighbours bounds one segment.
func TestEveryMixOfIndicatorsOpensExactlyTheFaultedZone(t *testing.T) {
	const switchCount = 5
	passages := map[byte]switchio.Direction{'d': switchio.Forward, 'u': switchio.Undirected}
	for mix := range 3 * 3 * 3 * 3 * 3 {
		indicators := make([]byte, switchCount)
		for index := range indicators {
			indicators[index], mix = "dun"[mix%3], mix/3
		}
		if indicators[switchCount-1] == 'n' {
			continue
		}
		for faulted := range switchCount - 1 {
			chain := createChain(t, switchCount, func(index int, grant *fieldpb.Grant) {
				grant.LacksIndicator = indicators[index] == 'n'
			})
			chain[0].loseVoltage(passages[indicators[0]], toSide)
			chain[0].senseOpen(switchio.CauseProtection)
			for index := 1; index < switchCount; index++ {
				passage := switchio.NoPassage
				if index <= faulted {
					passage = passages[indicators[index]]
				}
				chain[index].loseVoltage(passage, fromSide, toSide)
			}
			exchangeReports(300*ms, chain...)
			first, last := faulted, faulted+1
			for first > 0 && indicators[first] == 'n' {
				first--
			}
			for indicators[last] == 'n' {
				last++
			}
			for index := 1; index < switchCount; index++ {
				if opens, expected := len(
					chain[index].requests,
				) > 0, first <= index &&
					index <= last; opens != expected {
					t.Fatalf("indicators %s, fault after switch %d: switch %d opens is %t, expected %t",
						indicators, faulted, index, opens, expected)
				}
			}
		}
	}
}

func TestSwitchWithNoIndicatorReportsNoEvidenceWhileAFarPeerIsSilent(t *testing.T) {
	chain := createChain(t, 3, func(index int, grant *fieldpb.Grant) { grant.LacksIndicator = index == 1 })
	tripFeeder(1, chain[0])
	tripFeeder(0, chain[1:]...)
	exchangeReports(time.Second, chain[:2]...)
	chain[0].expectRequestCount(0)
	chain[1].expectRequestCount(0)
	chain[2].advanceTime(time.Second)
	exchangeReports(time.Second, chain...)
	for _, f := range chain {
		f.expectRequestCount(1)
	}
}

func TestFaultInALoopIsIsolatedOnlyAfterBothLockouts(t *testing.T) {
	chain := createChain(t, 4, func(_ int, grant *fieldpb.Grant) { grant.MaxSequenceMs = 30_000 })
	chain[3].changeReading(func(r *switchio.Reading) { r.Reclose = switchio.RecloseInSequence })
	chain[0].loseVoltage(switchio.Forward, toSide)
	chain[1].loseVoltage(switchio.Forward, fromSide, toSide)
	chain[2].loseVoltage(switchio.Reverse, fromSide, toSide)
	chain[3].loseVoltage(switchio.Reverse, fromSide)
	chain[0].senseOpen(switchio.CauseProtection)
	chain[3].senseOpen(switchio.CauseProtection)
	exchangeReports(2*time.Second, chain...)
	chain[1].expectRequestCount(0)
	chain[2].expectRequestCount(0)
	chain[3].changeReading(func(r *switchio.Reading) { r.Reclose = switchio.RecloseLockedOut })
	exchangeReports(time.Second, chain...)
	chain[1].expectRequestCount(1)
	chain[2].expectRequestCount(1)
}
