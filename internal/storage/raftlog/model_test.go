package raftlog

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// expected is what a range should hold. Copies share only what never changes,
// and the truncation point, which is not tied to any write.
type expected struct {
	meta Meta
	// entries is everything since the last Reset, which left base.
	base      entryID
	entries   []logged
	truncated *uint64
}

type logged struct {
	term uint64
	data []byte
}

func (e expected) last() uint64 { return e.base.index + uint64(len(e.entries)) }

func (e expected) term(index uint64) uint64 {
	if index == e.base.index {
		return e.base.term
	}
	return e.entries[index-e.base.index-1].term
}

// differs says how r departs from e, or returns nil.
func (e expected) differs(r *Range) error {
	first := r.FirstIndex()
	if first <= e.base.index || first > *e.truncated+1 || r.LastIndex() != e.last() {
		return fmt.Errorf("has %d..%d, want %d..%d truncated up to %d", first, r.LastIndex(), e.base.index+1, e.last(), *e.truncated)
	}
	if !reflect.DeepEqual(r.Meta(), e.meta) {
		return fmt.Errorf("has %+v, want %+v", r.Meta(), e.meta)
	}
	for i := first - 1; i <= e.last(); i++ {
		if term, ok := r.Term(i); !ok || term != e.term(i) {
			return fmt.Errorf("entry %d has term %d, %v; want %d", i, term, ok, e.term(i))
		}
	}
	got, err := r.Entries(nil, first, e.last()+1, math.MaxUint64)
	if err != nil || !slices.EqualFunc(got, e.entries[first-e.base.index-1:], sameEntry) {
		return fmt.Errorf("the entries differ (%v)", err)
	}
	return nil
}

func sameEntry(got []byte, want logged) bool { return bytes.Equal(got, want.data) }

type world map[uint64]expected

func (w world) differs(l *Log) error {
	ranges := l.Ranges()
	if len(ranges) != len(w) {
		return fmt.Errorf("has %d ranges, want %d", len(ranges), len(w))
	}
	for _, r := range ranges {
		e, ok := w[r.ID()]
		if !ok {
			return fmt.Errorf("has range %d", r.ID())
		}
		if err := e.differs(r); err != nil {
			return fmt.Errorf("range %d: %w", r.ID(), err)
		}
	}
	return nil
}

// model drives a Log at random. Before every operation on a file it cuts the
// power to a copy of the disk and checks what is recovered, and in the middle
// of Maintain and Flush it goes on changing ranges.
type model struct {
	t       *testing.T
	rnd     *rand.Rand
	disk    *vfs.MemFS
	log     *Log
	batches [2]*Batch
	term    uint64

	// memory has every change. possible has the world after each Write, from
	// the last one that was acknowledged.
	memory   world
	possible []world
	sequence uint64

	// background is set while Maintain or Flush runs, and busy inside the hook.
	background, busy bool
	crashes          int
	sawReuse         bool
	// alone has most frames marked.
	alone bool
	// cutting has power cuts just before a sync, and cut is the disk as one left it.
	cutting       bool
	cut           *vfs.MemFS
	afterCut      world
	sequenceAtCut uint64
}

const (
	modelDir    = "data/log"
	modelMark   = modelDir + "/mark"
	lendingDir  = "lent"
	modelRanges = 8
)

func (m *model) open() {
	options := Options{SegmentBytes: 16 << 10, Seed: m.rnd.Uint64(), Synced: func(seq uint64) { m.sequence = seq }}
	if options.MarkPath = modelMark; m.alone {
		options.Alone = func() bool { return m.rnd.IntN(4) > 0 }
	}
	if m.cutting {
		options.SegmentBytes = 64 << 10
	}
	var err error
	if m.log, err = Open(errorfs.Wrap(m.disk, errorfs.InjectorFunc(m.hook)), modelDir, options); err != nil {
		m.t.Fatal(err)
	}
	m.batches = [2]*Batch{m.log.NewBatch(), m.log.NewBatch()}
}

func (m *model) hook(op errorfs.Op) error {
	if m.busy {
		return nil
	}
	m.busy = true
	defer func() { m.busy = false }()
	m.sawReuse = m.sawReuse || op.Kind == errorfs.OpRename && m.background
	if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		m.recovered(m.crash())
	}
	if m.cutting && m.background && m.cut == nil && op.Kind == errorfs.OpFileSyncData && m.rnd.IntN(20) == 0 {
		m.cut = m.crash()
		m.afterCut = m.recovered(m.cut.CrashClone(vfs.CrashCloneCfg{}))
		m.sequenceAtCut = m.sequence
	}
	for m.background && m.rnd.IntN(3) == 0 {
		m.change()
	}
	return nil
}

