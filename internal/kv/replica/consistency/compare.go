package consistency

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A replica that was away may be the last that is no copy of a wrong leader (R22). So before it loses keys that no snapshot
// is held against, it compares them, a page at a time, with a voter of the range that has them now. It does so if
//
//   - that range has since dropped a voter unheard, or
//   - this store is one of its voters, and no two others are known to be independent.
//
// Each value that was written in the replica's time, and that the voter can still read, must be here and the same. So must each record of a request ID.
// If it is not, the replica objects until the range's log has that, and then keeps a copy of its keys in a file.
//
// It waits for its answers however long they take. That is no deadlock: it waits only for a replica of a higher
// generation, which answers without a quorum, and whatever it is waiting for itself.

const (
	// A page ends after so many hashes, or after so many bytes have been read for it.
	pageHashes, pageBytes = 8 << 10, 4 << 20
	// voterPatience is how long one voter has to answer.
	voterPatience = 5 * peers.Interval
)

// comparer is the replica's part in that, on either side.
type comparer struct {
	// answering has those for which it is to read a page. A range that has merged may be asked by thousands at once.
	answering map[asker]bool
	*testimony
}

type asker struct{ store, rangeID uint64 }

// testimony is how far the comparison has got. It holds for one applied index.
type testimony struct {
	applied uint64
	// The keys from the first up to the rest need no more.
	first []byte
	rest  keys.Span
	done  bool
	// question is the open one. asked counts its copies, the last of which was sent at askedAt.
	question  *wire.Values
	asked     int
	askedAt   time.Duration
	comparing bool
	// contradicted is set while the question's answer awaits a verdict.
	contradicted bool
	// objected are the keys from the first that has had one.
	objected *keys.Span
	// keeping is how far it has got with a copy of those.
	keeping keeping
	// custodians are the answers in which voters have named their data's sources, by their first key.
	custodians map[string][]*wire.Custody
}

// generation is the last in which the replica was a member.
func (h *Handover) generation() uint64 {
	if h.raft.Removed() {
		return h.machine.Desc().Generation - 1
	}
	return h.machine.Desc().Generation
}

// DroppedUnheard reports whether the replica may be a voter that a later range has lost uncompared. Call it exclusively.
func (h *Handover) DroppedUnheard(later *seampb.Descriptor) bool {
	return later.GetUnheard() > h.generation()
}

// HasTestified reports whether the replica's keys from one on have shown all that they can. If not it
// sets about that, so a later call will succeed. Call it exclusively.
func (h *Handover) HasTestified(from []byte) bool {
	if !h.gate.State().HasData() || h.machine.State.Doubts(h.raft.ID()) { // the log has its opinion
		return true
	}
	span := h.machine.Span().Intersect(keys.Span{Start: from})
	if span.Empty() {
		return true
	}
	t := h.testimony()
	if t == nil || bytes.Compare(span.Start, t.first) < 0 {
		t = &testimony{applied: h.raft.Applied().Index, first: span.Start, rest: span, custodians: map[string][]*wire.Custody{}}
		h.comparer.testimony = t
	}
	if h.nextToCompare(t); t.done && (t.objected == nil || t.keeping.done) {
		return true
	}
	h.host.Post(func() {
		if h.testify(t); h.testimony() == t && t.done && t.objected != nil {
			h.checker.keep(&t.keeping, *t.objected, h.owner.CollectIfObsolete)
		}
	})
	return false
}

// testimony returns nil unless one is under way for the present data.
func (h *Handover) testimony() *testimony {
	if t := h.comparer.testimony; t != nil && h.gate.State().HasData() && t.applied == h.raft.Applied().Index {
		return t
	}
	return nil
}

// nextToCompare passes over the keys that need no comparison, and returns the range that has the next, if that is known.
func (h *Handover) nextToCompare(t *testimony) *seampb.Route {
	for !t.done {
		owner := h.env.Directory.Lookup(t.rest.Start)
		desc := owner.GetRange()
		switch {
		case desc.GetGeneration() <= h.generation():
			return nil
		case t.contradicted, h.DroppedUnheard(desc):
			return owner
		case slices.Contains(desc.Voters(), h.env.Store) && !t.hasTwoOpinions(desc.Span()):
			return owner
		}
		t.passTo(desc.End)
	}
	return nil
}

