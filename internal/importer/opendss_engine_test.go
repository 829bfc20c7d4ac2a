package importer

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/util/knownbug"
)

const engineDirectory = "testdata/opendss/engine/"

// tools/compare_opendss.py records expected.json from DSS C-API 0.14.5.
func TestOpenDSSAgreesWithItsEngine(t *testing.T) {
	var solutions map[string]struct{ Volts, Amps map[string][3]float64 }
	if err := json.Unmarshal([]byte(readText(t, engineDirectory+"expected.json")), &solutions); err != nil {
		t.Fatal(err)
	}
	for text := range strings.SplitSeq(readText(t, engineDirectory+"cases.txt"), "\n\n") {
		name, _, _ := strings.Cut(strings.TrimPrefix(text, "! "), "\n")
		t.Run(name, func(t *testing.T) {
			expected, isRecorded := solutions[name]
			if !isRecorded {
				t.Fatal("expected.json has no solution")
			}
			_, detail := importScript(t, readText(t, engineDirectory+"base.dss")+text)
			for id, volts := range expected.Volts {
				baseVolts := 12470 / math.Sqrt(3)
				if id == "n4" {
					baseVolts = 4160 / math.Sqrt(3)
				}
				for p := range volts {
					if actual := *detail.Buses[id][p]; math.Abs(actual-volts[p]/baseVolts) > 1e-4 {
						t.Errorf("bus %s phase %d is at %.5f pu, expected %.5f", id, p, actual, volts[p]/baseVolts)
					}
				}
			}
			for id, amps := range expected.Amps {
				for p := range amps {
					if actual := *detail.Lines[id][p]; math.Abs(actual/amps[p]-1) > 2e-3 {
						t.Errorf("line %s phase %d carries %.2f A, expected %.2f", id, p, actual, amps[p])
					}
				}
			}
		})
	}
}

func importAfterBase(t *testing.T, text string) (*Result, error) {
	t.Helper()
	return Import(openDSSSample, []byte(readText(t, engineDirectory+"base.dss")+text), Options{})
}

func TestOpenDSSRefusesWhatItDoesNotApply(t *testing.T) {
	for _, test := range []struct{ text, expected string }{
		{"Set lodmult=2", `master.dss:21: unknown option in "lodmult=2"`},
		{"Set LongLineCorrection=true", "master.dss:21: option longlinecorrection=true is not supported"},
		{"Set frequency=50", "the circuit is at 60 Hz"},
		{"Load.town.pf=85", `master.dss:21: load.town: pf is "85", expected -1 to 1`},
		{"Load.town.pf=0", "load.town: pf is 0"},
		{"Vsource.source.model=ideal", "master.dss:21: vsource.source: model is not supported"},
		{"New Capacitor.c bus1=n3 r=5", "capacitor.c: r is not supported"},
		{"New PVSystem.p bus1=n3 controlmode=gfm", "pvsystem.p: controlmode is not supported"},
		{"New EnergyMeter.m Line.head 1 action=reduce", `energymeter.m: action is "reduce"`},
		{"New LoadShape.s useactaul=yes", `loadshape.s: unknown property in "useactaul=yes"`},
		{"New LoadShape.s sngfile=x useactual=y\nLoad.town.daily=s", "loadshape.s: sngfile is not supported"},
		{"New Transformer.t buses=[n3 n4] kvs=[12.47 4.16] taps=[1 1.05]", "transformer.t: is in parallel with step"},
		{"Edit Line.span geometry=pole\nSolve\nLine.span.b0=3", `master.dss:23: line.span: b0 is "3", which OpenDSS ignores`},
		{"Edit Line.span geometry=pole\nCalcVoltageBases\nLine.span.length=1", `line.span: length is "1", which OpenDSS`},
		{"New Storage.s bus1=n3 %cutout=40 varfollowinverter=y kvar=9", "storage.s: its idling loss is above %cutin"},
		{"CalcVoltageBases\nTransformer.step.leadlag=lead", `transformer.step: leadlag is "lead", which OpenDSS ignores`},
		{"New Capacitor.c n3\nNew CapControl.k Line.far 1 c\nOpen Capacitor.c 1", "capcontrol.k: may close capacitor.c again"},
		{"Edit Line.span geometry=pole\nEdit LineGeometry.pole cond=1 x=-9", "linegeometry.pole: x is set after line.span"},
		{
			"Line.span.geometry=pole\nNew WireData.wire rac=0.3 runits=mi gmrac=0.002 gmrunits=ft radius=0.36 " +
				"radunits=in normamps=500", "is set after linegeometry.pole uses it",
		},
		{"New SwtControl.w Line.far action=open lock=yes", `swtcontrol.w: action is "open", which OpenDSS ignores`},
		{"New SwtControl.w Line.far lock=yes state=open", `swtcontrol.w: state is "open", which OpenDSS ignores`},
		{"New SwtControl.w Line.far action=open\nSet controlmode=off", `swtcontrol.w: action is "open", which OpenDSS`},
	} {
		text, expected := test.text, test.expected
		if _, err := importAfterBase(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %s", text, err, expected)
		}
	}
}

