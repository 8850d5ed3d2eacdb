package eval

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/arbitrary"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// What an entry does depends on nothing but the log (R26). Four replicas get one log of arbitrary
// steps and writes, with splits, merges and rising thresholds. They must give the same answers,
// count the same work and hold the same data, and nothing that could once be read may change.
func TestArbitraryStepsLeaveUnlikeReplicasAlike(t *testing.T) {
	seeds := uint64(150)
	if testing.Short() {
		seeds = 20
	}
	for seed := range seeds {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { playArbitraryLog(t, seed) }) {
			break
		}
	}
}

// habits are the ways in which replicas differ. Each is done between entries, now and then.
var habits = []func(*twin){
	func(*twin) {}, // keeps its garbage, its cache, and its batch for as long as it can
	(*twin).collectGarbage,
	(*twin).restart,
	func(r *twin) { r.collectGarbage(); r.takeSnapshot() },
}

func playArbitraryLog(t *testing.T, seed uint64) {
	log := arbitrary.New(seed)
	var twins []*twin
	for range habits {
		twins = append(twins, newTwin(t))
	}
	var story []string
	everywhere := func(what string, do func(*twin) string) {
		story = append(story, what)
		want := do(twins[0])
		for i, r := range twins[1:] {
			if got := do(r); got != want {
				t.Fatalf("replica %d has\n%s\nand replica 0 has\n%s\nafter\n%s", i+1, got, want, strings.Join(story, "\n"))
			}
		}
	}
	if seed%2 == 0 { // a replica that keeps these deletes spans by tombstones, and the others key by key
		everywhere("garbage", (*twin).makeGarbage)
	}
	for range 150 {
		switch now := twins[0].closed(); log.IntN(25) {
		case 0:
			everywhere("split or merge", (*twin).reshape)
		case 1:
			back := log.Int64N(20)
			everywhere(fmt.Sprint("forget all but ", back), func(r *twin) string { return r.forget(back) })
		case 2, 3, 4:
			everywhere("look", (*twin).contents)
		default:
			w, proposal := log.Next(now), Proposal{At: now + log.Int64N(2), Spills: log.IntN(10) == 0, NamesFull: log.IntN(10) == 0}
			if ValidateWrite(w) == nil {
				everywhere(fmt.Sprintf("%.600v", w), func(r *twin) string { return r.take(proposal, w) })
				log.Answered(w, twins[0].answer)
			}
		}
		for i, habit := range habits {
			if log.IntN(15) == 0 {
				habit(twins[i])
			}
		}
	}
	everywhere("look", (*twin).contents)
}

// A twin is one store's replicas of the whole keyspace, which is one range or two.
type twin struct {
	t      *testing.T
	fs     vfs.FS
	ranges []*replica
	// past is all that it has read.
	past map[string]string
	// answer is its latest.
	answer *seampb.Response
}

func newTwin(t *testing.T) *twin {
	r := &twin{t: t, fs: vfs.NewMem(), ranges: []*replica{{t: t}}, past: map[string]string{}}
	r.open()
	t.Cleanup(func() { check(t, r.ranges[0].engine.Close()) })
	return r
}

func (r *twin) open() {
	e, err := mvcc.Open(r.fs, "db", mvcc.Options{CacheBytes: 1 << 20, MemTableBytes: 256 << 10})
	check(r.t, err)
	b := e.NewBatch()
	for _, part := range r.ranges {
		part.engine, part.batch = e, b
	}
}

func (r *twin) rangeOf(key []byte) *replica {
	return r.ranges[slices.IndexFunc(r.ranges, func(part *replica) bool { return part.bounds.Contains(key) })]
}

func (r *twin) closed() int64 { return max(r.ranges[0].Closed, r.ranges[len(r.ranges)-1].Closed) }

func (r *twin) take(proposal Proposal, w *seampb.Write) string {
	part := r.rangeOf(w.Key)
	part.proposal, part.Handled = proposal, 0
	r.answer = part.apply(w)
	answer, _ := r.answer.MarshalVT()
	return fmt.Sprintf("the answer %x, closed at %d, having handled %d", answer, part.Closed, part.Handled)
}

