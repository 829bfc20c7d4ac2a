package importer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/input"
	"fenmark.example/fenmark/internal/util/spreadsheet"
)

// deviceColumn is one column of a device table. Its name is that of a switch's field in the network file.
type deviceColumn struct {
	name string
	// getField returns a pointer to the field. It is nil for a column that only helps to identify the switch.
	getField func(*grid.SwitchRecord) any
}

var deviceColumns = []deviceColumn{
	{"id", nil},
	{"from", nil},
	{"to", nil},
	{"kind", func(s *grid.SwitchRecord) any { return &s.Kind }},
	{"remote", func(s *grid.SwitchRecord) any { return &s.Remote }},
	{"line_test", func(s *grid.SwitchRecord) any { return &s.LineTest }},
	{"indicator", func(s *grid.SwitchRecord) any { return &s.Indicator }},
	{"interlock", func(s *grid.SwitchRecord) any { return &s.Interlock }},
	{"open_ms", func(s *grid.SwitchRecord) any { return &s.OpenMS }},
	{"close_ms", func(s *grid.SwitchRecord) any { return &s.CloseMS }},
	{"reclose_s", func(s *grid.SwitchRecord) any { return &s.RecloseS }},
	{"reset_s", func(s *grid.SwitchRecord) any { return &s.ResetS }},
	{"latched_flags", func(s *grid.SwitchRecord) any { return &s.LatchedFlags }},
	{"fuse_saving", func(s *grid.SwitchRecord) any { return &s.FuseSaving }},
	{"battery_s", func(s *grid.SwitchRecord) any { return &s.BatteryS }},
	{"rating_a", func(s *grid.SwitchRecord) any { return &s.RatingA }},
}

// FormatDevices returns the device table of model's switches, as CSV.
func FormatDevices(model *grid.Model) []byte {
	var buffer bytes.Buffer
	rows := [][]string{listDeviceColumns()}
	for index, record := range model.Network().Switches {
		s := &model.Switches[index]
		record.Remote, record.LineTest, record.Indicator = &s.Remote, &s.LineTest, s.Indicator.String()
		row := []string{
			spreadsheet.EscapeFormula(s.ID),
			spreadsheet.EscapeFormula(record.From),
			spreadsheet.EscapeFormula(record.To),
		}
		for _, column := range deviceColumns[len(row):] {
			row = append(row, formatDeviceCell(column.getField(&record)))
		}
		rows = append(rows, row)
	}
	_ = csv.NewWriter(&buffer).WriteAll(rows) // a bytes.Buffer returns no error
	return buffer.Bytes()
}

func listDeviceColumns() (names []string) {
	for _, column := range deviceColumns {
		names = append(names, column.name)
	}
	return names
}

func formatDeviceCell(field any) string {
	formatNumber := func(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }
	switch field := field.(type) {
	case *string:
		return *field
	case **bool:
		return map[bool]string{true: "yes", false: "no"}[**field]
	case *bool:
		return map[bool]string{true: "yes"}[*field]
	case **float64:
		if *field != nil {
			return formatNumber(**field)
		}
	case *float64:
		if *field != 0 {
			return formatNumber(*field)
		}
	case *[]float64:
		var parts []string
		for _, number := range *field {
			parts = append(parts, formatNumber(number))
		}
		return strings.Join(parts, " ")
	}
	return ""
}

// deviceReader applies one device table to a network.
type deviceReader struct {
	network  *grid.Network
	problems *input.Error
	// columns has the table's column for each cell of a row. It is nil before the header, and for an unnamed cell.
	columns []*deviceColumn
	// indexesByID holds the switches by their id in lower case.
	indexesByID  map[string][]int
	lineBySwitch map[int]int
	// hasDecimalComma is set if commas do not separate the cells.
	hasDecimalComma bool
}

// ApplyDevices sets the switches of r from the device table data, which is in the file called name.
// An empty cell keeps the imported value. The error is an *input.Error.
func (r *Result) ApplyDevices(name string, data []byte) error {
	text, err := input.DecodeText(name, data)
	if err != nil {
		return err
	}
	network := *r.Network
	network.Switches = slices.Clone(network.Switches)
	d := &deviceReader{
		network:      &network,
		problems:     &input.Error{File: name},
		indexesByID:  map[string][]int{},
		lineBySwitch: map[int]int{},
	}
	for index, s := range network.Switches {
		d.indexesByID[strings.ToLower(s.ID)] = append(d.indexesByID[strings.ToLower(s.ID)], index)
	}
	d.readTable(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)))
	model, err := network.Build()
	if invalid, isInvalid := errors.AsType[*input.Error](err); isInvalid {
		for _, problem := range invalid.Problems {
			d.problems.Addf("%s", problem)
		}
	}
	if err := d.problems.Err(); err != nil {
		return err
	}
	r.Network, r.Model = &network, model
	r.Notes = slices.DeleteFunc(
		r.Notes,
		func(line string) bool { return line == noLineTestNote || line == allRemoteNote },
	)
	if count := len(network.Switches) - len(d.lineBySwitch); count > 0 {
		r.Notes = append(
			r.Notes,
			fmt.Sprintf("assumed: %d switches that %s omits keep their imported settings", count, name),
		)
	}
	return nil
}

// headerPattern finds the cell `id` of the header. A separator is next to it, unless the table has no other column.
var headerPattern = regexp.MustCompile(`(?im)(^|[,;\t|]) *"? *id *"? *([,;\t|]|$)`)

