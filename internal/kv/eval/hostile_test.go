package eval

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/holds"
)

// Every replica applies whatever Validate lets through, again at each start. So steps that
// no coordinator would send, mixed with writes of the same nonces, must not fail a store, or
// leave it with holds that it cannot load.
func TestStepsOutOfTurnStopNoReplica(t *testing.T) {
	for seed := range uint64(200) {
		r, rng := newReplica(t), rand.New(rand.NewPCG(seed, 0))
		for range 100 {
			w := anyWrite(rng, r.Closed)
			if ValidateWrite(w) != nil {
				continue
			}
			if _, err := Write(r.batch, &r.State, r.bounds, r.proposal, w, new(seampb.Response)); err != nil {
				t.Fatalf("seed %d: %v: %v", seed, w, err)
			}
			saved := r.Holds.Encode(nil)
			if loaded, _, err := holds.Decode(saved); err != nil || !bytes.Equal(loaded.Encode(nil), saved) {
				t.Fatalf("seed %d: after %v, the holds cannot be loaded: %v", seed, w, err)
			}
		}
	}
}

func anyWrite(rng *rand.Rand, closed int64) *seampb.Write {
	key := func() []byte { return []byte{'a' + byte(rng.IntN(2))} }
	w := &seampb.Write{Key: key(), Nonce: 1 + rng.Uint64N(12), Born: 1, Replay: true, Mutation: add(1)}
	if rng.IntN(8) == 0 {
		return w
	}
	kinds := []seampb.TxnCommand_Kind{seampb.TxnCommand_PREPARE, seampb.TxnCommand_Kind(rng.IntN(5))}
	c := &seampb.TxnCommand{Kind: kinds[rng.IntN(2)], Insists: rng.IntN(2) == 0}
	if w.Txn, w.Mutation = c, new(seampb.Mutation); rng.IntN(2) == 0 {
		c.Outcome = &seampb.Outcome{Timestamp: 1 + rng.Int64N(closed+2)}
	}
	if c.Finishes() {
		return w
	}
	l := &seampb.Leg{Key: key()}
	if c.Legs = []*seampb.Leg{l}; rng.IntN(8) == 0 {
		l.End = []byte("c")
	}
	for range max(rng.IntN(4)-1, rng.IntN(2)) {
		steps := []seampb.Step_Kind{seampb.Step_ADD, seampb.Step_Kind(1 + rng.IntN(4))}
		l.Writes = append(l.Writes, &seampb.LegWrite{Kind: steps[rng.IntN(2)], Value: []byte("1"), Delta: rng.Int64N(5) - 2})
	}
	return w
}

// The Commit's leg would be kept as a committed add, which has one write.
func TestACommitIsBarredIfItsPrepareHoldsItsOwnLeg(t *testing.T) {
	r, key, debit := newReplica(t), []byte("a"), &seampb.LegWrite{Kind: seampb.Step_ADD, Delta: -1}
	step := func(kind seampb.TxnCommand_Kind, writes ...*seampb.LegWrite) *seampb.TxnReply {
		c := &seampb.TxnCommand{Kind: kind, Legs: []*seampb.Leg{{Key: key, Writes: writes}}}
		return r.apply(&seampb.Write{Key: key, Nonce: 1, Born: 1, Mutation: new(seampb.Mutation), Txn: c}).Txn
	}
	step(seampb.TxnCommand_PREPARE, debit)
	reply := step(seampb.TxnCommand_COMMIT, debit, debit)
	_, _, err := holds.Decode(r.Holds.Encode(nil))
	if check(t, err); reply.Status != seampb.TxnReply_BARRED {
		t.Fatalf("the Commit is answered %v", reply)
	}
}

// steps sends the steps of one attempt, whose home is "a".
type steps struct {
	*replica
	nonce uint64
}

