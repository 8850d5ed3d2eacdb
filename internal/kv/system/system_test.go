package system

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

type put = seampb.SystemUpdate_Put

func TestUpdates(t *testing.T) {
	before := Records{{Key: "t/b", Value: []byte("1")}, {Key: "k", Value: []byte("2")}, {Key: "t/a", Value: []byte("3")}}
	const same = "t/b=1 k=2 t/a=3 "
	show := func(r Records) (text string) {
		for _, record := range r {
			text += record.Key + "=" + string(record.Value) + " "
		}
		return text
	}
	x := []byte("x")
	for name, c := range map[string]struct {
		puts []*put
		room uint32
		want string
	}{
		"replaces":                   {[]*put{before.Replace("k", x)}, 99, "t/b=1 k=x t/a=3 "},
		"deletes":                    {[]*put{before.Replace("k", nil)}, 99, "t/b=1 t/a=3 "},
		"is whole or nothing":        {[]*put{{Key: "n", Value: x}, Records{}.Replace("k", x)}, 0, same},
		"passes over what is there":  {[]*put{{Key: "k", Value: x, IfAbsent: true}, {Key: "n", Value: x, IfAbsent: true}}, 99, same + "n=x "},
		"trims the oldest":           {[]*put{{Key: "t/0", Value: x}}, 8, "k=2 t/a=3 t/0=x "},
		"trims none of its own":      {[]*put{{Key: "t/0", Value: x}, {Key: "t/1", Value: x}}, 4, "k=2 t/0=x t/1=x "},
		"cannot outgrow the maximum": {[]*put{{Key: "n", Value: []byte(strings.Repeat("x", MaxBytes))}}, 99, same},
	} {
		sent, _ := (&seampb.SystemUpdate{Puts: c.puts, Trims: []*seampb.SystemUpdate_Trim{{Prefix: "t/", MaxBytes: c.room}}}).MarshalVT()
		u := new(seampb.SystemUpdate)
		if err := u.UnmarshalVT(sent); err != nil {
			t.Fatal(err)
		}
		after, changed := before.Apply(u)
		if _, again := after.Apply(u); show(after) != c.want || changed != (c.want != same) || again || show(before) != same {
			t.Errorf("an update that %s gave %.80q; changed %v, and again %v", name, show(after), changed, again)
		}
	}
}

func after(t *testing.T, c *Copy, puts ...*put) *Copy {
	records, _ := c.Records.Apply(&seampb.SystemUpdate{Puts: puts})
	next, err := Decode(records)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestGCLimitNeverFalls(t *testing.T) {
	at := func(now int64) func(time.Duration) int64 {
		return func(d time.Duration) int64 { return now - int64(d) }
	}
	c := after(t, &Copy{}, new(Copy).Upkeep(10, at(0)).Puts...)
	if _, err := c.AddPin(&seampb.Pin{Name: "p", Timestamp: 9}); !errors.Is(err, ErrCollected) {
		t.Errorf("a pin before the horizon: %v", err)
	}
	create, _ := c.AddPin(&seampb.Pin{Name: "p", Timestamp: 15, Created: 30, Expires: 40})
	raise := c.Upkeep(20, at(0)).Puts[0]
	if lost := after(t, after(t, c, raise), create); lost.GCLimit() != 20 || lost.Pin("p") != nil {
		t.Errorf("a pin that the horizon overtook: %+v", lost)
	}
	c = after(t, after(t, c, create), raise)
	if c = after(t, c, c.Upkeep(20, at(39)).Puts...); c.GCLimit() != 15 || c.Upkeep(0, at(39)) != nil {
		t.Errorf("a pin that came first: %+v", c)
	}
	if c = after(t, c, c.Upkeep(0, at(40)).Puts...); c.GCLimit() != 20 {
		t.Errorf("after it expired: %+v", c)
	}
}

func TestCopyRefusesOnlyWhatNoPinCanCover(t *testing.T) {
	const second = int64(time.Second)
	c := &Copy{Horizon: 10 * second, AskedAt: 20 * second}
	if c.Spares(9*second, false) || c.Spares(15*second, true) || !c.Spares(15*second, false) || !c.Spares(20*second-1, true) {
		t.Error("without a pin")
	}
	if c.Pins = []*seampb.Pin{{Timestamp: 5}}; c.Spares(4, false) || !c.Spares(5, true) || !c.Spares(15*second, true) {
		t.Error("with one")
	}
}
