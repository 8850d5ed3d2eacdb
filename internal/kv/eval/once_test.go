package eval

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func asReplay(w *seampb.Write) *seampb.Write {
	w = w.CloneVT()
	w.Replay = true
	return w
}

// orders calls fn with every order of the letters.
func orders(done, letters string, fn func(string)) {
	if letters == "" {
		fn(done)
	}
	seen := map[rune]bool{}
	for i, c := range letters {
		if !seen[c] {
			seen[c] = true
			orders(done+string(c), letters[:i]+letters[i+1:], fn)
		}
	}
}

// A withdrawal's first attempt (f) and two replays (r) arrive in every order
// with a deposit (d) that decides whether it succeeds, a span delete (x), and a
// collect at the latest GC threshold that allows (s).
func TestWriteAppliesOnceInEveryOrder(t *testing.T) {
	for _, balance := range []int64{0, 10} {
		r := newReplica(t)
		orders("", "frrdxs", func(order string) {
			key := order + "/"
			r.bounds.Start, r.bounds.End = []byte(key), []byte(order+"0")
			if r.Closed%2 == 0 { // the span delete leaves a tombstone
				for i := range maxPointDeletes {
					r.do(key+numbered(i), put(""))
				}
			}
			r.do(key, add(balance))
			w := r.newWrite(key, mutation(t, `kind: ADD delta: -3 floor: 0`))
			want, applied := balance, false
			var settled *seampb.Response // the answer that every later attempt must get
			for _, step := range order {
				switch step {
				case 'd':
					r.do(key, add(10))
					want += 10
				case 'x':
					r.do(key, deleteUpTo(""))
					want = 0
				case 's':
					r.GCThreshold = w.Born
					r.collect(1, 0)
				default:
					w.Replay = step == 'r'
					got := r.apply(w)
					if settled != nil {
						same(t, got, settled)
					} else if applied = want >= 3; applied || w.Replay {
						settled = got
						if applied {
							want -= 3
						}
					}
				}
			}
			if got, _ := strconv.ParseInt(string(r.get(key).GetValue()), 10, 64); got != want || settled.BelowFloor == applied {
				t.Fatalf("%s from %d: the balance is %d, want %d; the answer was %v", order, balance, got, want, settled)
			}
		})
	}
}

func TestFirstAttemptLeavesNoRecord(t *testing.T) {
	r := newReplica(t)
	w := r.newWrite("k", put("v"))
	first := r.apply(w)
	same(t, r.apply(asReplay(w)), first)
	if tally, _ := r.collect(1, 0); tally.LiveBytes != 2 || tally.GarbageBytes != 0 || tally.GarbageSince != 0 || tally.RequestsSince != 0 || r.RecordsUntil != 0 {
		t.Errorf("left %+v, and records until %d", tally, r.RecordsUntil)
	}
}

func TestWriteOlderThanTheGCThresholdIsRefused(t *testing.T) {
	r := newReplica(t)
	w := r.newWrite("k", add(1))
	r.apply(w)
	r.GCThreshold = r.Closed
	expect(t, r.apply(w), `error {code: BAD_BIRTH good_birth: 3}`)
	expect(t, r.apply(asReplay(w)), `error {code: BAD_BIRTH good_birth: 4}`)
}

func TestRequestIDs(t *testing.T) {
	r := newReplica(t)
	named := func(key string, m *seampb.Mutation) *seampb.Response {
		return r.apply(&seampb.Write{Key: []byte(key), Mutation: m, RequestId: []byte("id")})
	}
	expect(t, named("k", add(5)), `timestamp: 1 total: 5`)
	expect(t, named("other", add(5)), `timestamp: 2 total: 5`)
	r.do("k", add(1))
	r.GCThreshold = r.Closed
	r.collect(1, 0)
	expect(t, named("k", add(5)), `timestamp: 1 total: 5`)
	expect(t, named("k", add(6)), `error {code: INVALID_ARGUMENT reused: true}`)

	r.RequestThreshold = 1 // forgotten at once, though not yet collected
	expect(t, named("k", add(6)), `timestamp: 6 total: 12 item {modified: 3 created: 1 version: 2}`)
}

func TestNamedWriteThatOutlivesItsRecordIsRefused(t *testing.T) {
	r := newReplica(t)
	w := r.newWrite("k", add(70))
	w.RequestId = []byte("rent")
	first := r.apply(w)
	r.RequestThreshold = first.Timestamp - 1
	same(t, r.apply(asReplay(w)), first)
	r.RequestThreshold = first.Timestamp
	expect(t, r.apply(asReplay(w)), `error {code: BAD_BIRTH good_birth: 4}`)
	expect(t, r.apply(w), `error {code: BAD_BIRTH good_birth: 5}`)
	w.Date = r.Closed
	expect(t, r.apply(w), `error {code: BAD_BIRTH good_birth: 6}`)
	w.Date, w.Born = w.Born, r.Closed
	expect(t, r.apply(w), `error {code: FORGOTTEN}`)
}

