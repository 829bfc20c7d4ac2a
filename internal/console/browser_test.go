package console_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"fenmark.example/fenmark/internal/cluster/clustertest"
)

var screenshotDirectory = flag.String("screenshots", "", "save the browser tests' screenshots in this directory")

// browser is one tab of headless Chromium.
type browser struct {
	*testing.T
	ctx context.Context
}

// startBrowser fails the test at any uncaught exception or refusal by the content security policy.
func startBrowser(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) *browser {
	t.Helper()
	path, err := exec.LookPath(cmp.Or(os.Getenv("FENMARK_CHROMIUM"), "chromium"))
	if err != nil {
		t.Skip("no browser: install chromium, or set FENMARK_CHROMIUM to its path")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	ctx, closeTab := chromedp.NewContext(ctx)
	var group sync.WaitGroup
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		group.Wait()
	})
	check(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 800)))
	messages := chromedp.Console(ctx)
	group.Go(func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.IsException() || message.Source == "security" {
				t.Errorf("the page reported: %s", message)
			}
		}
	})
	return &browser{t, ctx}
}

func evaluateScript[T any](b *browser, format string, arguments ...any) T {
	b.Helper()
	script := chromedp.Evaluate[T](fmt.Sprintf(format, arguments...), chromedp.EvalAwaitPromise)
	result, err := chromedp.Run(b.ctx, script)
	if err != nil && strings.Contains(err.Error(), "-32000") { // A change of identity has reloaded the page meanwhile.
		check(b, chromedp.Do(b.ctx, chromedp.Sleep(time.Second)))
		result, err = chromedp.Run(b.ctx, script)
	}
	check(b, err)
	return result
}

func (b *browser) openPage(url string) {
	b.Helper()
	check(b, chromedp.Do(b.ctx, chromedp.Navigate(url)))
}

// buildFinder returns a script whose value is the first element that matches selector and contains text.
func buildFinder(selector, text string) string {
	return fmt.Sprintf("[...document.querySelectorAll(%q)].find((element) => element.textContent.includes(%q))", selector, text)
}

func (b *browser) hasElement(selector, text string) bool {
	b.Helper()
	return evaluateScript[bool](b, "%s !== undefined", buildFinder(selector, text))
}

func (b *browser) waitForElement(selector, text string) {
	b.Helper()
	for deadline := time.Now().Add(clustertest.Timeout); !b.hasElement(selector, text); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.saveScreenshot("failure")
			b.Fatalf("no %s contains %q; the page shows:\n%s", selector, text, evaluateScript[string](b, "document.body.innerText"))
		}
	}
}

// clickElement clicks with the mouse, so a covered or disabled element does not react. The page may
// move the element between its measurement and the click; such a click is discarded and repeated.
func (b *browser) clickElement(selector, text string) {
	b.Helper()
	clustertest.WaitUntil(b.T, fmt.Sprintf("a click reaches the %s with %q", selector, text), func() bool {
		b.waitForElement(selector, text)
		point := evaluateScript[[]float64](b, `{
			const element = %s;
			element?.scrollIntoView({block: "nearest", inline: "nearest"});
			window.clickGuard?.abort();
			Object.assign(window, {clickGuard: new AbortController(), isClickMissing: true});
			addEventListener("click", (event) => {
				window.isClickMissing = !(element?.closest("a") ?? element)?.contains(event.target);
				if (isClickMissing) { event.preventDefault(); event.stopPropagation(); }
			}, {capture: true, once: true, signal: clickGuard.signal});
			const box = element?.getBoundingClientRect();
			box ? [box.x + box.width / 2, box.y + box.height / 2] : [];
		}`, buildFinder(selector, text))
		if len(point) > 0 {
			check(b, chromedp.Do(b.ctx, chromedp.MouseClickXY(point[0], point[1])))
		}
		return !evaluateScript[bool](b, "window.isClickMissing === true")
	})
}

// clickOnce holds the mouse button for as long as a person does, and does not repeat a click that is lost.
func (b *browser) clickOnce(selector, text string) {
	b.Helper()
	point := evaluateScript[[]float64](b, `{ const box = %s.getBoundingClientRect(); [box.x + box.width / 2, box.y + box.height / 2]; }`, buildFinder(selector, text))
	check(b, chromedp.Do(b.ctx, chromedp.MouseEvent("mousePressed", point[0], point[1], chromedp.ButtonLeft, chromedp.ClickCount(1)), chromedp.Sleep(100*time.Millisecond),
		chromedp.MouseEvent("mouseReleased", point[0], point[1], chromedp.ButtonLeft, chromedp.ClickCount(1))))
}

func (b *browser) typeText(selector, text string) {
	b.Helper()
	b.clickElement(selector, "")
	check(b, chromedp.Do(b.ctx, chromedp.KeyEvent(text)))
}

// confirmControl selects the control with that label, gives a reason, and confirms.
func (b *browser) confirmControl(label, reason string) {
	b.Helper()
	b.clickElement("button.control:enabled", label)
	b.confirmDialog(reason)
}

func (b *browser) confirmDialog(reason string) {
	b.Helper()
	b.waitForElement("#confirmation[open] .verdict.ready", "")
	b.typeText("#confirmation[open] #action-reason", reason)
	b.clickElement("#confirmation[open] button:enabled", "Confirm")
	// A plan that is under way can change the write's effect, and the dialog then asks again.
	clustertest.WaitUntil(b.T, "the dialog closes", func() bool {
		b.waitForElement("#confirmation:not([open]), #confirmation .verdict.ready", "")
		if b.hasElement("#confirmation[open] .verdict.ready", "the effect is now different") {
			b.clickElement("#confirmation[open] button:enabled", "Confirm")
		}
		return b.hasElement("#confirmation:not([open])", "")
	})
}

func (b *browser) getText(selector string) string {
	b.Helper()
	b.waitForElement(selector, "")
	return evaluateScript[string](b, "document.querySelector(%q).innerText", selector)
}

func (b *browser) expectAbsent(selector, text string) {
	b.Helper()
	if b.hasElement(selector, text) {
		b.Errorf("%s contains %q; the page shows:\n%s", selector, text, b.getText("body"))
	}
}

// checkLayout fails if the header wraps, the page scrolls sideways, or a word is split over two lines.
func (b *browser) checkLayout() {
	b.Helper()
	for _, problem := range evaluateScript[[]string](b, `{
		const problems = [], words = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), range = new Range();
		if (document.getElementById("header").offsetHeight > 56) problems.push("the header wraps");
		for (const element of document.querySelectorAll("html, #view, .panel-body, .queue")) {
			if (element.scrollWidth > element.clientWidth) problems.push("sideways scrolling in " + element.innerText.slice(0, 60));
		}
		while (words.nextNode()) {
			for (const word of words.currentNode.data.matchAll(/\w{2,20}/g)) {
				range.setStart(words.currentNode, word.index);
				range.setEnd(words.currentNode, word.index + word[0].length);
				if (new Set([...range.getClientRects()].map((box) => box.top)).size > 1) problems.push("a line break within " + word[0]);
			}
		}
		problems;
	}`) {
		b.Errorf("at 1280x800: %s", problem)
	}
}

// saveScreenshot also checks the layout.
func (b *browser) saveScreenshot(name string) {
	b.Helper()
	b.checkLayout()
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
		check(b, err)
		check(b, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644))
	}
}