func (s steps) send(kind seampb.TxnCommand_Kind, outcome *seampb.Outcome, legs ...*seampb.Leg) *seampb.TxnReply {
	s.t.Helper()
	for i, l := range legs {
		l.Index = uint32(i)
	}
	c := &seampb.TxnCommand{Kind: kind, Legs: legs, Outcome: outcome}
	return s.apply(&seampb.Write{Key: []byte("a"), Nonce: s.nonce, Born: 1, Mutation: new(seampb.Mutation), Txn: c}).GetTxn()
}

func (s steps) prepare(legs ...*seampb.Leg) (vote int64) {
	return s.send(seampb.TxnCommand_PREPARE, nil, legs...).Outcome.Timestamp
}

func (s steps) resolve(at int64) { s.send(seampb.TxnCommand_RESOLVE, &seampb.Outcome{Timestamp: at}) }

func writing(key string, kind seampb.Step_Kind) *seampb.Leg {
	return &seampb.Leg{Key: []byte(key), Writes: []*seampb.LegWrite{{Kind: kind, Value: []byte("new"), Delta: 1}}}
}

func spanning(l *seampb.Leg) *seampb.Leg {
	l.End = []byte("z")
	return l
}

// A caller holds a key in each of two ranges, and tells one that it has committed and the other that it has not.
// It gets no more than from two honest attempts, of which one was given up.
func TestCallerGainsNothingByHalvingItsOwnTransaction(t *testing.T) {
	play := func(secondNonce uint64) (outcome []*seampb.Response) {
		left, right := steps{newReplica(t), 1}, steps{newReplica(t), secondNonce}
		left.bounds, right.bounds = keys.Span{End: []byte("m")}, keys.Span{Start: []byte("m")}
		left.resolve(1 + max(left.prepare(writing("debit", seampb.Step_PUT)), right.prepare(writing("savings", seampb.Step_PUT))))
		right.send(seampb.TxnCommand_RESOLVE, nil)
		for _, r := range []steps{left, right} {
			if r.Holds.Holds() != nil {
				t.Error("a hold is left")
			}
			outcome = append(outcome, r.read(r.Closed, &seampb.Read{Shape: seampb.Read_SCAN}))
		}
		return outcome
	}
	if forged, honest := play(1), play(2); !slices.EqualFunc(forged, honest, (*seampb.Response).EqualVT) || len(honest[0].Items) != 1 {
		t.Errorf("the forgery left %v, and the two attempts %v", forged, honest)
	}
}

func TestStepsThatWriteAKeyTwiceChangeNothing(t *testing.T) {
	value, span := writing("b", seampb.Step_PUT), spanning(writing("a", seampb.Step_DELETE))
	for name, play := range map[string]func(steps){
		"in a Commit":              func(s steps) { s.send(seampb.TxnCommand_COMMIT, nil, span, value) },
		"in a Prepare":             func(s steps) { s.resolve(s.prepare(span, value) + 1) },
		"in two Prepares":          func(s steps) { s.prepare(value); s.resolve(s.prepare(span) + 1) },
		"a Commit within its hold": func(s steps) { s.prepare(span); s.send(seampb.TxnCommand_COMMIT, nil, value) },
		"a Commit around its hold": func(s steps) { s.prepare(value); s.send(seampb.TxnCommand_COMMIT, nil, span) },
	} {
		r := newReplica(t)
		r.do("b", put("old"))
		if play(steps{r, 1}); string(r.get("b").GetValue()) != "old" {
			t.Errorf("%s: the key became %v", name, r.get("b"))
		}
	}
}

// Both delete the key, as a coordinator's may. But this one then names a timestamp beneath its Commit.
func TestResolveCannotWriteBeneathItsOwnCommit(t *testing.T) {
	s := steps{newReplica(t), 1}
	s.do("b", put("old"))
	s.do("c", put("old"))
	vote := s.prepare(spanning(writing("a", seampb.Step_DELETE)))
	decided := s.send(seampb.TxnCommand_COMMIT, &seampb.Outcome{Timestamp: vote + 5}, writing("b", seampb.Step_DELETE)).Outcome.Timestamp
	s.resolve(vote + 1)
	all := &seampb.Read{Shape: seampb.Read_COUNT}
	if before, after := s.read(decided-1, all).Count, s.read(decided, all).Count; before != 2 || after != 0 {
		t.Errorf("there are %d keys just before the Commit, and %d at it", before, after)
	}
}