func TestOpenDSSNotesWhatMaySurprise(t *testing.T) {
	for _, test := range []struct{ text, expected string }{
		{"New Load.town kw=5", "a duplicate `New` edits the element of that name, and adds none: load.town"},
		{"New Load.x like=town bus1=n2\n~ kw=5", "edits the element that was copied, not the copy: load.town"},
		{"New PVSystem.p bus1=n3 pf=0.9 kvarmaxabs=90", "runs at the higher: pvsystem.p"},
		{"Vsource.source.mvasc1=900", "it counts as 0 for a change of load: vsource.source"},
		{"Vsource.source.mvasc1=20000", "has no zero-sequence impedance: vsource.source"},
		{"Load.town.model=4", "so currents, voltages and taps can differ from OpenDSS's: town"},
		{"New Recloser.r Line.far normal=open", "as their normal position: recloser.r"},
		{
			`New RegControl.r transformer=regulator winding=2 reversible=yes
			New Generator.g bus1=n3 kw=4000 pf=1`,
			"generation reverses the flow through regulators",
		},
		{
			`New RegControl.r transformer=regulator winding=2 reversible=yes revvreg=124
			New Generator.g bus1=n3 kw=4000 pf=1`,
			"settle at other taps than the script's: node 1 of bus output",
		},
	} {
		text, expected := test.text, test.expected
		result, err := importAfterBase(t, text)
		if err != nil {
			t.Fatal(err)
		}
		if notes := strings.Join(result.Notes, "\n"); !strings.Contains(notes, expected) {
			t.Errorf("%q: notes are %s, expected %s", text, notes, expected)
		}
	}
}

func TestOpenDSSAcceptsOrdinaryText(t *testing.T) {
	directory := t.TempDir()
	rows := []byte("t,kw\r\n1,40\r\n2,90\r\n3,70\r\n")
	if err := os.WriteFile(filepath.Join(directory, "kw.csv"), rows, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		twoBusCircuit + "New Load.x bus1=b kw=90 enabled=y\x00",
		strings.ReplaceAll(twoBusCircuit+"New Load.x bus1=b kw=90", "\n", "\r"),
		twoBusCircuit + "New Load.x bus1=b kw=90\nFormEdit Load.x\nGISCoords x.csv\nSet maxiter=9 markswitches=y",
		twoBusCircuit + "New Capacitor.c bus1=b r=[0] xl=0\nNew Load.x bus1=b kw=90\nSet LongLineCorrection=false",
		twoBusCircuit + "New LoadShape.f useactual=y mult=(file=kw.csv col=2 header=y)\nNew Load.x bus1=b daily=f",
		twoBusCircuit + "New LoadShape.f mult=(file=absent.csv)\nNew Load.x bus1=b kw=90 daily=f",
	} {
		model, _ := importModel(t, filepath.Join(directory, "master.dss"), text, Options{})
		if kw := model.Buses[model.BusByID["b"]].KW; kw != 90 {
			t.Errorf("%q: kw is %g, expected 90", text, kw)
		}
	}
}

// Each script is ordinary, but needs an electrical model that a network does not have.
func TestOpenDSSModelsThatANetworkLacks(t *testing.T) {
	for _, test := range []struct{ text, cause string }{
		{"New Fuse.f Line.far ratedcurrent=200 state=[open closed closed]", "only some of its conductors are open"},
		{`New Line.four phases=4 bus1=n3.1.2.3.0 bus2=end.1.2.3.4
			New Load.x bus1=end.1.4 phases=1 kv=7.2 kw=500`, "a neutral on a node other than 0 is not supported"},
		{"New Capacitor.s bus1=n3 bus2=end kvar=90000", "series and ungrounded wye capacitors"},
		{`New Transformer.a phases=1 buses=[n3.1.0 end.1.2] kvs=[7.2 4.16]
			New Transformer.b phases=1 buses=[n3.2.0 end.2.3] kvs=[7.2 4.16]`, "an open wye to an open delta"},
		{"New PVSystem.p bus1=n3\nNew InvControl.i mode=voltvar", "class invcontrol"},
	} {
		knownbug.ExpectFailure(t, "opendss-refused-models", func() error {
			_, err := importAfterBase(t, test.text)
			if err != nil && !strings.Contains(err.Error(), test.cause) {
				t.Errorf("%q: error is %v, expected %s", test.text, err, test.cause)
			}
			return err
		})
	}
}

func TestOpenDSSSourceHasNoNegativeZeroSequenceImpedance(t *testing.T) {
	result, err := importAfterBase(t, "Edit Vsource.source mvasc3=200 mvasc1=600")
	if err != nil {
		t.Fatal(err)
	}
	source := result.Network.Sources[0]
	for name, row := range map[string][]float64{"r0": source.RMatrixOhm[0], "x0": source.XMatrixOhm[0]} {
		if ohm := row[0] + row[1] + row[2]; math.Abs(ohm) > 1e-4 {
			t.Errorf("%s is %g ohm, expected 0", name, ohm)
		}
	}
}

// A network has only loads of constant power. engineAmps is from DSS C-API 0.14.5.
func TestOpenDSSLoadOfConstantImpedance(t *testing.T) {
	const engineAmps = 105.35
	_, detail := importScript(t, readText(t, engineDirectory+"base.dss")+"Load.town.model=2")
	knownbug.ExpectFailure(t, "opendss-load-models-ignored", func() error {
		if amps := *detail.Lines["head"][0]; math.Abs(amps/engineAmps-1) > 0.01 {
			return fmt.Errorf("line head carries %.2f A, expected %.2f", amps, engineAmps)
		}
		return nil
	})
}
