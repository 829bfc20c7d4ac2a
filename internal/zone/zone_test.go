package zone_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/zone"
)

// buildModel returns one feeder whose breaker cb supplies bus a. Each of switches is "KIND FROM TO", and has the id
// "FROM-TO". KIND is remote, tie, manual, manual-tie or fuse.
func buildModel(t *testing.T, switches ...string) *grid.Model {
	t.Helper()
	network := grid.Network{
		Sources:  []grid.SourceRecord{{ID: "source", Bus: "sub", KV: 12.47}},
		Feeders:  []grid.FeederRecord{{ID: "feeder", Breaker: "cb"}},
		Buses:    []grid.BusRecord{{ID: "sub"}, {ID: "a"}},
		Switches: []grid.SwitchRecord{{ID: "cb", Kind: "breaker", From: "sub", To: "a"}},
	}
	for _, description := range switches {
		fields := strings.Fields(description)
		kind, from, to := fields[0], fields[1], fields[2]
		record := grid.SwitchRecord{ID: from + "-" + to, From: from, To: to, NormallyOpen: strings.HasSuffix(kind, "tie")}
		if record.Remote = new(kind == "remote" || kind == "tie"); kind == "fuse" {
			record.Kind = "recloser"
		}
		if network.Switches = append(network.Switches, record); !record.NormallyOpen {
			network.Buses = append(network.Buses, grid.BusRecord{ID: to})
		}
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	return model
}

func findNormalZone(model *grid.Model, bus string) zone.Zone {
	isClosed := func(sw grid.SwitchIndex) bool { return !model.Switches[sw].NormallyOpen }
	return zone.Find(model, isClosed, model.GetSegmentOfBus(bus))
}

func assertSegments(t *testing.T, model *grid.Model, name string, segments []grid.SegmentIndex, expected string) {
	t.Helper()
	var ids []string
	for _, segment := range segments {
		ids = append(ids, model.SegmentID(segment))
	}
	if actual := strings.Join(ids, " "); actual != expected {
		t.Errorf("%s is %q, expected %q", name, actual, expected)
	}
}

func assertSwitches(t *testing.T, model *grid.Model, name string, switches []grid.SwitchIndex, expected string) {
	t.Helper()
	var ids []string
	for _, sw := range switches {
		ids = append(ids, model.Switches[sw].ID)
	}
	if actual := strings.Join(ids, " "); actual != expected {
		t.Errorf("%s is %q, expected %q", name, actual, expected)
	}
}

var branchedFeeder = []string{
	"manual a b", "fuse a c", "fuse c d", "manual d e", "fuse b f", "remote b g", "tie e g", "tie a f", "manual-tie c g",
}

func TestControllersBoundAZone(t *testing.T) {
	model := buildModel(t, branchedFeeder...)
	z := findNormalZone(model, "d")
	assertSegments(t, model, "Segments", z.Segments, "a b c d e f")
	var boundarySwitches []grid.SwitchIndex
	var boundarySegments []grid.SegmentIndex
	for _, terminal := range z.Boundary {
		boundarySwitches = append(boundarySwitches, terminal.Switch)
		boundarySegments = append(boundarySegments, z.GetSegment(terminal))
	}
	assertSwitches(t, model, "Boundary", boundarySwitches, "cb b-g e-g")
	assertSegments(t, model, "the segments of Boundary", boundarySegments, "a b e")
	assertSwitches(t, model, "InnerControllers", z.InnerControllers, "a-f")
	assertSwitches(t, model, "Joints", z.Joints, "a-b a-c c-d d-e b-f")
	assertSwitches(t, model, "OpenJoints", z.OpenJoints, "c-g")
	if other := findNormalZone(model, "g"); !z.HasFuse() || other.HasFuse() {
		t.Errorf("HasFuse is %v for d and %v for g, expected true and false", z.HasFuse(), other.HasFuse())
	}
	assertSegments(t, model, "the zone of the source", findNormalZone(model, "sub").Segments, "")
}

func TestTrunkDependsOnTheEntry(t *testing.T) {
	model := buildModel(t, branchedFeeder...)
	z := findNormalZone(model, "a")
	normal := z.BuildLayout(model.GetSegmentOfBus("a"))
	assertSegments(t, model, "Trunk from a", normal.Trunk, "a b")
	assertSegments(t, model, "ListFusedSegments from a", normal.ListFusedSegments(), "c f d e")
	assertSegments(t, model, "ListSegmentsBehind(a-c)", normal.ListSegmentsBehind(model.SwitchByID["a-c"]), "c d e")
	assertSwitches(t, model, "ListFusesAbove(e)", normal.ListFusesAbove(model.GetSegmentOfBus("e")), "c-d a-c")
	assertSwitches(t, model, "ListFusesAbove(b)", normal.ListFusesAbove(model.GetSegmentOfBus("b")), "")

	reversed := z.BuildLayout(model.GetSegmentOfBus("e"))
	assertSegments(t, model, "Trunk from e", reversed.Trunk, "e d")
	assertSegments(t, model, "ListSegmentsBehind(a-c)", reversed.ListSegmentsBehind(model.SwitchByID["a-c"]), "a b f")
}

func TestBypassedFuseHeadsNoLateral(t *testing.T) {
	model := buildModel(t, "fuse a b", "manual a c", "manual-tie c b")
	z := zone.Find(model, func(grid.SwitchIndex) bool { return true }, model.GetSegmentOfBus("a"))
	layout := z.BuildLayout(model.GetSegmentOfBus("a"))
	assertSegments(t, model, "Trunk", layout.Trunk, "a c b")
	assertSegments(t, model, "ListFusedSegments", layout.ListFusedSegments(), "")
}

// The segments behind a fuse must be those that leave the zone of the entry when that fuse opens.
func TestLayoutAgreesWithOpeningEachFuse(t *testing.T) {
	for seed := range uint64(50) {
		random, buses := rand.New(rand.NewPCG(seed, 0)), []string{"a"}
		var switches []string
		for index := range 25 {
			kind := []string{"remote", "manual", "fuse", "fuse"}[random.IntN(4)]
			switches = append(switches, fmt.Sprintf("%s %s b%d", kind, buses[random.IntN(len(buses))], index))
			buses = append(buses, fmt.Sprint("b", index))
		}
		model := buildModel(t, switches...)
		for _, bus := range buses {
			z, entry := findNormalZone(model, bus), model.GetSegmentOfBus(bus)
			layout := z.BuildLayout(entry)
			if all := slices.Concat(layout.Trunk, layout.ListFusedSegments()); !slices.Equal(sortSegments(all), z.Segments) {
				t.Fatalf("seed %d, entry %s: the layout has %v, expected %v", seed, bus, all, z.Segments)
			}
			for _, lateral := range layout.Laterals {
				supplied := zone.Find(model, func(sw grid.SwitchIndex) bool { return sw != lateral.Fuse }, entry)
				expected := slices.DeleteFunc(slices.Clone(z.Segments), supplied.Contains)
				if actual := sortSegments(layout.ListSegmentsBehind(lateral.Fuse)); !slices.Equal(actual, expected) {
					t.Fatalf("seed %d, entry %s: fuse %d cuts off %v, expected %v", seed, bus, lateral.Fuse, actual, expected)
				}
			}
		}
	}
}

func sortSegments(segments []grid.SegmentIndex) []grid.SegmentIndex {
	return slices.Sorted(slices.Values(segments))
}

func TestOrdinaryLateralsHaveNoControllerAndNoTie(t *testing.T) {
	model := buildModel(t, "manual a b", "fuse b c", "manual c d", "fuse d e", "fuse a f", "remote f g", "fuse f h",
		"fuse a i", "manual i j", "manual-tie j g")
	index, getSegment := zone.IndexLaterals(model), model.GetSegmentOfBus
	for anchor, expected := range map[string]string{"a": "", "b": "c d e", "f": "h", "i": "", "c": ""} {
		assertSegments(t, model, "ListSegments of "+anchor, index.ListSegments(getSegment(anchor)), expected)
	}
	for bus, expected := range map[string]string{"a": "cb a-b a-f a-i", "b": "a-b", "d": "", "f": "a-f f-g"} {
		assertSwitches(t, model, "ListOuterSwitches of "+bus, index.ListOuterSwitches(model, getSegment(bus)), expected)
	}
	anchors := []grid.SegmentIndex{index.GetAnchor(getSegment("e")), index.GetAnchor(getSegment("j"))}
	assertSegments(t, model, "the anchors of e and j", anchors, "b j")
	var path []grid.SwitchIndex
	index.HasSwitchAbove(model, getSegment("e"), func(sw grid.SwitchIndex) bool { path = append(path, sw); return false })
	assertSwitches(t, model, "the switches above e", path, "d-e c-d b-c")
}

func TestZoneWithoutLateralsHasTheSameControllers(t *testing.T) {
	model := buildModel(t, "fuse a b", "manual b c", "fuse a d", "remote d e", "manual a f", "remote f g", "tie d f")
	isClosed := func(sw grid.SwitchIndex) bool { return !model.Switches[sw].NormallyOpen }
	actual := zone.IndexLaterals(model).FindZone(model, isClosed, model.GetSegmentOfBus("a"))
	assertSegments(t, model, "the zone", actual.Segments, "a d f")
	expected := findNormalZone(model, "a")
	if !slices.Equal(actual.Boundary, expected.Boundary) ||
		!slices.Equal(actual.InnerControllers, expected.InnerControllers) {
		t.Errorf("the zone is %+v, expected the controllers of %+v", actual, expected)
	}
}
