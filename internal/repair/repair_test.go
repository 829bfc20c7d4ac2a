package repair_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/repair"
)

// buildModel returns three chains of one-bus segments. The switch that supplies a segment has the
// segment's id. A tie joins b3 to c2, and feeder c has room for 150 kW more.
func buildModel(t *testing.T) *grid.Model {
	n := &grid.Network{Sources: []grid.SourceRecord{{ID: "t", Bus: "sub", KV: 12}}, Buses: []grid.BusRecord{{ID: "sub"}}}
	for i, loadsKW := range [][]float64{{10, 20, 30, 2000}, {400, 300, 200}, {50, 100}} {
		name := string(rune('a' + i))
		n.Feeders = append(n.Feeders, grid.FeederRecord{ID: name, Breaker: name + "1"})
		from, kind := "sub", "breaker"
		for j, kw := range loadsKW {
			id := fmt.Sprint(name, j+1)
			n.Buses = append(n.Buses, grid.BusRecord{ID: id, KW: kw, Customers: int(kw) / 10})
			n.Switches = append(n.Switches, grid.SwitchRecord{ID: id, Kind: kind, From: from, To: id})
			from, kind = id, "sectionalizer"
		}
	}
	n.Feeders[2].RatingKVA = 300
	n.Switches = append(n.Switches, grid.SwitchRecord{ID: "tie", From: "b3", To: "c2", NormallyOpen: true})
	model, err := n.Build()
	if err != nil {
		t.Fatal(err)
	}
	return model
}

func TestRankFaults(t *testing.T) {
	model := buildModel(t)
	ranker := repair.NewRanker(model)
	for _, test := range []struct {
		name, faults, tagged, coldSegment string
		loadScale                         float64
		expected                          string
	}{
		{name: "no fault"},
		{name: "the load behind a fault counts", faults: "b1 a3", expected: "a3=2030 b1=900"},
		{name: "a pair outranks a better single fault", faults: "b1 a3 a1", expected: "a1+a3=2060 a3+a1=2060 b1=900"},
		{name: "adjacent faults form a pair", faults: "b1 a2 a3", expected: "a2+a3=2050 a3+a2=2050 b1=900"},
		{name: "a tag keeps load dead", faults: "a3 b1", tagged: "a4", expected: "b1=900 a3=30"},
		{name: "a backup without room restores nothing", faults: "b2", expected: "b2=500"},
		{name: "load that needs no repair is not credited", faults: "b2", loadScale: 0.8, expected: "b2=300"},
		{name: "cold load takes a backup's room", faults: "b2", loadScale: 0.8, coldSegment: "b3", expected: "b2=500"},
		{name: "ties go to the older fault", faults: "a4 a2 a3", tagged: "a1", expected: "a4=0 a2=0 a3=0"},
	} {
		t.Run(test.name, func(t *testing.T) {
			ids := strings.Fields(test.faults)
			state := repair.State{
				IsClosed: func(index grid.SwitchIndex) bool {
					sw := &model.Switches[index]
					return !sw.NormallyOpen && !slices.ContainsFunc(ids, func(id string) bool { return sw.ID == id[:1]+"1" })
				},
				IsOperable: func(grid.SwitchIndex) bool { return true },
				IsTagged:   func(segment grid.SegmentIndex) bool { return model.SegmentID(segment) == test.tagged },
				LoadScale:  test.loadScale,
			}
			if test.coldSegment != "" {
				state.ColdFactors = map[grid.SegmentIndex]float64{model.GetSegmentOfBus(test.coldSegment): 1.5}
			}
			for _, id := range ids {
				state.Faults = append(state.Faults, []grid.SegmentIndex{model.GetSegmentOfBus(id)})
			}
			var words []string
			for _, entry := range ranker.RankFaults(state) {
				word := ids[entry.Fault]
				if entry.Partner != grid.None {
					word += "+" + ids[entry.Partner]
				}
				if entry.KW != entry.Weight || 10*entry.Customers != int(entry.KW) {
					t.Errorf("entry %+v, expected priority 1 and 10 kW for each customer", entry)
				}
				words = append(words, fmt.Sprintf("%s=%g", word, entry.Weight))
			}
			if actual := strings.Join(words, " "); actual != test.expected {
				t.Errorf("ranking is %q, expected %q", actual, test.expected)
			}
		})
	}
}

// Feeder c has room for a2 or b2, and carries a2. The repair of a1 lets a2 move back.
func TestRepairIsCreditedWithLoadForWhichItMakesRoom(t *testing.T) {
	model, err := grid.Parse("shared", []byte(`{"format": "fenmark-network/1", "sources": [{"id": "t", "bus": "sub", "kv": 12}],
		"feeders": [{"id": "a", "breaker": "a1"}, {"id": "b", "breaker": "b1"}, {"id": "c", "breaker": "c1", "rating_kva": 150}],
		"buses": [{"id": "sub"}, {"id": "a1", "kw": 500}, {"id": "a2", "kw": 100}, {"id": "b1", "kw": 10}, {"id": "b2", "kw": 90}, {"id": "c1"}],
		"switches": [{"id": "a1", "kind": "breaker", "from": "sub", "to": "a1"}, {"id": "a2", "from": "a1", "to": "a2"},
			{"id": "b1", "kind": "breaker", "from": "sub", "to": "b1"}, {"id": "b2", "from": "b1", "to": "b2"}, {"id": "c1", "kind": "breaker", "from": "sub", "to": "c1"},
			{"id": "ta", "from": "a2", "to": "c1", "normally_open": true}, {"id": "tb", "from": "b2", "to": "c1", "normally_open": true}]}`))
	if err != nil {
		t.Fatal(err)
	}
	entries := repair.NewRanker(model).RankFaults(repair.State{
		Faults:     [][]grid.SegmentIndex{{model.GetSegmentOfBus("a1")}, {model.GetSegmentOfBus("b1")}},
		IsClosed:   func(sw grid.SwitchIndex) bool { return sw == model.SwitchByID["c1"] || sw == model.SwitchByID["ta"] },
		IsOperable: func(grid.SwitchIndex) bool { return true },
		IsTagged:   func(grid.SegmentIndex) bool { return false },
	})
	if len(entries) != 2 || entries[0].KW != 590 || entries[1].KW != 10 {
		t.Errorf("the ranking is %+v, expected 590 kW and then 10 kW", entries)
	}
}

