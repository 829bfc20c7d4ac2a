package importer

import (
	"math"
	"math/cmplx"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/powerflow"
)

const openDSSSample = "testdata/opendss/master.dss"

func importScript(t *testing.T, text string) (*grid.Model, powerflow.Detail) {
	t.Helper()
	model, _ := importModel(t, openDSSSample, text, Options{})
	detail, err := powerflow.DetailNormalState(model)
	if err != nil {
		t.Fatal(err)
	}
	return model, detail
}

type phasors = [3]complex128

func subtractDrop(volts phasors, ohms [3]phasors, length complex128, amps phasors) phasors {
	for p, row := range ohms {
		volts[p] -= length * (row[0]*amps[0] + row[1]*amps[1] + row[2]*amps[2])
	}
	return volts
}

// solveSample solves the equations of the sample script, written out element by element, with one tap.
func solveSample(tap complex128) (volts map[string]phasors, trunkAmps phasors) {
	three := [3]phasors{
		{0.45 + 1.05i, 0.15 + 0.5i, 0.16 + 0.4i}, {0.15 + 0.5i, 0.46 + 1.04i, 0.14 + 0.38i},
		{0.16 + 0.4i, 0.14 + 0.38i, 0.44 + 1.06i},
	}
	two := [3]phasors{{1.2 + 0.8i, 0, 0.1 + 0.3i}, {}, {0.1 + 0.3i, 0, 0.8 + 0.9i}}
	const subOhms, gridOhms = (0.01 + 0.08i) * 12.47 * 12.47 / 10, (0.4 + 3i) * 12.47 * 12.47 / (69 * 69)
	const regulatorOhms, stepOhms = (0.002 + 0.01i) * 7.2 * 7.2 / 5, (0.01 + 0.05i) * 4.16 * 4.16 / 1.5
	// Equal currents in the two halves of the pole transformer meet its primary and half of one secondary.
	const poleOhms = (0.006 + 0.012/2 + 0.02i - 0.013i/4) * 7200 * 7200 / 50e3
	stepRatio := complex(4.16/math.Sqrt(3)/12.47, 0)
	drawAmps := func(va, volts complex128) complex128 { return cmplx.Conj(va / volts) }
	var spurAmps, farAmps, regulatedAmps phasors
	var lowAmps, poleAmps complex128
	for range 200 {
		var n1, n3 phasors
		zeroAmps := (trunkAmps[0] + trunkAmps[1] + trunkAmps[2]) / 3
		for p := range n1 {
			n1[p] = cmplx.Rect(1.02*12470/math.Sqrt(3), -2*math.Pi*float64(p)/3) -
				subOhms*trunkAmps[p] - gridOhms*(trunkAmps[p]-zeroAmps)
		}
		n2 := subtractDrop(n1, three, 1, trunkAmps)
		n3[0] = tap*n2[0] - tap*tap*regulatorOhms*regulatedAmps[0]
		n3[1], n3[2] = n2[1]-regulatorOhms*regulatedAmps[1], n2[2]-(0.01+0.02i)*regulatedAmps[2]
		n4, n5 := subtractDrop(n3, two, 0.5, spurAmps), subtractDrop(n3, three, 2, farAmps)
		// The low side lags, so its phase b is on the coil from b to a.
		n6 := stepRatio*(n5[1]-n5[0]) - stepOhms*lowAmps
		lowAmps, poleAmps = drawAmps(250e3+90e3i, n6), drawAmps(40e3+10e3i, n2[1]-poleOhms*poleAmps)
		deltaAmps := drawAmps(200e3+150e3i, n4[2]-n4[0])
		spurAmps = phasors{drawAmps(300e3+100e3i, n4[0]) - deltaAmps, 0, deltaAmps}
		farAmps = phasors{-stepRatio * lowAmps, stepRatio * lowAmps}
		for p := range n1 {
			farAmps[p] += drawAmps(500e3+200e3i, n5[p])
			regulatedAmps[p] = farAmps[p] + spurAmps[p]
			trunkAmps[p] = phasors{tap, 1, 1}[p]*regulatedAmps[p] + phasors{1: poleAmps}[p] +
				n2[p]*600e3i/(12470*12470) - drawAmps(70e3, n2[p])
		}
		volts = map[string]phasors{
			"n1": n1, "n2": n2, "n3": n3, "n4": {n4[0], 0, n4[2]}, "n5": n5, "n6": {1: n6 * 12.47 / 4.16},
			"measured": {(n3[0] - (2+3i)*60/200*regulatedAmps[0]) / 60},
		}
	}
	return volts, trunkAmps
}

