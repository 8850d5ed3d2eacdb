package eval

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/txn/steps"
)

// request makes a new call at the key k.
func (r *replica) request(id string, date int64, m *seampb.Mutation) *seampb.Response {
	return r.apply(&seampb.Write{Key: []byte("k"), Mutation: m, RequestId: []byte(id), Date: date, Born: r.Closed})
}

// A name is what a transaction says of its request ID.
type name = steps.Request

// transaction plays a coordinator. It records the ID if that is new, and has room.
func (r *replica) transaction(id string, n *name) steps.Finding {
	asked, response := name{Generated: n.Generated, Date: n.Date, Asked: r.Closed}, r.apply(ours.Exchange(nil, steps.WantsRecord|steps.WantsGenerated, id))
	g, change := bystep.Grant(response), bystep.Record(r.Closed+1)
	if change.Date = n.Date; n.Generated {
		g.Record, change.Kind = g.Generated, steps.Generated
	}
	found, part := asked.Find(g.Record, response.Step.Memory), bystep.Part(id, g.Timestamp)
	if found == steps.Unseen && response.Step.Memory.Full {
		found = noRoom
	} else if found == steps.Unseen {
		part = bystep.Part(id, g.Timestamp, change)
	}
	r.apply(ours.Unlock(part))
	return found
}

const noRoom = steps.Finding(99)

func (r *replica) ask(key, id string) *seampb.Response {
	return r.apply(&seampb.Write{Key: []byte(key), Mutation: new(seampb.Mutation), RequestId: []byte(id), Asks: true})
}

func expectStatus(t *testing.T, got, want steps.Finding) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestRequestIDIsFoundWhateverItsDate(t *testing.T) {
	orders("", "012", func(dates string) {
		r := newReplica(t)
		var added, deleted *seampb.Response
		for i, digit := range dates {
			date := int64(digit - '0')
			deletion, sum := r.request("close", date, deleteUpTo("l")), r.request("pay", date, add(70))
			if status := r.transaction("t", &name{Date: date}); i == 0 {
				added, deleted = sum, deletion
			} else {
				expectStatus(t, status, steps.Recorded)
				deleted.Replayed = true
			}
			same(t, sum, added)
			same(t, deletion, deleted)
		}
	})
}

// The key may have room again by the time of the repeat, whose record is elsewhere.
func TestKeySpillsForAsLongAsItWouldHaveKeptTheRecords(t *testing.T) {
	r := newReplica(t)
	first := r.request("old", 0, add(1))
	r.proposal.Spills = true
	same(t, r.request("old", 0, add(1)), first)
	expect(t, r.request("new", 0, add(1)), `error {code: SPILL}`)
	r.proposal = Proposal{At: 3 * markLead}
	expect(t, r.request("newer", 0, add(1)), `error {code: SPILL}`)
	marked := r.NamedBytes
	r.RequestThreshold = r.Closed - 1
	expect(t, r.request("newer", 0, add(1)), `error {code: SPILL}`)
	expect(t, r.ask("k", "newer"), `error {code: SPILL}`)
	expect(t, r.ask("neighbor", "newer"), `request {state: ABSENT}`)
	if r.NamedBytes != marked {
		t.Error("each write that is sent away leaves a mark")
	}
	if got := r.request("close", 0, deleteUpTo("l")); got.Error != nil {
		t.Errorf("a span delete got %v", got)
	}
	r.Closed, r.RequestThreshold = 5*markLead, 5*markLead
	if got := r.request("newest", 0, add(1)); got.Total != 1 {
		t.Errorf("after a quiet request.keep, an add got %v", got)
	}
}

func TestFullRangeAnswersOnlyOldNames(t *testing.T) {
	r := newReplica(t)
	first := r.request("old", 0, add(1))
	r.proposal.NamesFull = true
	same(t, r.request("old", 0, add(1)), first)
	expect(t, r.request("new", r.Closed, add(1)), `error {code: REFUSED}`)
	expectStatus(t, r.transaction("t", &name{Date: r.Closed}), noRoom)
	if tally, _ := r.collect(1, 0); tally.NamedBytes != r.NamedBytes {
		t.Errorf("a collection counted %d bytes, and the writes %d", tally.NamedBytes, r.NamedBytes)
	}
}