// A merge brings the threshold of a range whose clock was right.
func TestRecordIsNotMadeOldByASlowClock(t *testing.T) {
	r := newReplica(t)
	r.proposal = Proposal{At: 10, Latest: 10e8}
	w := &seampb.Write{Key: []byte("k"), Mutation: add(70), RequestId: []byte("rent")}
	first := r.apply(w)
	r.Closed, r.RequestThreshold = 10e8, 9e8
	r.collect(1, 0)
	same(t, r.apply(w), first)
}

func TestRetriedSpanDeleteFollowsTheSameChain(t *testing.T) {
	r := newReplica(t)
	r.bounds.End = []byte("m")
	w := r.newWrite("a", deleteUpTo("z"))
	first := r.apply(w)
	r.bounds.End = nil // a merge
	r.do("b", put("written after"))
	same(t, r.apply(asReplay(w)), first)
	if string(first.Resume) != "m" || r.get("b") == nil {
		t.Errorf("got %v, and left %v", first, r.get("b"))
	}
}

func randomWrite(rnd *rand.Rand, r *replica) *seampb.Write {
	m := []*seampb.Mutation{put("1"), put("x"), add(2), add(-3), {Kind: seampb.Mutation_DELETE}, {Kind: seampb.Mutation_TOUCH}}[rnd.IntN(6)]
	if rnd.IntN(3) == 0 {
		m.Conditions = []*seampb.Condition{{Target: seampb.Condition_VERSION, Number: rnd.Int64N(2)}}
	}
	key := rnd.IntN(1 + rnd.IntN(100))
	if rnd.IntN(60) == 0 {
		m = deleteUpTo(numbered(key + rnd.IntN(100)))
	}
	w := r.newWrite(numbered(key), m)
	if rnd.IntN(6) == 0 {
		w.RequestId, w.Date = []byte{byte(rnd.IntN(2))}, w.Born*rnd.Int64N(2)
	}
	return w
}

// One replica collects often and one never. A third answers nobody until halfway.
func TestReplicasAgreeHoweverMuchTheyHaveCollected(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const steps = 3000
			rnd := rand.New(rand.NewPCG(seed, 0))
			eager, lazy, follower := newReplica(t), newReplica(t), newReplica(t)
			var sent []*seampb.Write
			for step := range steps {
				w := randomWrite(rnd, lazy)
				if len(sent) > 0 && rnd.IntN(3) == 0 {
					w = asReplay(sent[len(sent)-1-rnd.IntN(min(len(sent), 60))])
				} else if sent = append(sent, w); rnd.IntN(5) == 0 {
					continue // lost, so its replay is the first to arrive
				}
				want := lazy.apply(w)
				same(t, eager.apply(w), want)
				if step < steps/2 {
					_, err := Write(follower.batch, &follower.State, follower.bounds, Proposal{At: farBehind}, w, nil)
					check(t, err)
				} else {
					same(t, follower.apply(w), want)
				}
				if rnd.IntN(20) > 0 {
					continue
				}
				threshold, requests := max(lazy.GCThreshold, lazy.Closed-rnd.Int64N(80)), max(lazy.RequestThreshold, lazy.Closed-rnd.Int64N(200))
				at, read := threshold+rnd.Int64N(lazy.Closed-threshold+1), &seampb.Read{Shape: seampb.Read_SCAN}
				for _, r := range []*replica{eager, lazy, follower} {
					r.GCThreshold, r.RequestThreshold, r.DatedThreshold = threshold, requests, max(threshold, requests)
				}
				eager.collect(rnd.IntN(40), 16)
				same(t, eager.read(at, read), lazy.read(at, read))
				same(t, follower.read(at, read), lazy.read(at, read))
			}
		})
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0, 0, 0x28, 1})
	f.Fuzz(func(_ *testing.T, record []byte) { _ = decodeRecord(record, 0, new(seampb.Response)) })
}

// A caller that may write only the span's first key has found a write whose hash is that of the span delete.
func TestNoOtherWriteLeavesASpanDeletesRecord(t *testing.T) {
	r := newReplica(t)
	r.do("k", put("v"))
	alike := &seampb.Mutation{Conditions: []*seampb.Condition{{Number: 9005046703506232322, Value: []byte("z")}}}
	r.apply(&seampb.Write{Key: []byte("a"), RequestId: []byte("archive"), Mutation: alike})
	if got := r.apply(&seampb.Write{Key: []byte("a"), RequestId: []byte("archive"), Mutation: deleteUpTo("z")}); got.Error == nil && r.get("k") != nil {
		t.Error("the span delete is acknowledged, and has deleted nothing")
	}
}
