package eval

import (
	"fmt"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	. "github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/txn/steps"
)

func about(key string, subject *seampb.Subject) *seampb.Write {
	return &seampb.Write{Key: []byte(key), Mutation: new(seampb.Mutation), Asks: true, Subject: subject}
}

// However the question is dated, and whatever the range may have lost.
func TestTransactionOfOtherKeysIsAnsweredJustAsNoneIs(t *testing.T) {
	r := newReplica(t)
	effects := steps.AppendEffect(steps.AppendEffect(nil, steps.Effect{Extent: Extent("a")}), steps.Effect{Extent: Extent("m..p")})
	for id, effects := range map[string][]byte{"used": effects, "old": nil} {
		record := UnknownRecord([]byte(id), 100)
		record.Data = steps.AppendRecord(nil, 1, &seampb.Outcome{Timestamp: 100, Effects: effects})
		r.PutRequestRecord(r.batch, record)
	}
	r.Closed, r.RequestThreshold = 100, 50
	expect(t, r.apply(about("old", &seampb.Subject{Key: []byte("b")})), `request {state: UNKNOWN}`)
	expect(t, r.apply(about("used", &seampb.Subject{Key: []byte("b")})), `request {state: ABSENT}`)
	for _, named := range []string{"a", "m", "n"} {
		expect(t, r.apply(about("used", &seampb.Subject{Key: []byte(named)})), `request {state: UNKNOWN names_key: true}`)
	}
	for _, c := range []struct{ date, born, doubt int64 }{{}, {date: 1}, {born: 1}, {doubt: 200}} {
		ask := func(id string) *seampb.Response {
			w := about(id, &seampb.Subject{Key: []byte("p")})
			w.Date, w.Born, r.Doubt, r.Closed = c.date, c.born, c.doubt, 200
			return r.apply(w)
		}
		same(t, ask("used"), ask("unused"))
	}
}

func TestRangeBearsOutOnlyTheEffectsThatItHas(t *testing.T) {
	const applied, unknown = `request {state: APPLIED}`, `request {state: UNKNOWN}`
	r := newReplica(t)
	wrote, deleted := r.do("k", put("1")).Timestamp, r.do("a", deleteUpTo("z")).Timestamp
	latest := r.do("k", put("2")).Timestamp
	r.split("m")
	first := steps.AppendEffect(nil, steps.Effect{Extent: Extent("absent"), Did: steps.Deleted})
	ask := func(at int64, deleted bool, end []byte) *seampb.Response {
		e := steps.Effect{Extent: steps.Extent{Key: []byte("k"), End: end}, Did: map[bool]steps.Action{false: steps.Wrote, true: steps.Deleted}[deleted]}
		return r.apply(about("absent", &seampb.Subject{Timestamp: at, Effects: steps.AppendEffect(first, e)}))
	}
	expect(t, ask(wrote, false, nil), applied)
	expect(t, ask(deleted, true, nil), applied)
	expect(t, ask(deleted, true, []byte{}), `request {state: APPLIED effects: "\x01m\x01\x02"}`) // from m on, deleted
	expect(t, ask(latest+1, false, nil), unknown)
	expect(t, ask(wrote, true, nil), unknown)
	expect(t, ask(wrote, true, []byte("l")), unknown)

	grant := r.lock(ours, "k")
	if expect(t, ask(wrote, false, nil), applied); ask(grant+1, false, nil) != nil {
		t.Error("it has not waited for a part that is on its way")
	}

	r.GCThreshold = r.Closed
	expect(t, ask(wrote, false, nil), applied)
	check(t, r.MarkDropped(r.batch, []byte("k"), wrote-1, wrote))
	expect(t, ask(wrote, false, nil), unknown)
	expect(t, ask(deleted, true, nil), applied)
	r.RaiseDoubt(r.Closed, wrote)
	first = nil // which is in doubt too
	expect(t, ask(deleted, true, nil), unknown)
	expect(t, ask(latest, false, nil), applied)
}

// The worker would otherwise step over every key of an archived span, for each question.
func TestProofOfASpanDeleteLooksAtOnlySoManyKeys(t *testing.T) {
	r := newReplica(t)
	for i := range searchedKeys {
		r.do(fmt.Sprint("b", i), put("old"))
	}
	r.do("k", put("kept"))
	deleted := r.do("a", deleteUpTo("c")).Timestamp
	later := r.do("z", put("later")).Timestamp
	ask := func(at int64, end string) *seampb.Response {
		e := steps.Effect{Extent: steps.Extent{Key: []byte("a"), End: []byte(end)}, Did: steps.Deleted}
		return r.apply(about("a", &seampb.Subject{Timestamp: at, Effects: steps.AppendEffect(nil, e)}))
	}
	expect(t, ask(deleted, "c"), `request {state: APPLIED}`)
	expect(t, ask(deleted, "m"), `request {state: UNKNOWN}`) // it leaps over the tombstone

	// It has none to leap over, and vouches only for what it has searched.
	rest := ask(later, "m").Request.Effects
	if rest == nil {
		t.Fatal("one question has left nothing to ask about")
	}
	expect(t, r.apply(about("k", &seampb.Subject{Timestamp: later, Effects: rest})), `request {state: UNKNOWN}`)
}
