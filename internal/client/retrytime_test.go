package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// Each first waits for the marks.
func TestCoveringScanHasOneTimeoutForAllItsSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, call := range map[string]func(*Client) error{
			"Scan":    func(c *Client) error { _, err := c.Scan(t.Context(), nil, nil, Covering()); return err },
			"Instant": func(c *Client) error { _, err := c.CoveringInstant(t.Context(), Span{}); return err },
		} {
			if by := overrun(t, call); by > 2*maxBackoff {
				t.Errorf("%s ended %v after its timeout", name, by)
			}
		}
	})
}

func TestOnlyRetriesUseUpTheTimeoutOfACallOnManyRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for retried, want := range map[bool]error{false: nil, true: ErrUnavailable} {
			f := newFake(t, 1)
			c := f.warm(Config{Timeout: time.Second})
			ranges, began := byte(0), time.Now()
			f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
				if !retried {
					time.Sleep(20 * time.Millisecond)
				} else if time.Since(began) < time.Duration(ranges+1)*300*time.Millisecond {
					return failure(seampb.Error_UNAVAILABLE)
				}
				if ranges++; ranges == 200 {
					return new(seampb.Response)
				}
				return &seampb.Response{Resume: []byte{ranges}}
			})
			if _, err := c.Locks(t.Context(), nil, nil); !errors.Is(err, want) || retried && time.Since(began) > time.Second+2*maxBackoff {
				t.Errorf("with retries %v, it ended after %v with %v", retried, time.Since(began), err)
			}
		}
	})
}

// The third range is asked ahead of its turn, and gets over a fault while the caller is busy with a page of the second.
func TestRetriesForALaterPageUseUpNoOtherPagesTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		f.locked(func() {
			f.put("a", []byte("v"))
			for i := range 2 * fakeChunk {
				f.put(fmt.Sprint("b", i), []byte("v"))
			}
			f.split("b")
			f.split("c")
		})
		c := f.warm(Config{Timeout: time.Second})
		began := time.Now()
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			key, passed := string(req.Key()), time.Since(began)
			if req.Read.GetShape() == seampb.Read_SCAN && (key == "c" && passed < 600*time.Millisecond || key > "b" && key < "c" && passed < 1500*time.Millisecond) {
				return failure(seampb.Error_UNAVAILABLE)
			}
			return nil
		})
		for page, err := range c.Pages(t.Context(), nil, nil) {
			if err != nil {
				t.Fatalf("after %v: %v", time.Since(began), err)
			} else if string(page.Items[0].Key) == "b0" {
				time.Sleep(800 * time.Millisecond)
			}
		}
	})
}

// A slowReader takes 10 kB a second.
type slowReader struct{ net.Conn }

func (c slowReader) Read(p []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 100)])
}

func TestPageThatIsArrivingUsesUpNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		f.locked(func() { f.put("a", make([]byte, 50_000)) })
		c := f.warm(Config{Timeout: time.Second, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := dialInMemory(ctx, addr)
			return slowReader{conn}, err
		}})
		for _, err := range c.Pages(t.Context(), nil, nil) {
			if err != nil {
				t.Fatal(err)
			}
		}
	})
}
