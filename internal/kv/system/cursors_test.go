package system

import (
	"math"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

func TestCursorsLimitOnlyTheirSpans(t *testing.T) {
	at := func(now int64) func(time.Duration) int64 {
		return func(d time.Duration) int64 { return now - int64(d) }
	}
	c := new(Copy)
	put := func(name, prefix string, timestamp int64) error {
		span := keys.Prefix([]byte(prefix))
		p, err := c.PutCursor(&seampb.Cursor{Name: name, Start: span.Start, End: span.End, Timestamp: timestamp, Ttl: 100})
		if err == nil {
			c = after(t, c, p)
		}
		return err
	}
	limit := func(prefix string) int64 { return c.Cursors.Limit(keys.Prefix([]byte(prefix))) }
	if put("wide", "j", 20) != nil || put("narrow", "j/1", 10) != nil {
		t.Fatal("no cursors")
	}
	if c = after(t, c, c.Upkeep(50, at(60)).Puts...); c.GCLimit() != 50 || limit("j/1x") != 10 || limit("j/2") != 20 || limit("") != 10 || limit("k") != math.MaxInt64 {
		t.Errorf("%+v", c)
	}
	if put("new", "j", 49) != ErrCollected || put("wide", "j", 19) != ErrCollected || put("narrow", "k", 30) != ErrCollected || put("narrow", "j/1", 30) != nil {
		t.Error("some key's limit has fallen, or a cursor cannot move on")
	}
	if c.Upkeep(0, at(119)) != nil {
		t.Error("a cursor has ended early")
	} else if c = after(t, c, c.Upkeep(0, at(120)).Puts...); limit("j/2") != math.MaxInt64 || limit("j") != 30 {
		t.Errorf("after one has expired: %+v", c)
	}
}

// A following backup writes a manifest whenever these change, and a standby a record.
func TestAdvanceChangesNothingForABackup(t *testing.T) {
	a, b := &seampb.Cursor{Name: "a", Timestamp: 1}, &seampb.Cursor{Name: "b", Timestamp: 2}
	before, after := &Copy{Cursors: Cursors{a, b}}, &Copy{Cursors: Cursors{b, {Name: "a", Timestamp: 3}}, Horizon: 2}
	if !before.Readers().EqualVT(after.Readers()) {
		t.Error(before.Readers(), after.Readers())
	}
	standby, err := Decode(Records{{Key: PinsKey, Value: new(Copy).InheritCursors(before)[0].Value}})
	if err != nil || !standby.Ended("a").GetLapsed() || standby.InheritCursors(after) != nil {
		t.Error(standby, err)
	}
}
