package importer

import (
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
)

func applyDeviceTable(t *testing.T, path, table string) (*Result, error) {
	t.Helper()
	result, err := Import(path, []byte(readText(t, path)), Options{})
	if err != nil {
		t.Fatal(err)
	}
	return result, result.ApplyDevices("devices.csv", []byte(table))
}

func TestDeviceTemplateChangesNothing(t *testing.T) {
	for _, path := range []string{openDSSSample, matpowerSample, pandapowerSample} {
		original, _ := importModel(t, path, readText(t, path), Options{})
		result, err := applyDeviceTable(t, path, string(FormatDevices(original)))
		if err != nil || result.Model.GetDigest() != original.GetDigest() {
			t.Errorf("%s: error is %v, differences are %v", path, err, grid.Compare(original, result.Model))
		}
	}
}

func TestDeviceTableIsReadAsSpreadsheetsSaveIt(t *testing.T) {
	for name, table := range map[string]string{
		"plain":      "id,kind,remote,line_test,close_ms,reclose_s\nhead,,,yes,62.5,0.5 2\ntie,recloser,no\n",
		"semicolons": "\ufeffDevices;;\r\n\r\nID;Kind;Remote;Line test;Close_ms;Reclose_s;;\r\nHEAD;;;TRUE;62,5;0,5 2;;\r\n;;;\r\nTie;Recloser;FALSE;;;",
		"quoted":     "\"kind\",\"id\",\"remote\",line_test,close_ms,reclose_s,notes\r,head,,1, 62.5 ,\"0.5, 2\",new\r# a comment\rrecloser,tie,0",
		"tabs":       "id\tkind\tremote\tline_test\tclose_ms\treclose_s\nhead\t\t\ty\t62.5\t0.5;2\ntie\trecloser\tn",
	} {
		result, err := applyDeviceTable(t, openDSSSample, table)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		m := result.Model
		head, tie := m.Switches[m.SwitchByID["head"]], m.Switches[m.SwitchByID["tie"]]
		if !head.LineTest || *head.CloseMS != 62.5 || !slices.Equal(head.RecloseS, []float64{0.5, 2}) ||
			head.Kind != grid.Breaker || tie.Kind != grid.Recloser || tie.Remote {
			t.Errorf("%s: head is %+v and tie is %+v", name, head, tie)
		}
	}
}

func TestDeviceTableReportsEveryProblem(t *testing.T) {
	_, err := applyDeviceTable(t, openDSSSample,
		"id,remote,open_ms,knid,kind\nhead,maybe,\"1,500\"\nabsent\nhead\ntie,,,,fuse,extra")
	for _, expected := range []string{
		`line 1: column "knid"`, `line 2: switch "head": remote is "maybe"`, `open_ms is "1,500"`,
		`line 3: id is "absent"`, `line 4: switch "head" is already on line 2`, `line 5: cell 6`, "a fuse is normally closed",
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %s", err, expected)
		}
	}
}