func TestRepairBehindAFuseRestoresItsLateral(t *testing.T) {
	model := buildModel(t)
	fuse := model.SwitchByID["a3"]
	model.Switches[fuse].Remote, model.Switches[fuse].LineTest = false, false
	entries := repair.NewRanker(model).RankFaults(repair.State{
		Faults:     [][]grid.SegmentIndex{{model.GetSegmentOfBus("a3")}},
		IsClosed:   func(index grid.SwitchIndex) bool { return index != fuse && !model.Switches[index].NormallyOpen },
		IsOperable: func(index grid.SwitchIndex) bool { return index != fuse },
		IsTagged:   func(grid.SegmentIndex) bool { return false },
	})
	if entries[0].KW != 2030 {
		t.Errorf("the repair restores %g kW, expected 2030", entries[0].KW)
	}
}

// Feeder b has room for a2 only if b2 moves to feeder c.
func TestNoTransferInvolvesARestrictedFeeder(t *testing.T) {
	model, err := grid.Parse("transfer", []byte(`{"format": "fenmark-network/1", "sources": [{"id": "t", "bus": "sub", "kv": 12}],
		"feeders": [{"id": "a", "breaker": "a1"}, {"id": "b", "breaker": "b1", "rating_kva": 150}, {"id": "c", "breaker": "c1"}],
		"buses": [{"id": "sub"}, {"id": "a1", "kw": 10}, {"id": "a2", "kw": 100}, {"id": "b1"}, {"id": "b2", "kw": 90}, {"id": "c1"}],
		"switches": [{"id": "a1", "kind": "breaker", "from": "sub", "to": "a1"}, {"id": "a2", "from": "a1", "to": "a2"},
			{"id": "b1", "kind": "breaker", "from": "sub", "to": "b1"}, {"id": "b2", "from": "b1", "to": "b2"},
			{"id": "c1", "kind": "breaker", "from": "sub", "to": "c1"},
			{"id": "ab", "from": "a2", "to": "b1", "normally_open": true}, {"id": "bc", "from": "b2", "to": "c1", "normally_open": true}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		restricted   string
		expectedKW   float64
		pendingCount int
	}{{"", 10, 1}, {"b", 110, 0}, {"c", 110, 0}} {
		state := repair.State{
			Faults: [][]grid.SegmentIndex{{model.GetSegmentOfBus("a1")}},
			IsClosed: func(sw grid.SwitchIndex) bool {
				return !model.Switches[sw].NormallyOpen && model.Switches[sw].ID[0] != 'a'
			},
			IsOperable: func(grid.SwitchIndex) bool { return true },
			IsTagged:   func(grid.SegmentIndex) bool { return false },
		}
		if test.restricted != "" {
			state.RestrictedFeeders = map[grid.FeederIndex]bool{model.FeederByID[test.restricted]: true}
		}
		if entry := repair.NewRanker(model).RankFaults(state)[0]; entry.KW != test.expectedKW ||
			len(entry.Pending) != test.pendingCount {
			t.Errorf("with feeder %q restricted, the entry is %+v, expected %g kW and %d pending segments",
				test.restricted, entry, test.expectedKW, test.pendingCount)
		}
	}
}

func TestObstacleLowersTheFiguresAndNotTheRank(t *testing.T) {
	model := buildModel(t)
	breaker := model.SwitchByID["a1"]
	unobstructed := repair.State{
		Faults: [][]grid.SegmentIndex{{model.GetSegmentOfBus("b1")}, {model.GetSegmentOfBus("a1")}},
		IsClosed: func(sw grid.SwitchIndex) bool {
			return !model.Switches[sw].NormallyOpen && sw != breaker && sw != model.SwitchByID["b1"]
		},
		IsOperable: func(grid.SwitchIndex) bool { return true },
		IsTagged:   func(grid.SegmentIndex) bool { return false },
	}
	state := unobstructed
	state.Unobstructed, state.IsOperable = &unobstructed, func(sw grid.SwitchIndex) bool { return sw != breaker }
	entries := repair.NewRanker(model).RankFaults(state)
	if first := entries[0]; first.Fault != 1 || first.KW != 0 || len(first.Unrestored) != 4 || entries[1].KW != 900 {
		t.Errorf("the ranking is %+v, expected a1 with 0 kW and 4 unrestored segments, and then b1 with 900 kW", entries)
	}
}
