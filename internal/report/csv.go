package report

import (
	"encoding/csv"
	"io"
	"strconv"

	"fenmark.example/fenmark/internal/util/spreadsheet"
)

// WriteCSV writes one row for each interruption. The sums of its last five columns
// are the figures of the whole period.
func (r *Report) WriteCSV(output io.Writer) error {
	records := [][]string{{
		"incident", "feeder", "segment", "start", "end", "duration_s", "class", "still_out", "held_fault", "customers", "kw", "customers_served",
		"customer_minutes", "customer_minutes_avoided", "saidi_minutes", "saifi", "maifi",
	}}
	for _, row := range r.Rows {
		saidi, saifi, maifi := row.computeIndices()
		records = append(records, []string{
			strconv.FormatUint(row.Incident, 10), spreadsheet.EscapeFormula(row.Feeder), spreadsheet.EscapeFormula(row.Segment),
			r.formatTime(row.Start), r.formatTime(row.End), formatNumber((row.End - row.Start).Seconds(), 3),
			string(row.Class), strconv.FormatBool(row.IsOpen), strconv.FormatBool(row.HeldFault),
			strconv.Itoa(row.Customers), formatNumber(row.KW, 1), strconv.Itoa(row.ServedCount),
			formatNumber(row.CustomerMinutes, 3), formatNumber(row.AvoidedMinutes, 3), formatNumber(saidi, 9), formatNumber(saifi, 9), formatNumber(maifi, 9),
		})
	}
	return csv.NewWriter(output).WriteAll(records)
}

func formatNumber(value float64, decimalCount int) string {
	return strconv.FormatFloat(value, 'f', decimalCount, 64)
}
