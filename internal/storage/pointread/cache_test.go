package pointread

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// cached drives a cache by hand, as readers and writers would.
type cached struct{ *Cache }

func (c cached) miss(key string) (fill func(ts int64)) {
	hash := Hash([]byte(key))
	_, _, ticket := c.Get(hash, []byte(key), never, nil)
	return func(ts int64) { c.Fill(hash, []byte(key), ticket, ts, fmt.Append(nil, ts)) }
}

func (c cached) write(key string, ts int64) {
	c.Committed(Hash([]byte(key)), []byte(key), ts, fmt.Append(nil, ts), false)
}

func (c cached) read(key string, at int64) string {
	_, version, _ := c.Get(Hash([]byte(key)), []byte(key), at, nil)
	return string(version)
}

func TestFillLosesARaceWithAnyChange(t *testing.T) {
	for name, change := range map[string]func(c cached){
		"write":  func(c cached) { c.write("k", 2) },
		"forget": func(c cached) { c.Forget(Hash([]byte("k")), []byte("k")) },
		"void":   func(c cached) { c.Void(span("a", "z")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := cached{NewCache(1 << 16)}
			fill := c.miss("k")
			change(c)
			fill(1)
			equal(t, c.read("k", never), map[string]string{"write": "2"}[name])
			equal(t, c.read("k", 1), "")
		})
	}
}

func TestFillMayComeBeforeTheWritersNews(t *testing.T) {
	c := cached{NewCache(1 << 16)}
	c.miss("k")(3)
	c.write("k", 2)
	c.write("k", 3)
	c.write("k", 4)
	equal(t, c.read("k", 2)+","+c.read("k", 3)+","+c.read("k", 4), ",3,4")
}

func TestKeyStaysWhileItIsRead(t *testing.T) {
	c := cached{NewCache(1 << 20)}
	c.write("read", 1)
	c.write("unread", 1)
	for ts := range int64(100_000) {
		c.write("written", 1+ts)
		equal(t, c.read("read", never), "1")
	}
	equal(t, c.read("unread", never), "")
}

func TestVoidingSparesOtherSpans(t *testing.T) {
	c := cached{NewCache(1 << 16)}
	for _, key := range []string{"voided", "busy", "idle"} {
		c.miss(key)(1)
	}
	c.Void(span("v", "w"))
	for i := range 3 * MaxMarks {
		c.Void(span(fmt.Sprint("x", i), fmt.Sprint("x", i, ".")))
		equal(t, c.read("busy", 1), "1")
	}
	equal(t, c.read("voided", 1), "")
	equal(t, len(c.voided.Load().spans) <= MaxMarks, true)
}

func TestHistoryIsExactUntilTheRingOverwritesIt(t *testing.T) {
	c, rnd := cached{NewCache(4 << 20)}, rand.New(rand.NewPCG(1, 1))
	c.miss("k")(2)
	for ts := int64(4); ts < 400_000; ts += 2 {
		c.write("k", ts)
		at := 2 + rnd.Int64N(ts-1)
		if got := c.read("k", at); got != "" || ts-at < 100_000 {
			equal(t, got, fmt.Sprint(at&^1))
		}
	}
}
