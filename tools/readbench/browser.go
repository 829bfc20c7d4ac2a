package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"time"

	"github.com/chromedp/chromedp"

	"fenmark.example/fenmark/api/client"
)

// openConsoles opens each replica's console in turn in headless Chromium, if that is installed, until it has drawn
// its alarms and substations.
func (c *runningCluster) openConsoles() {
	if _, err := exec.LookPath("chromium"); err != nil {
		return
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU, chromedp.IgnoreCertErrors,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	tab, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	defer stopBrowser()
	tab, closeTab := chromedp.NewContext(tab)
	defer closeTab()
	token := requireValue(client.LoadProfile(c.ProfilePath("admin"))).Token
	repeatFor(time.Second, func(round int) {
		err := chromedp.Do(tab, chromedp.Navigate("about:blank"))
		c.timeCall("console in a browser", callTimeout, func(ctx context.Context) error {
			err = errors.Join(err, chromedp.Do(tab, chromedp.Navigate(c.api.Replica(round%replicaCount).URL()+"/#token="+token)))
			for isDrawn := false; !isDrawn && err == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				isDrawn, err = chromedp.Run(tab, chromedp.Evaluate[bool](
					`document.querySelector(".alarm") !== null && document.querySelector(".tile") !== null && document.body.offsetHeight > 0`))
			}
			return errors.Join(err, ctx.Err())
		})
	})
}
