package report

import (
	"encoding/csv"
	"io"
	"strconv"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/util/enumname"
	"fenmark.example/fenmark/internal/util/spreadsheet"
)

// WriteEventsCSV writes a line of column names, and one row for each event of the history.
func WriteEventsCSV(output io.Writer, events []*fenmarkv1.Event) error {
	records := [][]string{{"time", "version", "kind", "incident", "feeder", "element", "caller", "text", "reason", "action", "request"}}
	for _, event := range events {
		record := []string{
			time.UnixMilli(event.UnixMs).UTC().Format(timeLayout), strconv.FormatUint(event.Version, 10),
			enumname.FormatKeyword(event.Kind.String()), strconv.FormatUint(event.Incident, 10),
		}
		for _, text := range []string{event.Feeder, event.Element, event.Caller, event.Text, event.Reason, event.Action, event.Request} {
			record = append(record, spreadsheet.EscapeFormula(text))
		}
		records = append(records, record)
	}
	return csv.NewWriter(output).WriteAll(records)
}
