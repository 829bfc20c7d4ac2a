package study

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"fenmark.example/fenmark/internal/util/spreadsheet"
)

// WriteText writes the plan for a person to read.
func (r *Report) WriteText(out io.Writer) error {
	var text strings.Builder
	writeLine := func(format string, arguments ...any) {
		text.WriteString(replaceControls(fmt.Sprintf(format, arguments...)) + "\n")
	}
	writeLine("tripped: %s", strings.Join(r.Tripped, ", "))
	for i, step := range r.Steps {
		verb, note := "open ", ""
		if step.Position == "closed" {
			verb = "close"
		}
		if step.UnderLoad {
			note = " (under load)"
		}
		writeLine("%3d. %s %s%s", i+1, verb, step.Switch, note)
	}
	writeLine("restored %.0f kW, unrestored %.0f kW, planned in %.2f ms", r.RestoredKW, r.UnrestoredKW, r.PlanMS)
	if r.Truncated {
		writeLine("The search stopped at its limit on work or transfers; a higher --work-limit may find a better plan.")
	}
	for i, segment := range r.Unrestored {
		writeLine("segment %s (%.0f kW) stays dead: %s", segment.Bus, segment.KW, segment.Detail)
		if i == 0 || !slices.Equal(segment.RejectedTies, r.Unrestored[i-1].RejectedTies) {
			for _, tie := range segment.RejectedTies {
				writeLine("    rejected %s", tie)
			}
		}
	}
	_, err := io.WriteString(out, text.String())
	return err
}

// WriteTable writes the rowCount rows with the most unrestored load, or all
// rows if rowCount is 0, and then the totals.
func WriteTable(out io.Writer, rows []Row, rowCount int) error {
	var restoredKW, unrestoredKW float64
	incompleteCount := 0
	for _, row := range rows {
		restoredKW, unrestoredKW = restoredKW+row.RestoredKW, unrestoredKW+row.UnrestoredKW
		if len(row.Causes) > 0 {
			incompleteCount++
		}
	}
	sorted := slices.SortedStableFunc(slices.Values(rows), func(a, b Row) int { return cmp.Compare(b.UnrestoredKW, a.UnrestoredKW) })
	if rowCount > 0 {
		sorted = sorted[:min(rowCount, len(sorted))]
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FAULT\tFEEDER\tRESTORED KW\tUNRESTORED KW\tCUSTOMERS\tSTEPS\tREASON")
	for _, row := range sorted {
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%.0f\t%d\t%d\t%s\n", replaceControls(row.Bus), replaceControls(row.Feeder),
			row.RestoredKW, row.UnrestoredKW, row.UnrestoredCustomers, row.OperationCount, replaceControls(row.Detail))
	}
	fmt.Fprintf(table, "\n%d of %d faults shown; %d leave a healthy segment dead. In all, %.0f kW is restored and %.0f kW is not.\n",
		len(sorted), len(rows), incompleteCount, restoredKW, unrestoredKW)
	return table.Flush()
}

// WriteCSV writes a header and every row.
func WriteCSV(out io.Writer, rows []Row) error {
	records := [][]string{{
		"fault_bus", "feeder", "faulted_kw", "restored_kw", "unrestored_kw", "unrestored_customers",
		"operations", "transfers", "causes", "detail", "rejected_ties",
	}}
	formatKW := func(kw float64) string { return strconv.FormatFloat(kw, 'f', 1, 64) }
	for _, row := range rows {
		records = append(records, []string{
			spreadsheet.EscapeFormula(row.Bus), spreadsheet.EscapeFormula(row.Feeder), formatKW(row.FaultedKW), formatKW(row.RestoredKW), formatKW(row.UnrestoredKW),
			strconv.Itoa(row.UnrestoredCustomers), strconv.Itoa(row.OperationCount), strconv.Itoa(row.TransferCount),
			strings.Join(row.Causes, " "), spreadsheet.EscapeFormula(row.Detail), spreadsheet.EscapeFormula(strings.Join(row.RejectedTies, " | ")),
		})
	}
	return csv.NewWriter(out).WriteAll(records)
}

// replaceControls keeps an id from breaking a line or a column, or from controlling the terminal.
func replaceControls(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}
