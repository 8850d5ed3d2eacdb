package holds

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

func addOf(delta int64, floor *int64) *seampb.Leg {
	return &seampb.Leg{Key: []byte("k"), Writes: []*seampb.LegWrite{{Kind: seampb.Step_ADD, Delta: delta, Floor: floor}}}
}

func hold(l *seampb.Leg, mode seampb.Hold_Mode, nonce uint64) Hold {
	h := New(l, []byte("home"))
	h.Mode, h.Nonce, h.Timestamp = mode, nonce, int64(nonce)
	return h
}

// safe reports whether every add succeeds, whichever of them commit, in whatever order.
func safe(counter int64, adds []*seampb.LegWrite) bool {
	for i, w := range adds {
		total := counter + w.Delta
		if (total < counter) != (w.Delta < 0) || w.Floor != nil && total < *w.Floor || !safe(total, slices.Delete(slices.Clone(adds), i, i+1)) {
			return false
		}
	}
	return true
}

func TestAnAddIsAdmittedJustIfEveryOrderIsSafe(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		stored := []int64{0, 10, math.MaxInt64 - 10, math.MinInt64 + 30}[rnd.IntN(4)]
		table, admitted := new(Table), []*seampb.LegWrite(nil)
		for nonce := range uint64(5) {
			l := addOf(rnd.Int64N(30)-15, []*int64{nil, new(stored - rnd.Int64N(30) + 5)}[rnd.IntN(2)])
			with := append(slices.Clip(admitted), l.Writes[0])
			if got := table.Holds().Admits(l, stored); got != safe(stored, with) {
				t.Fatalf("on %d, the last of %v was admitted: %v", stored, with, got)
			} else if got {
				table.Add(hold(l, seampb.Hold_RESERVED, nonce+1))
				admitted = with
			}
		}
	}
}

// disk is a Writer.
type disk map[string][]byte

func (d disk) SetMeta(key, value []byte) { d[string(key)] = slices.Clone(value) }
func (d disk) DeleteMeta(key []byte)     { delete(d, string(key)) }

func describe(t *Table) string {
	var lines []string
	for h := range t.Holds().All() {
		lines = append(lines, h.String())
	}
	for _, id := range t.DecidedBy(0) {
		lines = append(lines, t.Decision(id).String())
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

func TestRecordsAndSnapshotsAgreeWithTheTable(t *testing.T) {
	rnd, table, saved := rand.New(rand.NewPCG(2, 2)), new(Table), disk{}
	key := func() []byte { return fmt.Appendf(nil, "%c", 'a'+rnd.IntN(8)) }
	for nonce := uint64(1); nonce < 600; nonce++ {
		switch old := (ID{Nonce: nonce - rnd.Uint64N(10)}); rnd.IntN(7) {
		case 0:
			table.Add(hold(&seampb.Leg{Key: key(), Writes: []*seampb.LegWrite{{Value: key()}, {Guard: []int32{-1}}}}, seampb.Hold_EXCLUSIVE, nonce))
		case 1:
			table.Add(hold(&seampb.Leg{Key: key(), End: []byte{}}, seampb.Hold_SHARED, nonce))
		case 2:
			table.Decide(&seampb.Decision{Nonce: nonce, Home: key(), Outcome: &seampb.Outcome{Timestamp: 1}}, 0)
		case 3: // a split and a merge
			at := key()
			joined := table.Clip(keys.Span{End: at}).Join(table.Clip(keys.Span{Start: at}))
			table.Erase(saved, nil)
			joined.SaveAll(saved, nil)
			table = joined
		default:
			table.Take(old, nil)
			table.Close(old)
		}
		if rnd.IntN(2) == 0 {
			continue
		}
		table.Save(saved, nil)
		loaded := new(Table)
		for _, record := range saved {
			if err := loaded.Load(record); err != nil {
				t.Fatal(err)
			}
		}
		encoded := table.Encode(nil)
		decoded, _, err := Decode(encoded)
		if decoded = new(Table).Join(decoded); err != nil || int64(len(encoded)) > table.Bytes() || loaded.Bytes() != table.Bytes() {
			t.Fatalf("%d bytes encoded, %d loaded and %d counted: %v", len(encoded), loaded.Bytes(), table.Bytes(), err)
		}
		if want := describe(table); describe(loaded) != want || describe(decoded) != want {
			t.Fatalf("the table has\n%s\nits records\n%s\nand its snapshot\n%s", want, describe(loaded), describe(decoded))
		}
	}
}

func TestAViewDoesNotChange(t *testing.T) {
	table, l := new(Table), addOf(1, nil)
	table.Add(hold(l, seampb.Hold_RESERVED, 5))
	view := table.View()
	table.Add(hold(l, seampb.Hold_RESERVED, 7))
	table.Take(ID{Nonce: 5}, nil)
	if before, after := view.Doubt(l), table.View().Doubt(l); before != 5 || after != 7 {
		t.Errorf("the doubts are at %d and %d", before, after)
	}
}

func TestAHoldIsCountedByTheMemoryOfItsWrites(t *testing.T) {
	table, l := new(Table), &seampb.Leg{Key: []byte("k"), Writes: slices.Repeat([]*seampb.LegWrite{{Kind: seampb.Step_PUT}}, 1000)}
	if table.Add(hold(l, seampb.Hold_EXCLUSIVE, 5)); table.Bytes() < 100_000 {
		t.Errorf("1,000 writes count as %d bytes", table.Bytes())
	}
	if table.Take(ID{Nonce: 5}, nil); table.Bytes() != 0 {
		t.Errorf("%d bytes are left", table.Bytes())
	}
}