// The range's own vote said that the write cannot be done. The Resolve leaves that out.
func TestResolveThatDeniesTheVoteWritesNothing(t *testing.T) {
	overdraft := writing("counter", seampb.Step_ADD)
	overdraft.Report, overdraft.Writes[0].Delta, overdraft.Writes[0].Floor = seampb.Leg_VALUE, -6, new(int64)
	text := writing("text", seampb.Step_ADD)
	text.Report = seampb.Leg_VALUE
	for _, l := range []*seampb.Leg{overdraft, text, writing("absent", seampb.Step_TOUCH)} {
		s := steps{newReplica(t), 1}
		s.do("counter", put("5"))
		s.do("text", put("five"))
		before := s.get(string(l.Key))
		if s.resolve(s.prepare(l) + 1); !s.get(string(l.Key)).EqualVT(before) {
			t.Errorf("%s became %v", l.Key, s.get(string(l.Key)))
		}
	}
}

func TestEveryHoldHasARecordOfItsOwn(t *testing.T) {
	r := newReplica(t)
	steps{r, 1}.prepare(writing("a", seampb.Step_ADD), writing("b", seampb.Step_ADD)) // keeps the others from being written
	s := steps{r, 2}
	s.prepare(writing("a", seampb.Step_ADD))
	s.resolve(s.prepare(writing("b", seampb.Step_ADD)) + 1)
	saved := savedRecords{}
	if r.Holds.Save(saved, nil); len(saved) != r.Holds.Holds().Len() {
		t.Errorf("%d holds have %d records", r.Holds.Holds().Len(), len(saved))
	}
}

// Votes are merged and searched by loops within loops, on every replica's worker.
func TestStepsAreNoLargerThanATransactionMakesThem(t *testing.T) {
	const many = 1 << 12
	for name, c := range map[string]*seampb.TxnCommand{
		"failed checks":       {Outcome: &seampb.Outcome{Failed: repeat(many, &seampb.CheckID{})}},
		"occupied spans":      {Outcome: &seampb.Outcome{Occupied: make([]uint32, many)}},
		"obstacles":           {Outcome: &seampb.Outcome{Obstacles: repeat(many, &seampb.Obstacle{})}},
		"an obstacle's guard": {Outcome: &seampb.Outcome{Obstacles: []*seampb.Obstacle{{Guard: make([]int32, many)}}}},
		"sightings":           {Outcome: &seampb.Outcome{Sightings: repeat(many, &seampb.Sighting{Item: &seampb.Item{Value: make([]byte, 512)}})}},
		"checks":              {Legs: []*seampb.Leg{{Key: []byte("a"), Checks: repeat(many, &seampb.LegCheck{Id: &seampb.CheckID{}, Condition: &seampb.Condition{}})}}},
		"writes":              {Legs: []*seampb.Leg{{Key: []byte("a"), Writes: repeat(many, &seampb.LegWrite{Kind: seampb.Step_PUT})}}},
		"a write's guard":     {Legs: []*seampb.Leg{{Key: []byte("a"), Writes: []*seampb.LegWrite{{Kind: seampb.Step_PUT, Guard: make([]int32, many)}}}}},
	} {
		c.Kind = seampb.TxnCommand_COMMIT
		if ValidateWrite(&seampb.Write{Nonce: 1, Born: 1, Mutation: new(seampb.Mutation), Txn: c}) == nil {
			t.Errorf("%s: a step with %d is valid", name, many)
		}
	}
}

func repeat[T any](n int, v T) []T { return slices.Repeat([]T{v}, n) }