func (r *twin) makeGarbage() string {
	for i := range 2 * maxPointDeletes {
		r.ranges[0].do("a"+numbered(i), put("v"))
		r.ranges[0].do("a"+numbered(i), &seampb.Mutation{Kind: seampb.Mutation_DELETE})
	}
	return r.forget(0)
}

func (r *twin) forget(back int64) string {
	for _, part := range r.ranges {
		to := max(part.GCThreshold, part.Closed-back)
		part.GCThreshold, part.RequestThreshold, part.DatedThreshold = to, to, to
	}
	return ""
}

func (r *twin) reshape() string {
	left := r.ranges[0]
	if len(r.ranges) == 2 {
		left.Join(&r.ranges[1].State)
		left.bounds, r.ranges = keys.Span{}, r.ranges[:1]
		return ""
	}
	right := &replica{t: r.t, engine: left.engine, batch: left.batch, bounds: keys.Span{Start: []byte("b")}}
	left.bounds = keys.Span{End: right.bounds.Start}
	right.State, r.ranges = left.Divide(left.bounds, right.bounds, 0), append(r.ranges, right)
	return ""
}

func (r *twin) collectGarbage() {
	for _, part := range r.ranges {
		part.collect(1, 0)
	}
}

// restart empties the cache, puts the data in tables, and loads the locks from their records.
func (r *twin) restart() {
	first := r.ranges[0]
	check(r.t, first.batch.Commit())
	check(r.t, first.engine.Sync())
	check(r.t, first.engine.Close())
	r.open()
	for _, part := range r.ranges {
		var err error
		part.Locks, _, err = locks.Decode(part.Locks.Encode(nil), 0)
		check(r.t, err)
	}
}

// takeSnapshot replaces each range with what a snapshot of it carries.
func (r *twin) takeSnapshot() {
	for _, part := range r.ranges {
		v, err := part.engine.Pin(part.bounds, part.Tombstones)
		check(r.t, err)
		received := part.engine.NewImport(part.bounds, "staged")
		for done := false; !done; {
			var chunk []byte
			chunk, done, err = v.Export(1 << 20)
			check(r.t, err)
			check(r.t, received.Add(chunk))
		}
		v.Close()
		check(r.t, received.Finish())
		check(r.t, part.engine.Install(received, part.bounds, nil))
		part.Tombstones, err = mvcc.DecodeTombstones(part.Tombstones.Encode())
		check(r.t, err)
		part.Locks, _, err = locks.Decode(part.Locks.Encode(nil), 0)
		check(r.t, err)
	}
}

// contents describes each key at the latest times at which it can be read, and digests all else.
func (r *twin) contents() string {
	var lines []string
	for _, name := range arbitrary.Keys {
		key := []byte(name)
		part := r.rangeOf(key)
		latest := part.Closed
		if lock := part.Locks.Earliest(steps.Extent{Key: key}); lock != nil {
			latest = lock.Number
		}
		for at := latest; at >= max(part.GCThreshold, latest-20, 1); at-- {
			got := describeItem(part.read(at, &seampb.Read{Key: key}).Item)
			scan := part.read(at, &seampb.Read{Shape: seampb.Read_SCAN, Key: key, End: keys.Next(key)})
			when := fmt.Sprint(name, " at ", at)
			if scanned := describeItem(append(scan.Items, nil)[0]); scanned != got {
				r.t.Errorf("%s is %s to a get, and %s to a scan", when, got, scanned)
			} else if was, ok := r.past[when]; ok && was != got {
				r.t.Errorf("%s was %s, and is now %s", when, was, got)
			}
			r.past[when], lines = got, append(lines, when+" is "+got)
		}
	}
	for _, part := range r.ranges {
		check(r.t, part.batch.Commit())
		v, err := part.engine.Pin(part.bounds, part.Tombstones)
		check(r.t, err)
		stored, err := v.Digest(part.Thresholds())
		v.Close()
		check(r.t, err)
		lines = append(lines, fmt.Sprintf("%d bytes of locks and sessions, and the digests %x and %x", part.Locks.Bytes(), part.Digest(), stored))
	}
	return strings.Join(lines, "\n")
}

func describeItem(item *seampb.Item) string {
	return fmt.Sprintf("%.8q, version %d of %d, from %d", item.GetValue(), item.GetVersion(), item.GetCreated(), item.GetModified())
}
