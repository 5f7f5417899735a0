package web

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var screenshots = flag.String("screenshots", "", "save pictures of the page in this `directory`")

// browser is one Chromium tab. Any exception or breach of the content policy in it fails the test.
type browser struct {
	testing.TB
	ctx context.Context
}

func newBrowser(t testing.TB) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	b := &browser{t, ctx}
	t.Cleanup(stop)
	b.do(chromedp.EmulateViewport(1360, 860))
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range messages {
			// Tests provoke refusals, and the browser logs each.
			if err == nil && (m.Type == chromedp.ConsoleException || m.Type == "error" && !strings.Contains(m.Text, "Failed to load resource")) {
				t.Errorf("in the browser: %s %v", m.Text, m.Stack)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); <-done })
	return b
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

func (b *browser) open(url string) { b.Helper(); b.do(chromedp.Navigate(url)) }

func (b *browser) visit(route string) {
	b.Helper()
	b.do(chromedp.Evaluate[chromedp.Void](fmt.Sprintf("location.hash = %q", route)))
}

// until waits for a JavaScript expression to be true. $ and $$ select one element and all.
func (b *browser) until(format string, args ...any) {
	b.Helper()
	expression := fmt.Sprintf(format, args...)
	script := "(() => { const $ = (s) => document.querySelector(s), $$ = (s) => [...document.querySelectorAll(s)]; return Boolean(" + expression + ") })()"
	if _, err := chromedp.Run(b.ctx, chromedp.Poll[bool](script, chromedp.WithPollingInterval(30*time.Millisecond))); err != nil {
		b.screenshot("failed-" + b.Name())
		text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		b.Fatalf("waiting for %s: %v\nthe page says:\n%.2000s", expression, err, text)
	}
}

// sees waits until some element that fits the selector shows the text.
func (b *browser) sees(selector, text string) {
	b.Helper()
	b.until("$$(%q).some((e) => e.checkVisibility() && e.textContent.includes(%q))", selector, text)
}

func (b *browser) click(selector string) {
	b.Helper()
	b.until("$(%q)", selector)
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

// press clicks the button with that label, in the dialog if one is open.
func (b *browser) press(label string) {
	b.Helper()
	b.until("$$($('dialog') ? 'dialog button' : 'button').find((e) => e.textContent === %q && !e.disabled && !e.click())", label)
}

func (b *browser) typeIn(selector, text string) {
	b.Helper()
	b.until("$(%q) && !($(%[1]q).value = '')", selector)
	b.do(chromedp.SendKeys(chromedp.CSS(selector), text))
}

func (b *browser) screenshot(name string) {
	b.Helper()
	if *screenshots == "" {
		return
	}
	png, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name+".png"), png, 0o644)
	}
	if err != nil {
		b.Fatal(err)
	}
}