func (t *testimony) passTo(end []byte) {
	t.done = keys.CompareEnds(end, t.rest.End) >= 0
	t.rest.Start, t.question, t.asked, t.contradicted = end, nil, 0, false
}

// hasTwoOpinions reports whether two other voters have the rest of a range's keys, and neither is a copy of the other.
// They were asked about all of its keys, some of which may have been compared since.
func (t *testimony) hasTwoOpinions(owned keys.Span) bool {
	var seen []*wire.Digest
	for _, a := range t.custodians[max(string(owned.Start), string(t.first))] {
		if (keys.Span{Start: a.Start, End: a.End}).Covers(t.rest.Intersect(owned)) {
			seen = append(seen, &wire.Digest{Sources: a.Sources})
		}
	}
	return slices.ContainsFunc(seen, func(a *wire.Digest) bool {
		return slices.ContainsFunc(seen, func(b *wire.Digest) bool { return rangestate.Vouches(a, b) })
	})
}

// SourcesFor returns nil unless the replica has all the keys in question, and its sources go back to the asker's time. Call it on the worker.
func (h *Handover) SourcesFor(q *wire.Custody) []uint64 {
	if !h.gate.State().HasData() || !h.machine.Span().Covers(keys.Span{Start: q.Start, End: q.End}) || h.machine.Desc().Unheard > q.Generation {
		return nil
	}
	return h.checker.Sources()
}

func (h *Handover) takeSources(answer *wire.Custody) {
	t := h.testimony()
	if answer = answer.CloneVT(); t == nil || len(answer.Sources) == 0 {
		return
	}
	start := string(answer.Start)
	if answer.AskedAt = 0; !slices.ContainsFunc(t.custodians[start], answer.EqualVT) {
		t.custodians[start] = append(t.custodians[start], answer)
		h.owner.CollectIfObsolete()
	}
}

// testify sends the next question or objection, if one is due. A question goes to each voter in turn, and first to the leader.
func (h *Handover) testify(t *testimony) {
	if h.testimony() != t {
		return
	}
	owner, now := h.nextToCompare(t), h.host.Now()
	if t.done || t.comparing || t.asked > 0 && now < t.askedAt+voterPatience {
		return
	}
	if t.asked, t.askedAt = t.asked+1, now; owner == nil {
		return
	}
	if t.question == nil {
		t.question = &wire.Values{
			Range: h.rangeID, Generation: h.generation(), Start: t.rest.Start, End: t.rest.End,
			WrittenBy: h.machine.Complete(), ReadAt: max(h.machine.Complete(), h.machine.Data.GCThreshold),
			RequestsAfter: h.machine.ComparableRequests(),
		}
	}
	voters := slices.DeleteFunc(owner.Range.Voters(), func(store uint64) bool {
		return store == h.env.Store || h.env.Peers.Health(store) == peers.Silent
	})
	for i, store := range voters {
		if t.contradicted {
			h.tell(store, owner.Range.Id, &wire.Control{Objection: t.question})
		} else if i == (max(slices.Index(voters, owner.Leader), 0)+t.asked-1)%len(voters) {
			h.tell(store, owner.Range.Id, &wire.Control{ValuesQuestion: t.question})
		}
	}
}

// answerValues ignores a question that it cannot answer now, as it will be repeated.
func (h *Handover) answerValues(store uint64, q *wire.Values) {
	able := func() bool {
		return h.Supersedes(h.gate.View(), q.Generation) && h.gate.State().HasData() && h.machine.Span().Contains(q.Start) && h.machine.Data.Closed >= q.WrittenBy
	}
	from := asker{store, q.Range}
	if h.comparer.answering[from] || (keys.Span{Start: q.Start, End: q.End}).Empty() || !able() {
		return
	}
	if h.comparer.answering == nil {
		h.comparer.answering = map[asker]bool{}
	}
	h.comparer.answering[from] = true
	answer := q.CloneVT()
	h.host.Background(storeenv.Vouching, func() storeenv.Job {
		if !able() {
			delete(h.comparer.answering, from)
			return nil
		}
		span := h.machine.Span().Intersect(keys.Span{Start: answer.Start, End: answer.End})
		answer.End, answer.ReadAt = span.End, max(answer.ReadAt, h.machine.Data.GCThreshold)
		answer.RequestsAfter = max(answer.RequestsAfter, h.machine.ComparableRequests())
		var read int
		restoredSince := answer.WrittenBy < h.machine.State.Restoration.GetCleared()
		return h.scanValues(span, answer.ReadAt, func(item *seampb.Item) bool {
			if len(answer.Hashes) == pageHashes || read >= pageBytes {
				answer.End = bytes.Clone(item.Key)
				return false
			}
			if read += len(item.Key) + len(item.Value); item.Modified <= answer.WrittenBy && !restoredSince {
				answer.Hashes = append(answer.Hashes, hashValue(item))
			}
			return true
		}, answer, func(whole bool, requests uint64) {
			if !restoredSince {
				answer.Requests = &requests
			}
			if delete(h.comparer.answering, from); whole {
				h.tell(store, answer.Range, &wire.Control{ValuesAnswer: answer})
			}
		})
	})
}

