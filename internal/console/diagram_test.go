package console_test

import (
	"regexp"
	"testing"
)

func TestDiagramShowsAnOrderAndOverprintsNoLabel(t *testing.T) {
	b := startBrowser(t)
	u, _ := startLineWithManualSwitches(t)
	b.openPage(u.url + "/#view=feeder&feeder=fa&token=" + u.token)
	u.runCommand("tags", "place", "--bus", "a3", "--live-line", "--reason", "crew 1")
	output := u.runCommand("orders", "open", "--step", "sa3=open", "--reason", "crew 7")
	id := regexp.MustCompile(`with id (\d+)`).FindStringSubmatch(output)[1]
	b.waitForElement(`[data-segment="a3"]:has(.tag):not([data-state="live"])`, "")
	b.saveScreenshot("diagram-labels")
	overlaps := evaluateScript[[]string](b, `{
		const labels = [...document.querySelectorAll(".diagram-frame :is(.state, .segment .tag)")];
		const intersect = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom - 2 && b.top < a.bottom - 2;
		labels.flatMap((first, index) => labels.slice(index + 1)
			.filter((second) => intersect(first.getBoundingClientRect(), second.getBoundingClientRect()))
			.map((second) => first.textContent + " / " + second.textContent));
	}`)
	if len(overlaps) > 0 {
		t.Errorf("these labels overlap: %q", overlaps)
	}
	b.waitForElement(`[data-segment="a3"] text.order`, "order "+id)
	b.waitForElement(`[data-switch="sa3"]:has(rect.order)`, "")
	b.expectAbsent(`[data-switch="sa2"]:has(rect.order), [data-segment="a1"]:has(.order)`, "")
}
