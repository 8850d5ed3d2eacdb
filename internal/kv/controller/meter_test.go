package controller

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

func TestHotRangeSplitsOnlyIfThatDividesItsLoad(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 1))
	for _, c := range []struct {
		name   string
		key    func(i int) int
		splits bool
	}{
		{"random keys", func(int) int { return rnd.IntN(1000) }, true},
		{"two journals", func(i int) int { return i%2*1e6 + i }, true},
		{"one journal", func(i int) int { return i }, false},
		{"one journal, whose start is seldom read", func(i int) int { return i * min(i%50, 1) }, false},
	} {
		m := &Meter{heat: 1, countedAt: 2 * hotFor}
		m.hot.Store(true)
		for i := range 10_000 {
			m.Count(fmt.Appendf(nil, "%08d", c.key(i)))
		}
		if key := m.busyMedian(keys.Span{}); (key != nil) != c.splits {
			t.Errorf("%s: the key to split at is %q", c.name, key)
		}
	}
}

func TestHotRangeIsNotSplitThroughItsScans(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 1))
	key := func(i int) []byte { return fmt.Appendf(nil, "%08d", i) }
	for _, c := range []struct {
		rows, each       int
		limited, reverse bool
		splits           bool
	}{
		{rows: 400, each: 100},
		{rows: 400, each: 100, limited: true},
		{rows: 400, each: 100, limited: true, reverse: true},
		{rows: 4000, each: 100, splits: true},
		{rows: 4000, each: 100, limited: true, splits: true},
		{rows: 4000, each: 100, limited: true, reverse: true, splits: true},
	} {
		m := &Meter{heat: 1, countedAt: 2 * hotFor}
		m.hot.Store(true)
		for range 10_000 {
			first := rnd.IntN(c.rows - c.each)
			read, resp := keys.Span{Start: key(first), End: key(first + c.each)}, &seampb.Response{Count: uint64(c.each), More: c.limited}
			if c.reverse {
				read.Start, resp.Resume = key(0), read.Start
			} else if c.limited {
				read.End, resp.Resume = nil, read.End
			}
			m.CountScan(keys.Span{}, read, c.reverse, resp)
		}
		if key := m.busyMedian(keys.Span{}); (key != nil) != c.splits {
			t.Errorf("%+v: the key to split at is %q", c, key)
		}
	}
}

func TestLoadIsCountedByCost(t *testing.T) {
	span := func(start, end string) keys.Span { return keys.Span{Start: []byte(start), End: []byte(end)} }
	write := func(size int) func(*Meter) {
		return func(m *Meter) { m.CountWrite(&seampb.Write{Mutation: &seampb.Mutation{Value: make([]byte, size)}}) }
	}
	scan := func(of keys.Span, resp *seampb.Response) func(*Meter) {
		return func(m *Meter) { m.CountScan(span("c", "f"), of, false, resp) }
	}
	for name, c := range map[string]struct {
		request func(*Meter)
		// The loads of the first second and of the next.
		first, then float64
	}{
		"a small write":                  {write(250), 1, 1},
		"a large write":                  {write(64 << 10), 1, 17},
		"a large part of a transaction":  {func(m *Meter) { m.CountWrite(&seampb.Write{Step: &seampb.SessionStep{Parts: make([]byte, 64<<10)}}) }, 0, 16},
		"a scan that passes through":     {scan(span("c", "z"), &seampb.Response{Count: 1}), 0, 0},
		"a scan that begins here":        {scan(span("d", "z"), &seampb.Response{}), 1, 1},
		"a scan that ends here":          {scan(span("c", "e"), &seampb.Response{}), 1, 1},
		"a scan that reaches its limit":  {scan(span("c", "z"), &seampb.Response{Count: 1, More: true}), 1, 1},
		"a count of many keys":           {scan(span("c", "z"), &seampb.Response{Count: 1600}), 0, 100},
		"a scan that finds a large item": {scan(span("c", "z"), &seampb.Response{Count: 1, Items: []*seampb.Item{{Value: make([]byte, 64<<10)}}}), 0, 16},
	} {
		m, env := new(Meter), new(storeenv.Env)
		env.SetSettings(new(settings.Default()))
		env.Cluster = func() *placement.Cluster { return placement.NewCluster(nil) }
		for i, want := range []float64{c.first, c.then} {
			c.request(m)
			if m.Sample(time.Duration(i+1)*time.Second, env); m.Load() != want {
				t.Errorf("%s: in second %d the load is %v, want %v", name, i+1, m.Load(), want)
			}
		}
	}
}
