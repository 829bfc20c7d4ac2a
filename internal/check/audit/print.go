package audit

import (
	"fmt"
	"io"
	"strings"
)

// maxPrintedCount limits each list that Print writes; summary.json has the rest.
const maxPrintedCount = 10

// Print writes a short report for a person.
func (s *Summary) Print(w io.Writer) {
	fmt.Fprintf(w, "faults %d, reports %d, switch operations %d, failed line tests %d, processes %d\n",
		s.Faults, s.Reports, s.SwitchOperations, s.LineTestsFailed, s.ProcessCount)
	fmt.Fprintf(w, "%-18s %7s %9s %9s %9s\n", "", "count", "p50", "p99", "max")
	printRow := func(name string, d Distribution) {
		if d.Count > 0 {
			fmt.Fprintf(w, "%-18s %7d %9.3f %9.3f %9.3f\n", name, d.Count, d.P50, d.P99, d.Max)
		} else {
			fmt.Fprintf(w, "%-18s %7d\n", name, 0)
		}
	}
	printRow("isolate_s", s.IsolateS)
	printRow("isolate_located_s", s.IsolateLocatedS)
	printRow("restore_s", s.RestoreS)
	printRow("outage_s", s.OutageS)
	printRow("transfer_s", s.TransferS)
	printRow("query_s", s.QueryS)
	fmt.Fprintf(w, "restored %.0f kW, unrestored %.0f kW, stranded %.0f kW, %.0f customer-minutes interrupted\n",
		s.RestoredKW, s.UnrestoredKW, s.StrandedKW, s.CustomerMinutesInterrupted)
	fmt.Fprintf(w, "queries %d, refused %d, unknown states %.3f%%\n", s.Queries, s.QueriesRefused, 100*s.UnknownShare)
	printList(w, s.Stranded, func(d DeadSegment) string {
		return fmt.Sprintf("stranded: segment %q (%.0f kW, dead since t=%.3f) could be supplied through %s", d.Segment, d.KW, d.LossT, strings.Join(d.Path, ", "))
	})
	if len(s.Violations) == 0 {
		fmt.Fprintln(w, "violations: none")
		return
	}
	fmt.Fprintf(w, "violations: %d\n", len(s.Violations)+s.ViolationsOmitted)
	printList(w, s.Violations, Violation.String)
}

func printList[T any](w io.Writer, values []T, format func(T) string) {
	for _, value := range values[:min(len(values), maxPrintedCount)] {
		fmt.Fprintln(w, "  "+format(value))
	}
	if len(values) > maxPrintedCount {
		fmt.Fprintf(w, "  and %d more in %s\n", len(values)-maxPrintedCount, SummaryFileName)
	}
}
