package trace

import (
	"errors"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestEveryRecordTypeRoundTrips(t *testing.T) {
	records := []Record{
		{T: -50 * time.Millisecond, Type: TypeFault, Bus: "b\"é\n"},
		{T: 10 * time.Second, Type: TypeFaultCleared, Bus: "b2"},
		{T: 5400*time.Second + 1, Type: TypeSwitch, Switch: "s1", Position: Open, Cause: CauseGrant},
		{Type: TypeSwitch, Switch: "s1", Position: Closed, Cause: CauseCommand, Epoch: 1<<63 + 1, Plan: "7", CommandT: time.Millisecond, Probe: true},
		{Type: TypeLineTestFailed, Switch: "s1", Epoch: 3, Plan: "7"},
		{Type: TypeFailureStart, Replicas: []int{0, 2}},
		{Type: TypeFailureEnd, Event: 4},
		{Type: TypeQuery, SentT: time.Second, Replica: 1, Version: 9, Switches: []SwitchPosition{{"a", Open}, {"b", Unknown}}},
		{Type: TypeQuery, Refused: true},
		{Type: TypePlan, ID: "7", State: PlanApplied, Steps: []SwitchPosition{{"s1", Closed}}},
		{Type: TypePlan, ID: "7", State: PlanLost},
		{Type: TypeTagConfirmed, Bus: "b1"},
		{Type: TypeTagReleased, Bus: "b1"},
		{Type: TypeTagConfirmed, Bus: "b1", LiveLine: true},
		{Type: TypeSwitch, Switch: "s1", Position: Closed, Cause: CauseReclose},
		{Type: TypeLineTestFailed, Switch: "s1", Reclose: true},
		{Type: TypeLockout, Switch: "s1"},
		{Type: TypeRecloseBlock, Switch: "s1", Blocked: true},
		{Type: TypeSource, Source: "t1"},
		{Type: TypeSource, Source: "t1", Live: true},
		{Type: TypeBattery, Switch: "s1", Empty: true},
		{Type: TypeOperator, Event: 2, SentT: time.Second, Refused: true},
		{Type: TypeReports, Count: 20},
		{Type: TypeProcesses, Count: 3},
		{Type: TypeEnd},
	}
	path := filepath.Join(t.TempDir(), FileName)
	if err := WriteFile(path, records); err != nil {
		t.Fatal(err)
	}
	actual, err := ReadFile(path)
	if err != nil || !reflect.DeepEqual(actual, records) {
		t.Fatalf("ReadFile = %+v, %v; expected %+v", actual, err, records)
	}
}

func TestRecordBytes(t *testing.T) {
	record := Record{T: 5080 * time.Millisecond, Type: TypeSwitch, Switch: "s1", Position: Closed, Cause: CauseCommand, Epoch: 4, Plan: "2", CommandT: 10 * time.Second}
	expected := `{"t":5.08,"type":"switch","switch":"s1","position":"closed","cause":"command","epoch":4,"plan":"2","command_t":10}`
	if actual := string(record.AppendJSON(nil)); actual != expected {
		t.Fatalf("AppendJSON = %s, expected %s", actual, expected)
	}
}

func TestReadAcceptsOrdinaryVariants(t *testing.T) {
	records, err := Read(strings.NewReader("\ufeff{\"t\": 1e0, \"type\": \"plan\", \"id\": 12, \"state\": \"applied\"}\r\n\r\n"))
	expected := []Record{{T: time.Second, Type: TypePlan, ID: "12", State: PlanApplied}}
	if err != nil || !reflect.DeepEqual(records, expected) {
		t.Fatalf("Read = %+v, %v; expected %+v", records, err, expected)
	}
}

func TestReadNamesEveryMalformedLine(t *testing.T) {
	_, err := Read(strings.NewReader(`{"t":1,"type":"fault","buss":"b"}
{"t":1,"type":"switch","switch":"s","position":"ajar","cause":"grant"}
{"type":"end"}
{"t":1,"type":"storm"}
{"t":1,"type":"end"} x`))
	var formatError *FormatError
	if !errors.As(err, &formatError) {
		t.Fatalf("Read error = %v, expected a FormatError", err)
	}
	for i, expected := range []string{`"buss"`, `"ajar"`, `"t" is missing`, `"storm"`, "line 5: unexpected data"} {
		if !strings.Contains(formatError.Problems[i], expected) {
			t.Errorf("problem %d = %q, expected it to contain %q", i, formatError.Problems[i], expected)
		}
	}
}

func TestMergeIsStableAndKeepsOneEnd(t *testing.T) {
	actual := Merge(
		[]Record{{T: 1, Bus: "a"}, {T: 1, Bus: "b"}, {T: 2, Type: TypeEnd}},
		[]Record{{T: 0, Bus: "c"}, {T: 1, Bus: "d"}, {T: 3, Bus: "e"}, {T: 3, Type: TypeEnd}})
	expected := []Record{{T: 0, Bus: "c"}, {T: 1, Bus: "a"}, {T: 1, Bus: "b"}, {T: 1, Bus: "d"}, {T: 3, Bus: "e"}, {T: 3, Type: TypeEnd}}
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("Merge = %+v, expected %+v", actual, expected)
	}
}