// readTable skips what precedes the header, such as a title.
func (d *deviceReader) readTable(text string) {
	match := headerPattern.FindStringSubmatchIndex(text)
	if match == nil {
		d.problems.Addf("no row has the heading id; `import --write-devices FILE` writes a template")
		return
	}
	start := strings.LastIndexByte(text[:match[0]], '\n') + 1
	reader := csv.NewReader(strings.NewReader(strings.Repeat("\n", strings.Count(text[:start], "\n")) + text[start:]))
	reader.Comma = rune((text[match[4]:match[5]] + text[match[2]:match[3]] + ",")[0])
	reader.Comment, reader.FieldsPerRecord, reader.TrimLeadingSpace = '#', -1, reader.Comma != '\t'
	d.hasDecimalComma = reader.Comma != ','
	for {
		cells, err := reader.Read()
		if err != nil {
			if !errors.Is(err, io.EOF) {
				d.problems.Addf("%v", err)
			}
			return
		}
		for index := range cells {
			cells[index] = strings.TrimSpace(cells[index])
		}
		if line, _ := reader.FieldPos(0); d.columns == nil {
			d.readHeader(line, cells)
		} else if strings.Join(cells, "") != "" {
			d.readRow(line, cells)
		}
	}
}

func (d *deviceReader) readHeader(line int, cells []string) {
	d.columns = make([]*deviceColumn, len(cells))
	for index, cell := range cells {
		name := strings.NewReplacer(" ", "_", "-", "_").Replace(input.NormalizeKeyword(cell))
		if number := slices.Index(
			listDeviceColumns(),
			name,
		); number >= 0 &&
			!slices.Contains(d.columns, &deviceColumns[number]) {
			d.columns[index] = &deviceColumns[number]
		} else if name != "" {
			if d.columns[index] = (&deviceColumn{name: name}); !notesPattern.MatchString(name) {
				d.problems.Addf("line %d: column %.80q is unknown or repeated (known columns: %s, notes)",
					line, cell, strings.Join(listDeviceColumns(), ", "))
			}
		}
	}
}

// findSwitch returns the index of the switch with that id, or with that id in another letter case, or -1.
func (d *deviceReader) findSwitch(id string) int {
	for _, spelling := range []string{id, strings.TrimPrefix(id, "'")} {
		indexes := d.indexesByID[strings.ToLower(spelling)]
		for _, index := range indexes {
			if len(indexes) == 1 || d.network.Switches[index].ID == spelling {
				return index
			}
		}
	}
	return -1
}

func (d *deviceReader) readRow(line int, cells []string) {
	cells = append(cells, make([]string, max(0, len(d.columns)-len(cells)))...)
	id := cells[max(0, slices.Index(d.columns, &deviceColumns[0]))]
	index := d.findSwitch(id)
	if earlier, isRepeated := d.lineBySwitch[index]; index < 0 {
		d.problems.Addf("line %d: id is %.80q, which is no switch", line, id)
		return
	} else if isRepeated {
		d.problems.Addf("line %d: switch %.80q is already on line %d", line, id, earlier)
		return
	}
	d.lineBySwitch[index] = line
	s := &d.network.Switches[index]
	defer func(hadReclosing bool) {
		if hadReclosing && s.RecloseS == nil {
			s.ResetS = 0
		}
	}(s.RecloseS != nil)
	for number, cell := range cells {
		if cell != "" && (number >= len(d.columns) || d.columns[number] == nil) {
			d.problems.Addf("line %d: cell %d, %.80q, has no heading", line, number+1, cell)
		} else if cell != "" && d.columns[number].getField != nil {
			if expected := d.assignCell(d.columns[number].getField(s), cell); expected != "" {
				d.problems.Addf(
					"line %d: switch %.80q: %s is %.80q, expected %s",
					line,
					id,
					d.columns[number].name,
					cell,
					expected,
				)
			}
		}
	}
}

// assignCell sets field. If it cannot, it describes what the field takes.
func (d *deviceReader) assignCell(field any, cell string) (expected string) {
	switch field := field.(type) {
	case *string:
		*field = input.NormalizeKeyword(cell)
	case **bool:
		*field = new(false)
		return d.assignCell(*field, cell)
	case *bool:
		index := slices.Index(strings.Fields("no yes n y false true 0 1"), input.NormalizeKeyword(cell))
		if *field = index%2 == 1; index < 0 {
			return "yes or no"
		}
	case **float64:
		*field = new(0.0)
		return d.assignCell(*field, cell)
	case *float64:
		if groupedPattern.MatchString(cell) && (d.hasDecimalComma || strings.Contains(cell, ",")) {
			return "a number without a separator that could mark either decimals or thousands"
		}
		number, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
		if err != nil {
			return "a number"
		}
		*field = number
	case *[]float64:
		if *field = nil; strings.EqualFold(cell, "none") {
			return ""
		}
		parts := strings.Fields(strings.NewReplacer(", ", " ", ";", " ", "[", "", "]", "").Replace(cell))
		*field = make([]float64, len(parts))
		for index, part := range parts {
			if !d.hasDecimalComma && strings.Contains(part, ",") || d.assignCell(&(*field)[index], part) != "" {
				*field = nil
				return "numbers with spaces between them"
			}
		}
	}
	return ""
}

// notesPattern matches the headings of free text.
var notesPattern = regexp.MustCompile(`^(note|remark|comment|description)s?$`)

// groupedPattern matches a number whose only separator could also mark thousands.
var groupedPattern = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