func TestOpenDSSAgreesWithItsEquations(t *testing.T) {
	sample := readText(t, openDSSSample)
	for name, text := range map[string]string{
		"controlled":     sample,
		"CRLF and a BOM": "\ufeff" + strings.ReplaceAll(strings.ToUpper(sample), "\n", "\r\n"),
		"fixed":          sample + "Solve\nTransformer.RegA.Taps=[1 0.975]\nSet ControlMode=OFF",
	} {
		model, detail := importScript(t, text)
		tap := 0.975
		for _, line := range model.Phases.Lines {
			if len(line.Regulators) > 0 {
				tap = line.Regulators[0].Tap
			}
		}
		volts, trunkAmps := solveSample(complex(tap, 0))
		if measured := cmplx.Abs(volts["measured"][0]); (math.Abs(measured-124) <= 1) == (name == "fixed") {
			t.Errorf("%s: the regulator measures %.2f V at tap %g", name, measured, tap)
		}
		delete(volts, "measured")
		for id, expected := range volts {
			for p, actual := range detail.Buses[id] {
				if expectedPU := cmplx.Abs(
					expected[p],
				) * math.Sqrt(
					3,
				) / 12470; expectedPU != 0 &&
					math.Abs(*actual-expectedPU) > 1e-6 {
					t.Errorf("%s: bus %s phase %d is at %.7f pu, expected %.7f", name, id, p, *actual, expectedPU)
				}
			}
		}
		for p, actual := range detail.Lines["trunk(1:a)"] {
			if math.Abs(*actual-cmplx.Abs(trunkAmps[p])) > 1e-3 {
				t.Errorf("%s: phase %d carries %.4f A, expected %.4f", name, p, *actual, cmplx.Abs(trunkAmps[p]))
			}
		}
		if len(detail.Buses["n4"]) != 3 || detail.Buses["n4"][1] != nil || detail.Lines["bypass"][2] == nil {
			t.Errorf("%s: bus n4 is %v and line bypass is %v", name, detail.Buses["n4"], detail.Lines["bypass"])
		}
	}
}

func TestOpenDSSKeepsDevicesAndCustomers(t *testing.T) {
	const runScript = "testdata/opendss/run/run.dss"
	m, _ := importModel(t, runScript, readText(t, runScript), Options{})
	for expected, isSelected := range map[string]func(grid.Switch) bool{
		"head":     func(s grid.Switch) bool { return s.Heads != grid.None && s.RatingA == 600 },
		"spurfuse": func(s grid.Switch) bool { return s.Kind == grid.Fuse },
		"tie":      func(s grid.Switch) bool { return s.NormallyOpen },
	} {
		if actual := listSwitches(m, isSelected); actual != expected {
			t.Errorf("switches are %q, expected %q", actual, expected)
		}
	}
	n2 := m.Buses[m.BusByID["n2"]]
	requireValues(t, map[string][2]float64{
		"customers of n4": {
			float64(m.Buses[m.BusByID["n4"]].Customers),
			41,
		},
		"customers of n2": {float64(n2.Customers), 1},
		"generation":      {n2.GenKW, 210},
		"y":               {n2.Y, 1.609344},
		"source rating":   {m.Sources[0].RatingKVA, 10000},
	})
}

