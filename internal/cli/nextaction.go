package cli

import (
	"fmt"
	"regexp"
	"strings"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// formatNextAction returns the action's sentence, with the command that carries it out.
func formatNextAction(next *fenmarkv1.NextAction) string {
	if next.NeedsFinding { // Only the crew knows which of the two is true.
		found := proto.CloneOf(next)
		if len(next.MoreBuses) > 0 {
			found.Bus, found.MoreBuses = "FAULTED_BUS", append([]string{next.Bus}, next.MoreBuses...)
		}
		return fmt.Sprintf("next: %s (fenmark %s) or (fenmark %s)", next.Text,
			buildRepairCommand(found, " --found"), buildRepairCommand(next, " --nothing-found"))
	}
	if command := buildCommand(next); command != "" {
		return fmt.Sprintf("next: %s (fenmark %s)", next.Text, command)
	}
	return "next: " + next.Text
}

var plainWord = regexp.MustCompile(`^[\w.:/-]+$`)

// quoteWord keeps an id as one literal word when the command is pasted into a shell.
func quoteWord(id string) string {
	if plainWord.MatchString(id) {
		return id
	}
	return "'" + strings.ReplaceAll(id, "'", `'\''`) + "'"
}

// formatFlag returns a flag with the value id. A separate value must not look like a flag.
func formatFlag(name, id string) string {
	if strings.HasPrefix(id, "-") {
		return " " + name + "=" + quoteWord(id)
	}
	return " " + name + " " + quoteWord(id)
}

// formatArgument returns the positional argument id, with the command's flags.
func formatArgument(id, flags string) string {
	if strings.HasPrefix(id, "-") {
		return strings.TrimSpace(flags + " -- " + quoteWord(id))
	}
	return quoteWord(id) + flags
}

// buildRepairCommand returns the repair report of next, which begins with flags.
func buildRepairCommand(next *fenmarkv1.NextAction, flags string) string {
	for _, id := range next.MoreBuses {
		flags += formatFlag("--also", id)
	}
	flags += fmt.Sprint(" --return-to-normal --incident ", next.Id)
	return "outages repair " + formatArgument(next.Bus, flags)
}

func buildCommand(next *fenmarkv1.NextAction) string {
	sw, area := formatArgument(next.Switch, ""), ""
	if next.Feeder != "" {
		area = formatFlag("--feeder", next.Feeder)
	} else if next.Substation != "" {
		area = formatFlag("--substation", next.Substation)
	}
	if next.Source != "" {
		area = formatFlag("--source", next.Source)
	}
	return map[fenmarkv1.NextAction_Kind]string{
		fenmarkv1.NextAction_KIND_PLACE_TAG:      "tags place" + formatFlag("--bus", next.Bus) + " --reason CREW",
		fenmarkv1.NextAction_KIND_RELEASE_TAG:    fmt.Sprint("tags release ", next.Id),
		fenmarkv1.NextAction_KIND_REPORT_REPAIR:  buildRepairCommand(next, ""),
		fenmarkv1.NextAction_KIND_RELEASE_HOLD:   "outages release-hold " + formatArgument(next.Bus, ""),
		fenmarkv1.NextAction_KIND_APPROVE_PLAN:   fmt.Sprintf("plans approve %d --version %d", next.Id, next.Version),
		fenmarkv1.NextAction_KIND_ABORT_PLAN:     fmt.Sprint("plans abort ", next.Id),
		fenmarkv1.NextAction_KIND_COMPLETE_ORDER: fmt.Sprint("orders complete ", next.Id),
		fenmarkv1.NextAction_KIND_RESUME_CLOSING: "closing resume",
		fenmarkv1.NextAction_KIND_SET_AUTOMATIC:  "mode automatic" + area,
		fenmarkv1.NextAction_KIND_SET_ALLOWANCE:  "allowance" + area + " KW",
		fenmarkv1.NextAction_KIND_RETURN_SOURCE:  "outages return-to-normal" + area,
		fenmarkv1.NextAction_KIND_OPEN_SWITCH:    "switches open " + sw,
		fenmarkv1.NextAction_KIND_MARK_FIXED:     "switches mark " + sw + " fixed",
		fenmarkv1.NextAction_KIND_MARK_OPEN:      "switches mark " + sw + " open",
		fenmarkv1.NextAction_KIND_MARK_CLOSED:    "switches mark " + sw + " closed",
	}[next.Kind]
}