// The record of each would have the whole outcome, so one Resolve could ask every replica for gigabytes.
func TestAttemptRecordsOneRequestIDAtMost(t *testing.T) {
	const names, valueBytes = 100, 64 << 10
	large := func(after int64) *seampb.Outcome {
		return &seampb.Outcome{Timestamp: after + 1, Sightings: []*seampb.Sighting{{Item: &seampb.Item{Value: make([]byte, valueBytes)}}}}
	}
	for name, play := range map[string]func(steps, []*seampb.Leg){
		"a Commit": func(s steps, legs []*seampb.Leg) { s.send(seampb.TxnCommand_COMMIT, large(0), legs...) },
		"a Resolve": func(s steps, legs []*seampb.Leg) {
			for _, l := range legs {
				s.prepare(l)
			}
			s.send(seampb.TxnCommand_RESOLVE, large(s.Closed))
		},
		"a Commit around its holds": func(s steps, legs []*seampb.Leg) {
			s.prepare(legs...)
			s.send(seampb.TxnCommand_COMMIT, large(0), spanning(&seampb.Leg{Key: []byte("a")}))
		},
	} {
		var legs []*seampb.Leg
		for i := range names {
			legs = append(legs, named(numbered(i)))
		}
		r := newReplica(t)
		if play(steps{r, 1}, legs); r.StoredBytes > 3*valueBytes {
			t.Errorf("%s with an outcome of %d bytes stored %d", name, valueBytes, r.StoredBytes)
		}
	}
}

// A copy of a Commit, or an Inquire, takes a few bytes in the log. It makes every replica decode
// the outcome, and the leader keep that for its answer.
func TestRecallingAnOutcomeCountsAsWork(t *testing.T) {
	const valueBytes = 64 << 10
	for _, held := range [][]*seampb.Leg{nil, {{Key: []byte("z")}}} {
		r := newReplica(t)
		r.do("a", put(string(make([]byte, valueBytes))))
		c := &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: []*seampb.Leg{{Key: []byte("a"), Report: seampb.Leg_WHOLE}}, Held: held}
		r.apply(&seampb.Write{Key: []byte("a"), Nonce: 1, Born: 1, Mutation: new(seampb.Mutation), Txn: c})
		for _, kind := range []seampb.TxnCommand_Kind{seampb.TxnCommand_COMMIT, seampb.TxnCommand_INQUIRE} {
			r.Handled = 0
			if reply := (steps{r, 1}).send(kind, nil); r.Handled < valueBytes {
				t.Errorf("with %d legs held, a %v gets %d bytes and counts %d", len(held), kind, reply.SizeVT(), r.Handled)
			}
		}
	}
}

// A leader that finishes an attempt sends its decision as any client would, in a request of under 4 MiB.
// One that is larger would be kept for ever, and its holds too.
func TestWhateverIsDecidedFitsInAResolve(t *testing.T) {
	s := steps{newReplica(t), 1}
	var reads []*seampb.Leg
	for i := range 2 {
		s.do(numbered(i), put(string(make([]byte, seampb.MaxSeen/2-1000))))
		reads = append(reads, &seampb.Leg{Key: []byte(numbered(i)), Index: uint32(i), Report: seampb.Leg_WHOLE})
	}
	padded := &seampb.Sighting{}
	padded.ProtoReflect().SetUnknown(protowire.AppendBytes([]byte{0xfa, 1}, make([]byte, seampb.MaxSeen+100<<10)))
	c := &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: reads, Outcome: &seampb.Outcome{Sightings: []*seampb.Sighting{padded}}}
	if w := (&seampb.Write{Key: []byte("a"), Nonce: 1, Born: 1, Mutation: new(seampb.Mutation), Txn: c}); ValidateWrite(w) == nil {
		if size := s.apply(w).Txn.Outcome.SizeVT(); size > 3<<20 {
			t.Errorf("the decision has %d bytes", size)
		}
	}
}