// crash returns the disk as a power cut might leave it: with any of the unsynced
// sectors, creations and removals. CrashClone alone would undo every removal,
// and its draws follow map order, so that a seed would not replay.
func (m *model) crash() *vfs.MemFS {
	m.crashes++
	after := m.disk.CrashClone(vfs.CrashCloneCfg{})
	synced, err := after.List(modelDir)
	if err != nil {
		return after
	}
	current, _ := m.disk.List(modelDir)
	luck := m.rnd.IntN(9)
	survives := func() bool { return m.rnd.IntN(8) < luck }
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(synced, current...)))) {
		path := after.PathJoin(modelDir, name)
		old, missing := after.UnsafeGetFileDataBuffer(path)
		now, removed := m.disk.UnsafeGetFileDataBuffer(path)
		switch {
		case removed != nil && survives():
			must(m.t, after.Remove(path))
		case removed != nil, missing != nil && !survives(), missing == nil && bytes.Equal(old, now):
		default:
			file, err := after.OpenReadWrite(path, writeCategory)
			must(m.t, err)
			if missing != nil {
				_, err = file.Write(m.syncedContent(path))
				must(m.t, err)
			}
			for at := 0; at < len(now); at += 512 {
				if survives() {
					_, err = file.WriteAt(now[at:min(at+512, len(now))], int64(at))
					must(m.t, err)
				}
			}
			must(m.t, file.Sync())
		}
	}
	m.syncDir(after, modelDir)
	return after
}

// syncedContent returns what is durable of a file whose name is not, by lending
// it a name that is.
func (m *model) syncedContent(path string) []byte {
	lent := m.disk.PathJoin(lendingDir, "file")
	must(m.t, m.disk.Link(path, lent))
	m.syncDir(m.disk, lendingDir)
	data, err := m.disk.CrashClone(vfs.CrashCloneCfg{}).UnsafeGetFileDataBuffer(lent)
	must(m.t, err)
	must(m.t, m.disk.Remove(lent))
	m.syncDir(m.disk, lendingDir)
	return data
}

func (m *model) syncDir(disk *vfs.MemFS, path string) {
	dir, err := disk.OpenDir(path)
	must(m.t, err)
	must(m.t, dir.Sync())
}

// recovered opens a crashed disk, which must hold one of the possible worlds.
func (m *model) recovered(disk *vfs.MemFS) world {
	l, err := Open(disk, modelDir, Options{SegmentBytes: 4 << 10, MarkPath: modelMark})
	if err != nil {
		m.t.Fatalf("crash %d: %v", m.crashes, err)
	}
	defer l.Close()
	if l.Sequence() < m.sequence {
		m.t.Fatalf("crash %d: the sequence went back from %d to %d", m.crashes, m.sequence, l.Sequence())
	}
	var reasons []error
	for _, w := range slices.Backward(m.possible) {
		if err = w.differs(l); err == nil {
			return w
		}
		reasons = append(reasons, err)
	}
	m.t.Fatalf("crash %d: what was recovered was never written: %q", m.crashes, reasons)
	return nil
}

// restart goes on from a crashed disk, torn frames and all.
func (m *model) restart(disk *vfs.MemFS, w world) {
	m.disk, m.possible, m.memory = disk, []world{w}, maps.Clone(w)
	m.open()
	for _, r := range m.log.Ranges() {
		*w[r.ID()].truncated = r.FirstIndex() - 1
	}
}

func (m *model) write(which uint64) {
	w := maps.Clone(m.possible[len(m.possible)-1])
	for id := which; id < modelRanges; id += 2 {
		if e, ok := m.memory[id]; ok {
			w[id] = e
		} else {
			delete(w, id)
		}
	}
	m.possible = append(m.possible, w)
	m.log.Write(m.batches[which], func() { m.possible = m.possible[1:] })
}

