package application

import (
	"encoding/hex"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func decodeHex(t testing.TB, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

var valueCases = map[string]struct {
	objects  string
	expected []Value
}{
	"packed binary": {"01 01 00 03 05 05", []Value{
		{Point: Point{Binary, 3}, Number: 1, Quality: Online}, {Point: Point{Binary, 4}, Quality: Online},
		{Point: Point{Binary, 5}, Number: 1, Quality: Online},
	}},
	"time and interval, and a security statistic": {
		"32 04 00 00 00 000000000000 00000000 00  7a 02 17 01 00 01 0000 05000000 010000000000  01 02 00 07 07 81",
		[]Value{{Point: Point{Binary, 7}, Number: 1, Quality: Online}},
	},
	"packed double bit": {"03 01 01 0001 0101 09", []Value{
		{Point: Point{DoubleBit, 256}, Number: DoubleBitOff, Quality: Online},
		{Point: Point{DoubleBit, 257}, Number: DoubleBitOn, Quality: Online},
	}},
	"binary with flags": {
		"01 02 00 00 00 84",
		[]Value{{Point: Point{Binary, 0}, Number: 1, Quality: CommunicationLost}},
	},
	"absolute time": {
		"04 02 17 01 09 81 010203040506",
		[]Value{
			{
				Point: Point{
					DoubleBit,
					9,
				},
				Number:  DoubleBitOn,
				Quality: Online,
				IsEvent: true,
				TimeMS:  0x060504030201,
				HasTime: true,
			},
		},
	},
	"relative time": {"33 01 07 01 e80300000000  02 03 28 0100 0200 01 0500", []Value{
		{Point: Point{Binary, 2}, Quality: Online, IsEvent: true, TimeMS: 1005, HasTime: true},
	}},
	"relative time with no common time": {"02 03 17 01 02 01 0500", []Value{
		{Point: Point{Binary, 2}, Quality: Online, IsEvent: true, TimeMS: 5},
	}},
	"absolute time of 0": {"02 02 17 01 02 01 000000000000", []Value{
		{Point: Point{Binary, 2}, Quality: Online, IsEvent: true},
	}},
	"common time of 0": {"33 02 07 01 000000000000  02 03 17 01 02 01 0000", []Value{
		{Point: Point{Binary, 2}, Quality: Online, IsEvent: true},
	}},
	"signed analog": {"1e 04 00 00 00 feff", []Value{{Point: Point{Analog, 0}, Number: -2, Quality: Online}}},
	"floating point": {
		"1e 05 00 01 01 01 0000c03f",
		[]Value{{Point: Point{Analog, 1}, Number: 1.5, Quality: Online}},
	},
	"unsigned counter": {"14 02 00 00 00 01 feff", []Value{{Point: Point{Counter, 0}, Number: 65534, Quality: Online}}},
	"dropped objects": {"6e 03 00 00 00 616263  28 02 00 00 00 01 0000  01 01 00 00 00 00", []Value{
		{Point: Point{Binary, 0}, Quality: Online},
	}},
}

func TestParseValues(t *testing.T) {
	for name, c := range valueCases {
		f := Fragment{Function: Response, Objects: decodeHex(t, c.objects)}
		if objects, err := f.ParseObjects(); err != nil || !slices.Equal(objects.Values, c.expected) {
			t.Errorf("%s: got %+v and error %v, expected %+v", name, objects.Values, err, c.expected)
		}
	}
}

func TestMalformedObjectsGiveNoValue(t *testing.T) {
	for objects, expected := range map[string]string{
		"01 02 00 00 01 81":          "ends within",
		"01 02 00 05 04":             "below its first index",
		"01 02 5b 01":                "qualifier 0x5b",
		"01 02 00 00 00 81 46 01 06": "group 70, variation 1: unsupported object",
		"01 01 17 01 00 01":          "index prefix",
		"02 01 07 01 81":             "no index",
	} {
		f := Fragment{Function: Response, Objects: decodeHex(t, objects)}
		if parsed, err := f.ParseObjects(); err == nil || !strings.Contains(err.Error(), expected) ||
			parsed.Values != nil {
			t.Errorf("%s: got %+v and error %v, expected %q", objects, parsed.Values, err, expected)
		}
	}
}

func TestEncodedObjectsParseToThemselves(t *testing.T) {
	expected := Objects{Controls: []Control{{3, PulseClose, 1, 100, 0, 0}, {300, LatchOff, 1, 0, 5, StatusLocal}}}
	f := Fragment{
		Function: Response,
		Objects:  append(EncodeControl(expected.Controls[0]), EncodeControl(expected.Controls[1])...),
	}
	for kind, number := range map[Kind]float64{Binary: 1, DoubleBit: 2, BinaryOutput: 1, Counter: math.MaxUint32,
		Analog: -7} {
		static := Value{Point: Point{kind, 700}, Number: number, Quality: Online | LocalForced}
		event := Value{static.Point, number, Restart, true, 1 << 40, true}
		f.Objects, expected.Values = AppendValue(
			AppendValue(f.Objects, static),
			event,
		), append(
			expected.Values,
			static,
			event,
		)
	}
	parsed, err := f.ParseObjects()
	if parsed.Types = nil; err != nil || !reflect.DeepEqual(parsed, expected) {
		t.Fatalf("got %+v and error %v, expected %+v", parsed, err, expected)
	}
}

func TestListDefects(t *testing.T) {
	if defects := (Value{Point: Point{Kind: Analog}, Quality: 0x24}).ListDefects(); !slices.Equal(
		defects, []string{"offline", "communication lost", "over range"}) {
		t.Errorf("got %q", defects)
	}
	if defects := (Value{Point: Point{Kind: Counter}, Quality: 0x21}).ListDefects(); defects != nil {
		t.Errorf("a counter's rollover has the defects %q", defects)
	}
}

func FuzzParseFragment(f *testing.F) {
	for _, c := range valueCases {
		f.Add(decodeHex(f, "c0 81 0000"+c.objects))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fragment, err := ParseFragment(data)
		if err != nil {
			return
		}
		if !slices.Equal(fragment.Encode(), data) {
			t.Fatalf("%x encodes as %x", data, fragment.Encode())
		}
		if objects, _ := fragment.ParseObjects(); len(objects.Values) > 8*len(data) {
			t.Fatalf("%d bytes gave %d values", len(data), len(objects.Values))
		}
	})
}
