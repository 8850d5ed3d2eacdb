package eval

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestMutations(t *testing.T) {
	declined := func(why string) string { return "error {code: INVALID_ARGUMENT declined: " + why + "}" }
	for _, c := range []struct {
		name, before, mutation string
		response, after        string // without the timestamp and the previous item
	}{
		{"put", "", `kind: PUT value: "a"`, ``, "a"},
		{"delete", "a", `kind: DELETE`, ``, ""},
		{"delete of nothing", "", `kind: DELETE`, ``, ""},
		{"touch", "a", `kind: TOUCH`, ``, "a"},
		{"touch of nothing", "", `kind: TOUCH`, declined("ABSENT"), ""},
		{"add to nothing", "", `kind: ADD delta: -3`, `total: -3`, "-3"},
		{"add down to the floor", "5", `kind: ADD delta: -5 floor: 0`, ``, "0"},
		{"add below the floor", "5", `kind: ADD delta: -6 floor: 0`, `total: 5 below_floor: true`, "5"},
		{"add to text", "5 ", `kind: ADD delta: 1`, declined("NOT_A_COUNTER"), "5 "},
		{"add overflows", "9223372036854775807", `kind: ADD delta: 1 floor: 0`, declined("OVERFLOW"), "9223372036854775807"},
		{"add underflows", "-2", `kind: ADD delta: -9223372036854775807`, declined("OVERFLOW"), "-2"},
		{"add underflows a floor", "-2", `kind: ADD delta: -9223372036854775807 floor: -9`, `total: -2 below_floor: true`, "-2"},
		{"swap", "a", `kind: PUT value: "b" conditions {value: "a"}`, ``, "b"},
		{"failed swap", "x", `kind: PUT value: "b" conditions {value: "a"}`, `skipped: 1`, "x"},
		{"absent keys fail value comparisons", "", `kind: PUT conditions {relation: NOT_EQUAL value: "a"}`, `skipped: 1`, ""},
		{"put if absent", "", `kind: PUT value: "b" conditions [{target: VERSION}, {target: CREATED}, {target: MODIFIED}]`, ``, "b"},
		{"all conditions must hold", "a", `kind: DELETE conditions [{value: "a"}, {target: VERSION}]`, `skipped: 1`, "a"},
		{"relations", "b", `kind: DELETE conditions [{relation: LESS value: "c"}, {relation: GREATER value: "a"},
			{target: CREATED number: 2}, {target: MODIFIED relation: LESS number: 3}, {target: VERSION relation: NOT_EQUAL}]`, ``, ""},
		{"otherwise", "1", `conditions {value: "0"} otherwise {conditions {value: "2"} otherwise {kind: ADD delta: 1}}`, `skipped: 2 total: 2 ran_otherwise: true`, "2"},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newReplica(t)
			r.do("k", put("old"))
			r.do("k", mutation(t, `kind: DELETE`))
			if c.before != "" {
				r = newReplica(t)
				r.do("k", put(c.before))
			}
			before := r.get("k")
			got := r.do("k", mutation(t, c.mutation))
			if got.Error != nil {
				before = nil
			}
			same(t, &seampb.Response{Timestamp: got.Timestamp, Item: got.Item}, &seampb.Response{Timestamp: r.Closed, Item: before})
			got.Timestamp, got.Item = 0, nil
			expect(t, got, c.response)
			if after := r.get("k"); string(after.GetValue()) != c.after || (after == nil) != (c.after == "") {
				t.Errorf("the key holds %v, want %q", after, c.after)
			}
		})
	}
}

func TestTimestampsAndVersions(t *testing.T) {
	r := newReplica(t)
	write := func(proposed, born int64, m *seampb.Mutation) *seampb.Response {
		out := &seampb.Response{Tag: 7}
		_, err := Write(r.batch, &r.State, r.bounds, Proposal{At: proposed}, &seampb.Write{Key: []byte("k"), Mutation: m, Born: born, Nonce: 1}, out)
		check(t, err)
		return out
	}
	expect(t, write(50000, 1, put("a")), `tag: 7 timestamp: 64000`)
	expect(t, write(50, 1, put("b")), `tag: 7 timestamp: 96000 item {modified: 64000 created: 64000 version: 1}`)
	expect(t, write(50, 900000, deleteUpTo("")), `tag: 7 timestamp: 901000`)
	expect(t, write(50, 1, put("")), `tag: 7 timestamp: 902000`)

	get := &seampb.Read{Key: []byte("k")}
	expect(t, r.read(63999, get), `timestamp: 63999`)
	expect(t, r.read(900999, get), `timestamp: 900999 item {value: "b" modified: 96000 created: 64000 version: 2}`)
	expect(t, r.read(901000, get), `timestamp: 901000`)
	expect(t, r.read(902000, get), `timestamp: 902000 item {modified: 902000 created: 902000 version: 1}`)
}