func TestDoubtfulSpanAdmitsNoRequestIDThatItHasNoRecordOf(t *testing.T) {
	const founded = 100
	for ending, end := range map[string]func(*State){"cleared": (*State).ClearDoubt, "expired": func(s *State) { s.RequestThreshold = founded }} {
		t.Run(ending, func(t *testing.T) {
			r := newReplica(t)
			kept := r.request("kept", 0, add(1))
			r.RaiseDoubt(founded, 0)
			r.State = r.Divide(keys.Span{End: []byte("a")}, keys.Span{Start: []byte("a")}, 0)
			r.RequestThreshold = founded - 1
			for _, date := range []int64{0, founded - 1, founded + 1} {
				expect(t, r.request("lost", date, add(1)), `error {code: FORGOTTEN}`)
				expect(t, r.request("lost", date, deleteUpTo("l")), `error {code: FORGOTTEN}`)
				expectStatus(t, r.transaction("t", &name{Date: date}), steps.Forgotten)
			}
			expect(t, r.ask("t", ""), `request {state: UNKNOWN}`)
			expectStatus(t, r.transaction("g", &name{Date: founded + 1, Generated: true}), steps.Unseen)
			r.RequestThreshold = 0
			same(t, r.request("kept", 0, add(1)), kept)

			end(&r.State)
			expect(t, r.request("lost", founded-1, add(1)), `error {code: FORGOTTEN}`)
			expectStatus(t, r.transaction("t", &name{Date: founded - 1}), steps.Forgotten)
			expectStatus(t, r.transaction("t", &name{}), steps.Unseen)
			if got := r.request("new", 0, add(1)); got.Total != 2 {
				t.Errorf("a new request ID got %v", got)
			}
		})
	}
}

func TestMergedRangeDoubtsWhatAnyOfItsPartsDid(t *testing.T) {
	for _, cleared := range []bool{false, true} {
		for _, founded := range [][2]int64{{100, 200}, {200, 100}} {
			left, right, date := newReplica(t), new(State), int64(0)
			left.RaiseDoubt(founded[0], 0)
			right.RaiseDoubt(founded[1], 0)
			if cleared {
				left.ClearDoubt()
				right.ClearDoubt()
				date = 199
			}
			left.Join(right)
			left.RequestThreshold = 150
			expect(t, left.request("lost", date, add(1)), `error {code: FORGOTTEN}`)
		}
	}
}

func TestGeneratedRequestIDLastsAsLongAsTheHistory(t *testing.T) {
	r, generated := newReplica(t), &name{Date: 50, Generated: true}
	expectStatus(t, r.transaction("t", generated), steps.Unseen)
	r.Closed, r.GCThreshold = 60, generated.Date
	r.collect(1, 0)
	expectStatus(t, r.transaction("t", generated), steps.Recorded)
	r.GCThreshold++
	expectStatus(t, r.transaction("t", generated), steps.Forgotten)
	if r.NamedBytes != 0 {
		t.Error("it takes the room of request IDs")
	}
}

func TestAskingWhatBecameOfARequestID(t *testing.T) {
	r := newReplica(t)
	r.request("paid", 0, add(70))
	r.request("short", 0, mutation(t, `kind: ADD delta: -71 floor: 0`))
	expect(t, r.ask("k", "paid"), `request {state: APPLIED timestamp: 1}`)
	expect(t, r.ask("k", "short"), `request {state: DECLINED timestamp: 2}`)
	expect(t, r.ask("k", "new"), `request {state: ABSENT}`)
	if got := r.request("new", 0, add(1)); got.Total != 71 {
		t.Errorf("an ID that was asked about got %v", got)
	}
	decided := r.lock(ours, "t") + 1
	if got := r.ask("t", ""); got != nil {
		t.Errorf("while a session has locked the ID, the answer is %v", got)
	}
	r.apply(ours.Unlock(bystep.Part("t", decided-1, bystep.Record(decided))))
	expect(t, r.ask("t", ""), fmt.Sprintf(`request {state: APPLIED timestamp: %d}`, decided))
}

func TestRecordsThatAreWrittenBackGiveTheSameAnswers(t *testing.T) {
	from, to := newReplica(t), newReplica(t)
	from.request("expired", 0, add(1))
	from.RequestThreshold = from.Closed
	first := from.request("paid", 0, add(70))
	from.transaction("t", &name{})
	from.proposal.Spills = true
	from.request("spilled", 0, add(70))
	check(t, from.batch.Commit())
	v, err := from.engine.Pin(from.bounds, from.Tombstones)
	check(t, err)
	defer v.Close()
	check(t, RequestRecords(v, from.RequestThreshold, func(r mvcc.Record) error {
		to.PutRequestRecord(to.batch, r)
		return nil
	}))
	to.PutRequestRecord(to.batch, UnknownRecord([]byte("undecided"), 1))

	same(t, to.request("paid", 0, add(70)), first)
	expect(t, to.request("spilled", 0, add(70)), `error {code: SPILL}`)
	expect(t, to.request("expired", 0, add(1)), `error {code: SPILL}`)
	expectStatus(t, to.transaction("t", &name{}), steps.Recorded)
	expectStatus(t, to.transaction("undecided", &name{}), steps.Forgotten)
}