func (m *model) change() {
	id := m.rnd.Uint64N(1 + m.rnd.Uint64N(modelRanges)) // Some ranges are cold.
	r, b := m.log.Range(id), m.batches[id%2]
	e, exists := m.memory[id]
	if !exists {
		e.truncated = new(uint64)
	}
	switch n := m.rnd.IntN(100); {
	case n < 35:
		m.append(b, r, &e)
	case n < 45:
		e.meta.Commit = m.rnd.Uint64N(1000)
		b.SetMeta(r, e.meta)
	case n < 48:
		e.meta = Meta{1, m.term, 3, 4, m.rnd.Uint64(), fmt.Append(nil, "key", m.rnd.IntN(3))}
		b.SetMeta(r, e.meta)
	case n < 49:
		e.base, e.entries = entryID{m.rnd.Uint64N(e.last() + 10), m.term}, nil
		e.truncated = new(e.base.index)
		b.Reset(r, e.base.index, e.base.term)
	case n < 50:
		b.Drop(r)
		delete(m.memory, id)
		return
	case n < 58:
		*e.truncated += m.rnd.Uint64N(e.last() - *e.truncated + 1)
		r.Truncate(*e.truncated)
		return
	case n < 72:
		r.Release(e.last() - min(e.last(), m.rnd.Uint64N(3)))
		return
	default:
		m.write(id % 2)
		return
	}
	m.memory[id] = e
}

func (m *model) append(b *Batch, r *Range, e *expected) {
	keep := e.last()
	if m.rnd.IntN(6) == 0 {
		keep -= m.rnd.Uint64N(min(keep-*e.truncated, 5) + 1)
		m.term++
	}
	e.entries = slices.Clone(e.entries[:keep-e.base.index])
	for range 1 + m.rnd.IntN(4) {
		m.term += uint64(m.rnd.IntN(20) / 19)
		data := make([]byte, m.rnd.IntN(1<<m.rnd.IntN(14)))
		for i := range data {
			data[i] = byte(i) + byte(m.term+e.last())
		}
		e.entries = append(e.entries, logged{m.term, data})
	}
	for keep < e.last() {
		first, term, run := keep+1, e.term(keep+1), [][]byte(nil)
		for ; keep < e.last() && e.term(keep+1) == term; keep++ {
			run = append(run, e.entries[keep-e.base.index].data)
		}
		b.Append(r, first, term, run...)
	}
}

func (m *model) inBackground(work func() error) {
	m.background = true
	defer func() { m.background = false }()
	if err := work(); err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) step() {
	switch n := m.rnd.IntN(400); {
	case n < 25:
		m.inBackground(m.log.Flush)
	case n < 45:
		m.inBackground(m.log.Maintain)
	case n < 55:
		if err := m.memory.differs(m.log); err != nil {
			m.t.Fatalf("in memory: %v", err)
		}
	case n < 59 && m.cutting:
		if cut := m.cut; cut != nil {
			m.cut, m.sequence = nil, m.sequenceAtCut
			m.restart(cut, m.afterCut)
			must(m.t, m.log.Adopt())
		}
	case n < 59:
		m.crashInFlush()
	default:
		m.change()
	}
}

// crashInFlush restarts from a power cut between a frame's write and its sync.
func (m *model) crashInFlush() {
	m.write(0)
	m.write(1)
	m.log.mu.Lock()
	f := m.log.queued
	if len(f.bytes) > 0 {
		s := m.log.segmentFor(f)
		seal(f.bytes, s.number, f.position, m.log.Sequence()+1)
		if _, err := s.file.WriteAt(f.bytes, int64(f.position-s.start)); err != nil {
			m.t.Fatal(err)
		}
	}
	m.log.mu.Unlock()
	disk := m.crash()
	m.restart(disk, m.recovered(disk.CrashClone(vfs.CrashCloneCfg{})))
}

var seeds = flag.Uint64("seeds", 8, "how many random histories to test")

func TestCrashAtEveryFileOperation(t *testing.T) { crashAtEveryFileOperation(t, *seeds, false) }

func TestCrashAtEveryFileOperationAndBeforeSyncs(t *testing.T) {
	crashAtEveryFileOperation(t, *seeds/4, true)
}

func crashAtEveryFileOperation(t *testing.T, seeds uint64, cutting bool) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{t: t, rnd: rand.New(rand.NewPCG(seed, 0)), term: 1, alone: seed%8 >= 6, cutting: cutting}
			disk := vfs.NewCrashableMem()
			must(t, disk.MkdirAll(lendingDir, 0o755))
			m.syncDir(disk, "")
			m.restart(disk, world{})
			for range 2500 {
				m.step()
			}
			if !m.sawReuse {
				t.Error("no segment was recycled")
			}
			t.Logf("%d crashes", m.crashes)
		})
	}
}