// answers reports whether a message is about the open question. What it says is true however late it comes.
func (t *testimony) answers(a *wire.Values) bool {
	if t == nil || t.question == nil {
		return false
	}
	q := t.question
	return a.Generation == q.Generation && a.WrittenBy == q.WrittenBy && a.ReadAt >= q.ReadAt && bytes.Equal(a.Start, q.Start)
}

// takeValues requires the answer's values to be among the replica's. If they are as of its own time, they must be all of them.
func (h *Handover) takeValues(a *wire.Values) {
	t := h.testimony()
	if !t.answers(a) || t.comparing || t.contradicted {
		return
	}
	q, a := t.question, a.CloneVT()
	t.comparing = true
	h.host.Background(storeenv.Vouching, func() storeenv.Job {
		if h.testimony() != t {
			return nil
		}
		theirs, missing := a.Hashes, false
		return h.scanValues(h.machine.Span().Intersect(keys.Span{Start: a.Start, End: a.End}), q.ReadAt, func(item *seampb.Item) bool {
			if len(theirs) > 0 && theirs[0] == hashValue(item) {
				theirs = theirs[1:]
			} else if a.ReadAt == a.WrittenBy {
				missing = true
			}
			return !missing
		}, a, func(whole bool, requests uint64) {
			switch t.comparing = false; {
			case t.question != q:
			case whole && (missing || len(theirs) > 0 || a.Requests != nil && *a.Requests != requests):
				h.logger().Error("this replica's data contradicts that of the range which has its keys now", "from", string(a.Start), "to", string(a.End))
				t.contradicted, t.asked = true, 0
				h.checker.noteContradiction(h.env.Directory.Lookup(a.Start).GetLeader())
				h.testify(t)
			default: // data that cannot be read says nothing
				h.passTo(t, a.End)
			}
		})
	})
}

// takeObjectionHeard leaves the other ranges of the replica's keys to be compared.
func (h *Handover) takeObjectionHeard(a *wire.Values) {
	if t := h.testimony(); t.answers(a) && t.contradicted {
		if owner := h.nextToCompare(t); owner != nil {
			t.objected = cmp.Or(t.objected, new(t.rest))
			h.passTo(t, owner.Range.End)
		}
	}
}

func (h *Handover) passTo(t *testimony, end []byte) {
	t.passTo(end)
	if h.testify(t); t.done {
		h.owner.CollectIfObsolete()
	}
}

func hashValue(item *seampb.Item) uint64 {
	var numbers []byte
	for _, n := range []uint64{xxhash.Sum64(item.Key), xxhash.Sum64(item.Value), uint64(item.Modified), uint64(item.Created), uint64(item.Version)} {
		numbers = binary.LittleEndian.AppendUint64(numbers, n)
	}
	return xxhash.Sum64(numbers)
}

// scanValues returns a job that visits some of the replica's values, and hashes the records of the page that this leaves.
// It then tells the worker whether they could be read.
func (h *Handover) scanValues(span keys.Span, at int64, visit func(*seampb.Item) bool, page *wire.Values, then func(whole bool, requests uint64)) storeenv.Job {
	data, ok := h.owner.Pin(span)
	if !ok {
		return nil
	}
	return &scanJob{data, func() error {
		err := data.Scan(at, visit)
		var requests uint64
		if err == nil {
			requests, err = data.DigestRequests(keys.Span{Start: page.Start, End: page.End}, page.RequestsAfter, page.WrittenBy)
		}
		h.host.Post(func() { then(err == nil, requests) })
		return err
	}}
}

type scanJob struct {
	*mvcc.View
	scan func() error
}

func (j *scanJob) Step() (bool, error) { return true, j.scan() }
