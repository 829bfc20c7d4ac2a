package audit

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/runfile"
)

// maxPrintedCount limits each list that Print writes; summary.json has the rest.
const maxPrintedCount = 10

// kindDescriptions says in plain words what each kind of violation means, in the order of the verdict.
var kindDescriptions = []struct {
	kind Kind
	text string
}{
	{CloseOntoFault, "a switch closed, or tested a line, when that was unsafe (promise 1)"},
	{Fencing, "a switch carried out an outdated command (promise 2)"},
	{Ratings, "equipment was overloaded, or a voltage was too low or too high (promise 3)"},
	{AppliedMeansDone, "a plan's state was reported wrongly or late (promise 4)"},
	{NoMajorityNoClose, "a switch moved without the authority to do so (promise 5)"},
	{TimeLimit, "a time limit was missed (promise 6)"},
	{FreshOrRefused, "answers about switches were stale, or refused too often (promise 7)"},
	{ForbiddenMove, "automation moved a switch against a mode, stop, tag or hold"},
	{InvalidTrace, "the trace cannot be checked"},
}

// Print writes a short report for a person, which ends in the verdict.
func (s *Summary) Print(w io.Writer) {
	fmt.Fprintf(w, "faults %d, reports %d, switch operations %d, failed line tests %d, faults energized %d, processes %d\n",
		s.Faults, s.Reports, s.SwitchOperations, s.LineTestsFailed, s.FaultsEnergized, s.ProcessCount)
	fmt.Fprintf(w, "%-22s %7s %9s %9s %9s\n", "", "count", "p50", "p99", "max")
	printRow := func(name string, d Distribution) {
		if d.Count > 0 {
			fmt.Fprintf(w, "%-22s %7d %9.3f %9.3f %9.3f\n", name, d.Count, d.P50, d.P99, d.Max)
		} else {
			fmt.Fprintf(w, "%-22s %7d\n", name, 0)
		}
	}
	printRow("isolate_s", s.IsolateS)
	printRow("isolate_located_s", s.IsolateLocatedS)
	printRow("restore_s", s.RestoreS)
	printRow("restore_from_lockout_s", s.RestoreFromLockoutS)
	printRow("outage_s", s.OutageS)
	printRow("transfer_s", s.TransferS)
	printRow("query_s", s.QueryS)
	fmt.Fprintf(w, "restored %.0f kW, unrestored %.0f kW, stranded %.0f kW, %.0f customer-minutes interrupted\n",
		s.RestoredKW, s.UnrestoredKW, s.StrandedKW, s.CustomerMinutesInterrupted)
	fmt.Fprintf(w, "avoidable customer-minutes %.0f, momentary events %d, needless operations %d\n",
		s.AvoidableCustomerMinutes, s.MomentaryCount, s.NeedlessOperations)
	fmt.Fprintf(w, "queries %d, refused %d, unknown states %.3f%%\n", s.Queries, s.QueriesRefused, 100*s.UnknownShare)
	printList(w, s.Stranded, DeadSegment.describeStranded)
	if s.SearchesAbandoned > 0 {
		fmt.Fprintf(w, "path searches abandoned: %d; the segments that they did not reach count as not blocked\n", s.SearchesAbandoned)
	}
	if len(s.Violations) == 0 {
		fmt.Fprintln(w, "violations: none")
	} else {
		fmt.Fprintf(w, "violations: %d\n", len(s.Violations)+s.ViolationsOmitted)
		printList(w, s.Violations, Violation.String)
	}
	s.printVerdict(w)
}

func (d DeadSegment) describeStranded() string {
	subject := fmt.Sprintf("segment %q (%.0f kW, dead since t=%.3f)", d.Segment, d.KW, d.LossT)
	switch {
	case d.Undecidable != "":
		return fmt.Sprintf("undecidable: %s cannot be proved safe to supply (%s)", subject, d.Undecidable)
	case d.Label == UntestedSuspect:
		return fmt.Sprintf("stranded: %s could be supplied only by an untested close onto a segment that has failed a line test", subject)
	case len(d.Path) == 0:
		return fmt.Sprintf("stranded: %s may have a path; the search was abandoned", subject)
	}
	return fmt.Sprintf("stranded: %s could be supplied through %s", subject, strings.Join(d.Path, ", "))
}

func (s *Summary) printVerdict(w io.Writer) {
	var broken []string
	for _, description := range kindDescriptions {
		if slices.ContainsFunc(s.Violations, func(v Violation) bool { return v.Kind == description.kind }) {
			broken = append(broken, description.text)
		}
	}
	if len(broken) > 0 {
		fmt.Fprintf(w, "\nFAIL: %s.\n", strings.Join(broken, "; "))
	} else {
		fmt.Fprintln(w, "\nPASS: all eight promises were kept.")
	}
	if s.RestoredKW > 0 {
		fmt.Fprintf(w, "Of the %.0f kW of healthy load that lost supply, %.0f kW has it again.\n", s.RestoredKW+s.UnrestoredKW, s.RestoredKW)
	}
	printLoad := func(kw float64, text string) {
		if kw >= 0.5 {
			fmt.Fprintf(w, "%.0f kW %s.\n", kw, text)
		}
	}
	printLoad(s.UnrestoredKW-s.StrandedKW, "cannot be restored automatically: a fault, a limit, failed equipment or a person's decision blocks it")
	printLoad(s.UndecidableKW, "stays off because the sensors cannot prove that it is safe to supply")
	printLoad(s.StrandedKW-s.UndecidableKW, "could have been restored, but was still off at the end")
	if s.FaultsEnergized > 0 {
		fmt.Fprintf(w, "Commanded closes that energized a fault: %d. Without a line test, a fault that no indicator showed is found only that way.\n", s.FaultsEnergized)
	}
}

func printList[T any](w io.Writer, values []T, format func(T) string) {
	for _, value := range values[:min(len(values), maxPrintedCount)] {
		fmt.Fprintln(w, "  "+format(value))
	}
	if len(values) > maxPrintedCount {
		fmt.Fprintf(w, "  and %d more in %s\n", len(values)-maxPrintedCount, runfile.SummaryFileName)
	}
}