func TestOpenDSSProblemNamesItsLine(t *testing.T) {
	const circuit = "New Circuit.c basekv=12.47 bus1=a\nNew Line.l bus1=a bus2=b\n"
	for text, expected := range map[string]string{
		"Redirect other.dss":                                       "other.dss:2: Redirect cycle",
		"Redirect absent.dss":                                      "master.dss:3: cannot read",
		"New Isource.i bus1=b amps=5":                              "master.dss:3: isource.i: class isource",
		"New Load.x bus1=b\n~ kww=5":                               `master.dss:4: load.x: unknown property in "kww=5"`,
		"New Load.x bus1=b kw=five":                                `master.dss:3: load.x: kw is "five"`,
		"Edit Line.l linecode=absent":                              "no linecode has that name",
		"Edit Line.l rmatrix=[1 | 2]":                              "expected a matrix for 3 conductors",
		"Edit Line.l bus2=b.2.3.1":                                 "each conductor must keep its own phase",
		"Open Line.l 1 2":                                          "only some of its conductors are open",
		"New Capacitor.s bus1=a bus2=b":                            "series and ungrounded wye capacitors are not supported",
		"New Load.x bus1=b kw=1e7":                                 "no solution",
		"New Line.m b c\nNew Line.n c d\nNew Line.o d b":           "line.n: forms a loop",
		"New Transformer.t phases=1 buses=(b.2 c.1) kvs=(7.2 2.4)": "draws from node 2",
		"Reduce": `master.dss:3: command "Reduce"`,
	} {
		directory := t.TempDir()
		if err := os.WriteFile(
			filepath.Join(directory, "other.dss"),
			[]byte("\nRedirect MASTER.dss"),
			0o600,
		); err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(directory, "master.dss")
		if err := os.WriteFile(path, []byte(circuit+text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Import(
			path,
			[]byte(circuit+text),
			Options{},
		); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %s", text, err, expected)
		}
	}
}

// The expected values are those of the modified Carson equations, in ohms per mile, with the neutral eliminated.
func TestLineGeometryAgreesWithCarson(t *testing.T) {
	const script = `New Circuit.c basekv=12.47 bus1=a
		New WireData.w rac=0.3 runits=mi gmrac=0.024 gmrunits=ft radius=0.36 radunits=in normamps=500
		New CNData.cable rac=0.3 runits=mi gmrac=0.288 gmrunits=in radunits=in diam=0.72 k=6 diastrand=0.06
		~ gmrstrand=0.024 rstrand=15 diacable=1.26 diains=1.1 inslayer=0.2
		New LineGeometry.overhead nconds=2 nphases=1 cond=1 wire=w x=0 h=29 units=ft cond=2 wire=w x=3 h=25 reduce=y
		New LineGeometry.buried nconds=1 nphases=1 cond=1 cncable=cable x=0 h=-4 units=ft
		New Line.overhead bus1=a.2 bus2=b.2 geometry=overhead length=1 units=mi
		New Line.buried bus1=b.2 bus2=c.2 geometry=buried length=5.28 units=kft
		`
	computeOhms := func(resistance, feet float64) complex128 {
		return complex(resistance+0.0953, 0.12134*(7.93402-math.Log(feet)))
	}
	own, overhead, buried := computeOhms(0.3, 0.024), computeOhms(0, 5), computeOhms(0, 0.05)
	strands := computeOhms(15.0/6, math.Pow(0.002*6*math.Pow(0.05, 5), 1.0/6))
	for option, tolerance := range map[string]float64{"Set earthmodel=carson": 1e-4, "": 0.02} {
		model, _ := importScript(t, strings.Replace(script, "\n", "\n"+option+"\n", 1))
		for index, expected := range []complex128{own - overhead*overhead/own, own - buried*buried/strands} {
			if actual := model.Phases.Lines[index].ImpedanceOhm[1][1]; cmplx.Abs(actual/expected-1) > tolerance {
				t.Errorf("%q: line %d has %.5f ohm, expected %.5f", option, index, actual, expected)
			}
		}
	}
}

// An import compares the network's sweep with its own nodal solution, and fails if they differ.
func TestOpenDSSConnectionsSurviveConversion(t *testing.T) {
	const ungrounded = `New Circuit.c basekv=230
		New Transformer.sub buses=(sourcebus a) conns=(delta delta) kvs=(230 4.8) kvas=(2500 2500) xhl=8
		New Transformer.ra phases=1 buses=(a.1.2 b.1.2) conns=(delta delta) kvs=(4.8 4.8) kvas=(2000 2000) xhl=1
		New Transformer.rc like=ra buses=(a.2.3 b.2.3)
		New Line.jumper phases=1 bus1=a.2 bus2=b.2 r1=1e-3 x1=0 c1=0
		New RegControl.ra transformer=ra winding=2 vreg=122 band=2 ptratio=40 ctprim=350 r=-0.2 x=3
		New RegControl.rc like=ra transformer=rc r=2 x=1.5
		New Line.l bus1=b bus2=c length=3 c1=60 c0=60
		New Transformer.service buses=(c d) conns=(delta delta) kvs=(4.8 0.48) kvas=(500 500) xhl=2
		New Load.d bus1=d.1.2 phases=1 conn=delta kw=200
		New Load.c bus1=c conn=delta kw=1200`
	const twoSubstations = `New Circuit.c basekv=115 pu=1.03
		New Transformer.bulk buses=(sourcebus h1) kvs=(115 69) kvas=(60000 60000)
		New Line.h1 h1 h2 length=20
		New Line.h2 h1 h3 length=30
		New Line.h3 h2 h3 length=10
		New Load.industry bus1=h3 kw=5000
		New Transformer.s1 buses=(h2 a) conns=(delta wye) kvs=(69 12.47) kvas=(9000 9000) %noloadloss=0.2
		New Transformer.s2 like=s1 buses=(h3 x.1.2.3.4)
		New Reactor.neutral phases=1 bus1=x.4 bus2=x.0 x=2
		New Line.a a b length=9
		New Line.x x y length=9
		New Line.tie b y switch=y enabled=no
		New Load.b bus1=b.1 phases=1 kw=900
		New Generator.g bus1=y kw=2000 model=3 vpu=1.02 maxkvar=3000 minkvar=-3000
		New Transformer.pole phases=1 buses=(y.1.2 roof.1.0) kvs=(12.47 0.24) kvas=(90 90)
		New PVSystem.roof bus1=roof.1 phases=1 pmpp=50 kva=60 irradiance=0.8
		New Storage.battery bus1=b kwrated=100 state=charging %stored=40 %charge=50`
	model, detail := importScript(t, ungrounded)
	if regulators := model.Phases.Lines[0].Regulators; len(regulators) != 2 || regulators[1].Reference != 1 ||
		regulators[0].Tap <= 1 || detail.SourceKW < 1400 {
		t.Errorf("regulators are %+v and source_kw is %g, expected a raised open delta", regulators, detail.SourceKW)
	}
	model, detail = importScript(t, twoSubstations)
	if mutual := model.Phases.Sources[1].ImpedanceOhm[0][1]; imag(mutual) < 1.5 {
		t.Errorf("the mutual impedance is %g ohm, expected most of the neutral reactor's", mutual)
	}
	held := detail.Buses["y"]
	requireValues(t, map[string][2]float64{
		"sources": {float64(len(model.Sources)), 2}, "generation": {math.Round(detail.GenerationKW), 2040},
		"load of b": {math.Round(model.Buses[model.BusByID["b"]].KW), 950},
		"setpoint":  {math.Round((*held[0]+*held[1]+*held[2])/3*1e4) / 1e4, 1.02},
	})
}

func TestOpenDSSDevicesKeepTheirTerminalsAndSettings(t *testing.T) {
	m, _ := importScript(t, `New Circuit.c basekv=12.47 bus1=a
		New Line.head a b switch=y
		New Line.span c b
		New Line.lateral c d
		New Line.back b d
		New Recloser.near Line.span 2 shots=3 reset=20
		New Relay.far Line.span 1 recloseintervals=none
		New Fuse.f Line.lateral 2 ratedcurrent=25
		Open Line.back 2
		Close Line.back 1
		New Load.floating bus1=d.1.2.3.4 kw=300`)
	for id, bus := range map[string]string{"near": "b", "far": "c", "f": "d", "back": "d"} {
		if !slices.Contains(m.Switches[m.SwitchByID[id]].Buses[:], m.BusByID[bus]) {
			t.Errorf("switch %s does not touch bus %s", id, bus)
		}
	}
	near, far := m.Switches[m.SwitchByID["near"]], m.Switches[m.SwitchByID["far"]]
	if !slices.Equal(near.RecloseS, []float64{0.5, 2}) || far.HasReclosing() ||
		!m.Switches[m.SwitchByID["back"]].NormallyOpen {
		t.Errorf("switches are %+v", m.Switches)
	}
	requireValues(t, map[string][2]float64{
		"reset_s": {near.ResetS, 20}, "fuse rating": {m.Switches[m.SwitchByID["f"]].RatingA, 25},
		"load": {m.Buses[m.BusByID["d"]].KW, 300},
	})
}