func TestSpanDeleteStopsAtTheRangeEnd(t *testing.T) {
	for n, tombstones := range map[int]int{maxPointDeletes: 0, maxPointDeletes + 1: 1} {
		r := newReplica(t)
		r.do("z", put("another range's"))
		r.bounds.End = []byte("m")
		for i := range n {
			r.do(numbered(i), put("v"))
		}
		deleted := r.do("", deleteUpTo(""))
		r.do(numbered(1), put("later"))

		count := &seampb.Read{Shape: seampb.Read_COUNT}
		if before, after := r.read(deleted.Timestamp-1, count).Count, r.read(deleted.Timestamp, count).Count; before != uint64(n) || after != 0 {
			t.Errorf("%d keys before and %d after deleting %d", before, after, n)
		}
		if string(deleted.Resume) != "m" || r.get("z") == nil || r.get(numbered(1)).GetVersion() != 1 {
			t.Errorf("got %v, and left %v and %v", deleted, r.get("z"), r.get(numbered(1)))
		}
		if r.Tombstones.Len() != tombstones || r.SizeStale != (tombstones > 0) {
			t.Errorf("deleting %d keys left %+v", n, r.State)
		}
	}
}

func TestEstimatesAgreeWithACollection(t *testing.T) {
	r := newReplica(t)
	for i := range 20 {
		r.do(numbered(i%7), put(numbered(i)[i%3:]))
	}
	r.do(numbered(0), mutation(t, `kind: DELETE`))
	r.do(numbered(5), deleteUpTo(""))
	r.apply(&seampb.Write{Key: []byte("n"), Mutation: add(1), RequestId: []byte("id")})
	tally, _ := r.collect(1, 0)
	if r.LiveBytes != tally.LiveBytes || r.StoredBytes != tally.StoredBytes || r.DeletedSince != tally.DeletedSince || math.Abs(float64(r.GarbageBytes)/float64(tally.GarbageBytes)-1) > 0.2 || r.GarbageSince != tally.GarbageSince || r.RequestsSince != tally.RequestsSince {
		t.Errorf("estimated %+v, counted %+v", r.State, tally)
	}
}

// Programs read at a write's revision and at those next to it. A read at a provisional one may be refused for good.
func TestNoWriteCommitsAtOrNextToAProvisionalTimestamp(t *testing.T) {
	r, provisional := newReplica(t), int64(0)
	for off := int64(-2); off <= 2; off++ {
		provisional = seampb.ProvisionalFrom(provisional + 1e6)
		r.proposal.At = provisional + off
		if at := r.do("k", put("v")).Timestamp; at < r.proposal.At || provisional-1 <= at && at <= seampb.Round(provisional) {
			t.Errorf("a write was proposed %+d from a provisional timestamp, and committed %+d from it", off, at-provisional)
		}
	}
}

// A replica of version 2 must give its entries the same timestamps.
func TestOnlyAStrictEntryGivesABurstTimestampsThatADoubleHolds(t *testing.T) {
	for strict, step := range map[bool]int64{true: 6400, false: 1000} {
		r := newReplica(t)
		r.proposal.At, r.proposal.Strict = 16e6, strict
		r.Closed = r.proposal.At + 1600e3
		from := r.Closed
		if at := r.do("k", put("v")).Timestamp; at-from != step {
			t.Errorf("with Strict %v, the write after %d commits at %d", strict, from, at)
		}
	}
}

func TestReachCoversAnEntrysWrites(t *testing.T) {
	r, rnd := newReplica(t), rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		r.Closed = seampb.ProvisionalFrom(r.Closed+1e9) - rnd.Int64N(1<<rnd.IntN(18))
		r.proposal.At, r.proposal.Strict = r.Closed-rnd.Int64N(1<<rnd.IntN(31)), rnd.IntN(2) == 0
		writes := []*seampb.Write{r.newWrite("a", put("")), r.newWrite("b", put("")), r.newWrite("c", put(""))}
		writes[1].Born += rnd.Int64N(1 << rnd.IntN(18))
		reach := Reach(r.Closed+rnd.Int64N(1<<rnd.IntN(18)), r.proposal, writes)
		for _, w := range writes {
			if at := r.apply(w).Timestamp; at > reach || at != seampb.CommitFrom(at) {
				t.Fatalf("an entry was to reach %d, and a write commits at %d", reach, at)
			}
		}
	}
}
