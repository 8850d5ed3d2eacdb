//go:build system

package console

import (
	"context"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var screenshots = flag.String("screenshots", "", "a folder in which to save a picture of each page")

// A page is the console in a headless browser. Any script error, and any request
// that the browser blocks, fails the test.
type page struct {
	t   *testing.T
	ctx context.Context
}

func open(t *testing.T, url string) page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WindowSize(1440, 1300),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.WSURLReadTimeout(time.Minute))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range messages {
			if err == nil && (m.IsException() || m.Type == chromedp.ConsoleError) && !strings.Contains(m.URL, "/api/") {
				t.Errorf("the browser complains: %v", m)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); <-done })
	p := page{t, ctx}
	p.do(chromedp.Navigate(url))
	t.Cleanup(p.screenshot)
	return p
}

func (p page) do(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, actions...); err != nil {
		p.t.Fatal(err)
	}
}

func get[T any](p page, action chromedp.Action[T]) T {
	p.t.Helper()
	v, err := chromedp.Run(p.ctx, action)
	if err != nil {
		p.t.Fatal(err)
	}
	return v
}

// until waits for a JavaScript expression to be true.
func (p page) until(expression string) {
	p.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if get(p, chromedp.Evaluate[bool]("Boolean("+expression+")")) {
			return
		}
	}
	p.t.Fatalf("never true: %s\n%s", expression, get(p, chromedp.Evaluate[string]("document.body.innerText")))
}

func (p page) shows(selector, text string) {
	p.t.Helper()
	p.until(fmt.Sprintf("document.querySelector(%q)?.innerText.includes(%q)", selector, text))
}

// marks waits for the map to hold a pixel in the legend's color for a kind of mark.
func (p page) marks(kind string) {
	p.t.Helper()
	p.until(fmt.Sprintf(`((canvas, want) => {
		const d = canvas.getContext("2d").getImageData(0, 0, canvas.width - 6, canvas.height).data;
		for (let i = 0; i < d.length; i += 4) if (want.every((c, j) => d[i+j] == c)) return true;
	})(document.querySelector("#map canvas"), getComputedStyle(document.querySelector(".mark.%s")).color.match(/\d+/g))`, kind))
}

// drag moves the mouse down the map's newest column, between two fractions of its height.
func (p page) drag(from, to float64) {
	p.t.Helper()
	type rect struct {
		Right  float64 `json:"right"`
		Top    float64 `json:"top"`
		Height float64 `json:"height"`
	}
	box := get(p, chromedp.Evaluate[rect](`document.querySelector("#map canvas").getBoundingClientRect().toJSON()`))
	x, start, end := box.Right-8, box.Top+from*box.Height, box.Top+to*box.Height
	p.do(chromedp.MouseEvent(chromedp.MousePressed, x, start, chromedp.ButtonLeft, chromedp.ClickCount(1)),
		chromedp.MouseEvent(chromedp.MouseMoved, x, end, chromedp.ButtonLeft),
		chromedp.MouseEvent(chromedp.MouseReleased, x, end, chromedp.ButtonLeft, chromedp.ClickCount(1)))
}

func (p page) screenshot() {
	if *screenshots == "" {
		return
	}
	png := get(p, chromedp.FullScreenshot(100))
	if err := os.WriteFile(filepath.Join(*screenshots, p.t.Name()+".png"), png, 0o644); err != nil {
		p.t.Error(err)
	}
}

func serve(t *testing.T, f *fleet) string {
	server := httptest.NewServer(New(f, anyone))
	t.Cleanup(server.Close)
	return server.URL
}

func TestBrowserAtFullSize(t *testing.T) {
	t.Parallel()
	p := open(t, serve(t, newFleet(300, 8001)))
	p.shows("#health", "Degraded")
	p.shows("#summary", "299 of 300 nodes up")
	p.shows("#count strong", "8,000")
	p.shows("#nodes tbody tr:nth-child(2)", "db300:7400")
	p.until(`document.querySelectorAll("#zones i").length == 300 && document.querySelectorAll("tr").length < 100`)

	p.do(chromedp.SendKeys("#find-key", "journal/00007000x"))
	p.shows("#detail", "journal/00007001")
	p.shows("#detail", "it is too large")
	p.shows("#ranges .picked", "journal/00007000")
	p.do(chromedp.SendKeys("#find-node", "db12"))
	p.until(`document.querySelectorAll("#nodes td:first-child").length == 10`)

	p.shows("#latency", "1.5 ms")
	p.shows("#latency strong", "4 ms")
	for _, kind := range []string{"split", "merge", "snapshot"} {
		p.marks(kind)
	}
}

func TestBrowserMap(t *testing.T) {
	t.Parallel()
	p := open(t, serve(t, newFleet(5, 100))+"#key=<j")
	p.shows("#detail", `<img src=x onerror=alert(1)>\xff`)
	p.drag(0.1, 0.3)
	p.shows("#unzoom", "Show all keys")
	p.drag(0.9, 0.9)
	p.shows("#tip", "account/0000002")
	p.shows("#detail", "account/0000002")
	p.do(chromedp.Click("#unzoom"), chromedp.SetValue("#measure", "bytes"))
	p.shows("#scale", "64 MiB")
}

func TestBrowserOutage(t *testing.T) {
	t.Parallel()
	f := newFleet(3, 100)
	f.broken = true
	p := open(t, serve(t, f))
	p.shows("#error", "not in a cluster yet")
	f.mu.Lock()
	f.broken = false
	f.mu.Unlock()
	p.shows("#health", "Degraded")
	p.until(`document.querySelector("#error").hidden`)
}

func TestBrowserShowsWhatIsWrongAndWhatWas(t *testing.T) {
	t.Parallel()
	p := open(t, serve(t, newFleet(5, 100))) // the ranges that its last node leads have no leader
	p.shows("#ranges tbody tr:nth-child(2)", "unavailable")
	p.shows("#detail .heading", "unavailable")
	p.marks("unavailable")
	p.shows("#nodes", "5 GiB, 5%")
	p.shows("#nodes", "−2 s")
	p.shows("#hot", "400")
	p.shows("#earlier-health strong", "17")
	p.shows("#events", "some ranges are unavailable")
}