func TestDatedRecordsOfFormat13AreFoundByTheirIDs(t *testing.T) {
	r := newReplica(t)
	store := func(key string, id mvcc.RecordID, fingerprint uint64) {
		id.Kind = mvcc.DatedRecord
		binary.BigEndian.PutUint64(id.ID[:], 20)
		r.PutRequestRecord(r.batch, Undate(mvcc.Record{Key: []byte(key), ID: id, Timestamp: 21, Data: steps.AppendRecord(nil, fingerprint, new(seampb.Response))}))
	}
	store("k", requestRecordID([]byte("paid")), fingerprintOf(&seampb.Write{Mutation: add(70)}))
	store("t", TransactionRecordID, 7)
	r.Closed, r.DatedThreshold = 30, 10
	r.EndDated(r.batch, keys.Only([]byte("k")))

	expect(t, r.request("paid", 0, add(70)), ``)
	expectStatus(t, r.transaction("t", &name{}), steps.Recorded)
	expect(t, r.request("dropped", 0, add(70)), `error {code: FORGOTTEN}`)
	expect(t, r.request("dropped", 9, add(70)), `error {code: FORGOTTEN}`)
	if got := r.request("new", r.Closed, add(70)); got.Total != 70 {
		t.Errorf("a new dated ID got %v", got)
	}
}

// BenchmarkRequestID is a new ID at a key that has many, in a range with and without a rare record.
func BenchmarkRequestID(b *testing.B) {
	for rare, name := range []string{"usual", "rare"} {
		b.Run(name, func(b *testing.B) {
			r := newReplica(b)
			r.RareUntil = int64(rare)
			w := &seampb.Write{Key: []byte("house"), Mutation: add(1)}
			for i := uint64(0); b.Loop(); i++ {
				w.RequestId = binary.BigEndian.AppendUint64(w.RequestId[:0], i)
				_, err := Write(r.batch, &r.State, r.bounds, r.proposal, w, nil)
				if check(b, err); i%16 == 0 {
					check(b, r.batch.Commit())
				}
			}
		})
	}
}

func TestPieceOfASpanDeleteIsUnknownOnlyWhileItsTimeIsInDoubt(t *testing.T) {
	r := newReplica(t)
	early, late := r.request("early", 0, deleteUpTo("l")), r.request("late", 0, deleteUpTo("l"))
	added := r.request("pay", 0, add(1))
	early.Replayed, late.Replayed = true, true
	r.RaiseDoubt(r.Closed+1, early.Timestamp)
	same(t, r.request("early", 0, deleteUpTo("l")), early)
	same(t, r.request("pay", 0, add(1)), added)
	expect(t, r.request("late", 0, deleteUpTo("l")), `error {code: FORGOTTEN}`)
	r.ClearDoubt()
	same(t, r.request("late", 0, deleteUpTo("l")), late)
}

func TestQuestionLetsARepeatPassOnlyAPieceThatIsNotInDoubt(t *testing.T) {
	r := newReplica(t)
	r.bounds.End = []byte("m")
	early := r.request("early", 0, deleteUpTo("z"))
	r.request("late", 0, deleteUpTo("z"))
	r.RaiseDoubt(r.Closed+1, early.Timestamp)
	for id, resume := range map[string]string{"early": "m", "late": "", "absent": ""} {
		if got := r.ask("k", id); string(got.Resume) != resume {
			t.Errorf("%s: got %v", id, got)
		}
	}
}

// A node that has just woken dates a question by a clock that is behind.
func TestLateQuestionIsToldWhenToBeBorn(t *testing.T) {
	r := newReplica(t)
	r.Closed, r.CallThreshold = 100, 90
	question := &seampb.Write{Key: []byte("k"), Mutation: new(seampb.Mutation), RequestId: []byte("rent"), Asks: true, Born: 50}
	late := r.apply(question)
	if late.Request != nil || late.Error.GetCode() != seampb.Error_BAD_BIRTH {
		t.Fatalf("got %v", late)
	}
	if question.Born = late.Error.GoodBirth; r.apply(question).Request.GetState() != seampb.RequestStatus_ABSENT {
		t.Errorf("born at %d, it is not told that the ID is absent", question.Born)
	}
}
