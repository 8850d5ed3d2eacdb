package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/buffer"
	"github.com/seamkv/seam/internal/storage/valuefile"
)

// A value file never changes, so deleting versions leaves dead records in it. Gathering frees them:
//
//  1. A tally reads the tables' keys and pointers, and finds how much of each file is alive.
//  2. The live values of the emptiest files are copied to new ones, a piece at a time, in the order of their keys.
//  3. An ingest points those keys at the copies, and takes the files that are now empty off the list.
//
// It looks only at the tables, and never at the buffers over them. Only an ingest changes what the tables hold, and
// step 3 has the flusher's lock. It moves a pointer only if the tables then still have it. So it changes no
// version, and cannot bring back one that was deleted. Nothing else makes a pointer to an old file, so a file that
// was found to have none stays so (R64). The count of deleted bytes only says when a tally is worth its cost.

// An urge is how much trouble the room is worth.
type urge byte

const (
	// The store is busy, its disk has room for as much again, and little of what is dead was deleted by its owner.
	leastUrge urge = iota
	usualUrge
	// It is quiet, and its owner has deleted data, and so expects the room.
	deletedUrge
	// Its disk is nearly full.
	pressedUrge
)

// A tally is due once one part in tallyAt of the store may be dead. A file is emptied if one part in emptiedAt of it is.
var urges = [...]struct{ tallyAt, emptiedAt int64 }{
	leastUrge:   {8, 2},
	usualUrge:   {16, 4},
	deletedUrge: {deletedWorthCompacting, 16},
	pressedUrge: {pressedWorthCompacting, pressedWorthCompacting},
}

const (
	// One part in tallyInRoom of the disk's free space is enough too, if that much would be for deletedUrge.
	tallyInRoom = 8
	// A file is small below one part in smallShare of the usual size. Those are joined once there are fewSmall.
	smallShare, fewSmall = 8, 16
	// Each flush scatters its values over the keys, so a span's come to lie in ever more files. A file is thin if it has
	// under one part in thinShare of each stretch of values that it is in. Thin files are joined as small ones are.
	thinShare, stretchesPerFile = 256, 16
	// So many more files are worth a tally, or an eighth of them all, or as many as the tables that it reads would fill.
	manyFiles = 128
)

// gathering is what the engine knows of its dead values.
type gathering struct {
	e *Engine
	// dead is about how many bytes are. It is seldom too low.
	dead atomic.Int64
	// spared is how many of those the last tally left, which had the urge tallied.
	spared  atomic.Int64
	tallied atomic.Uint32
	// removed is how many were not merely replaced, and have died since then or may have been spared.
	removed atomic.Int64
	// unsure counts the clearings since then whose values were not all counted.
	unsure atomic.Int64
	// files is about how many files it was to leave.
	files atomic.Int64
	// stored is what the steps have of these. The receipts' lock guards it.
	stored []byte

	// mu is held by whoever gathers, and guards the rest.
	mu sync.Mutex
	// written is as Reclaim was last told.
	written int64
	// chosen is the files that the last tally found worth emptying, and are not empty yet. The first round of them are being emptied.
	chosen []*usage
	round  int
}

// noteDeleted comes before the deletion is committed, so that a step which has that has this too.
func (g *gathering) noteDeleted(versionBytes int64, removed bool) {
	if g.dead.Add(versionBytes); removed {
		g.removed.Add(versionBytes)
	}
}

// noteCleared takes what survey found. If that read only a part, the rest may have any amount of values.
func (g *gathering) noteCleared(versionBytes int64, inPart bool) {
	if g.noteDeleted(versionBytes, true); inPart {
		g.unsure.Add(1)
	}
}

// noteUnused is for the files of an ingest that has failed, with that error. It may yet have listed them, so a tally must judge.
func (g *gathering) noteUnused(files []valuefile.Info, err error) error {
	for i := 0; i < len(files) && err != nil; i++ {
		g.noteDeleted(files[i].Size, false)
	}
	return err
}

// store adds the counts to a step if they have changed, since deleted data must leave the disk after a restart too.
func (g *gathering) store(b *pebble.Batch, valueBytes int64) {
	if valueBytes == 0 && g.stored == nil { // an earlier release may yet open the folder
		return
	}
	var room [5*binary.MaxVarintLen64 + 1]byte
	note := append(room[:0], byte(g.tallied.Load()))
	for _, count := range []*atomic.Int64{&g.dead, &g.spared, &g.files, &g.removed, &g.unsure} {
		note = binary.AppendUvarint(note, uint64(count.Load()))
	}
	if !bytes.Equal(note, g.stored) {
		g.stored = append(g.stored[:0], note...)
		_ = b.Set(appendReceiptKey(nil, kindDeadValues, 0), g.stored, nil) // a batch with no index cannot fail
	}
}

func (g *gathering) recall(note []byte) {
	d := decoder{rest: note}
	g.tallied.Store(uint32(d.number()))
	g.dead.Store(d.number())
	g.spared.Store(d.number())
	g.files.Store(d.number())
	g.removed.Store(d.number())
	g.unsure.Store(d.number())
	g.stored = bytes.Clone(note)
}

// runIfDue is told how much the engine has been given in this run.
func (g *gathering) runIfDue(ctx context.Context, written int64) error {
	if g.e.values.Count() == 0 {
		return nil
	}
	all, _ := g.e.space.weighTables()
	tables := all - g.e.values.Bytes()
	g.mu.Lock()
	defer g.mu.Unlock()
	u, quiet := usualUrge, written-g.written <= g.e.opts.MemTableBytes/8
	pressed := g.e.space.lacks(pressedBelow)
	if guess := g.e.opts.MemTableBytes / 8; g.unsure.Load() > 0 { // so a tally comes in the end, and the later the more it costs
		if !quiet && !pressed {
			guess /= 64
		}
		g.noteDeleted(guess, true)
	}
	room := g.e.space.room()
	switch removed := g.removed.Load(); {
	case pressed:
		u = pressedUrge
	case quiet && removed >= all/urges[deletedUrge].tallyAt:
		u = deletedUrge
	case !quiet && removed < all/urges[usualUrge].tallyAt && room > all:
		u = leastUrge
	}
	g.written = written
	dead, files := g.dead.Load()-g.chosenDead(), int64(g.e.values.Count())
	if uint32(u) <= g.tallied.Load() {
		dead -= g.spared.Load()
	}
	enough := max(min(all/urges[u].tallyAt, max(room/tallyInRoom, all/urges[deletedUrge].tallyAt)), g.e.opts.MemTableBytes/256)
	cluttered := len(g.chosen) == 0 && files >= g.files.Load()+max(manyFiles, files/8, tables/g.e.opts.valueFileBytes())
	if min(dead, g.e.values.Bytes()) >= enough || cluttered {
		if err := g.choose(ctx, u); err != nil {
			return err
		}
	}
	return g.emptyChosen(ctx)
}

// Gather frees the room of dead values now, as Reclaim does on a disk that is nearly full.
func (e *Engine) Gather(ctx context.Context) error {
	e.gathering.mu.Lock()
	defer e.gathering.mu.Unlock()
	if err := e.gathering.choose(ctx, pressedUrge); err != nil {
		return err
	}
	return e.gathering.emptyChosen(ctx)
}

func (g *gathering) stretchBytes() int64 { return g.e.opts.valueFileBytes() / stretchesPerFile }

// standsAlone is false for a file that is small or thin.
func (g *gathering) standsAlone(f *usage) bool {
	return f.Size >= g.e.opts.valueFileBytes()/smallShare && f.live*thinShare >= f.stretches*g.stretchBytes()
}

// A usage is what a tally found of a file. Its pointers are from first through last, which are stored keys.
type usage struct {
	valuefile.Info
	live        int64
	first, last []byte
	// It has values in so many stretches, of which the last has that number.
	stretches, stretch int64
}

func (u *usage) dead() int64 { return u.Size - u.live }

// choose takes a tally, and lists the files to empty. Damage would only be met again, so that counts as a tally too.
func (g *gathering) choose(ctx context.Context, u urge) error {
	counted, removed := g.dead.Load(), g.removed.Swap(0)
	g.unsure.Store(0)
	if err := g.e.flush(); err != nil { // for the deletions
		return err
	}
	files, err := g.tally(ctx)
	if err != nil && !pebble.IsCorruptionError(err) {
		return err
	}
	var spared, copied int64
	g.chosen, g.round = nil, 0
	joined := len(slices.DeleteFunc(slices.Clone(files), g.standsAlone)) >= fewSmall
	for _, f := range files {
		if f.dead()*urges[u].emptiedAt < f.Size && (!joined || g.standsAlone(f)) {
			spared += f.dead()
		} else {
			g.chosen, copied = append(g.chosen, f), copied+f.live
		}
	}
	g.files.Store(int64(g.e.values.Count()-len(g.chosen)) + copied/g.e.opts.valueFileBytes())
	// The emptiest come first, as they make room for the rest.
	slices.SortStableFunc(g.chosen, func(a, b *usage) int {
		return cmp.Compare(float64(a.live)/float64(a.Size), float64(b.live)/float64(b.Size))
	})
	g.dead.Add(spared + g.chosenDead() - counted)
	if g.spared.Store(spared); u < deletedUrge { // their owner still expects that room once the store is quiet
		g.removed.Add(min(removed, spared))
	}
	g.tallied.Store(uint32(u))
	return err
}

func (g *gathering) chosenDead() (dead int64) {
	for _, f := range g.chosen {
		dead += f.dead()
	}
	return dead
}

// emptyChosen goes on for as long as it takes nothing that compactions need. The next Reclaim does the rest.
func (g *gathering) emptyChosen(ctx context.Context) error {
	var moves buffer.Changes
	for len(g.chosen) > 0 && (g.chosen[0].live == 0 || g.mayCopy()) {
		if g.round = g.roomFor(g.chosen, g.round); g.round == 0 {
			g.e.space.ballast.needed.Store(true)
			return nil
		}
		if err := g.emptyPiece(ctx, &moves); err != nil {
			if g.round = 0; pebble.IsCorruptionError(err) {
				g.spared.Add(g.chosenDead())
				g.chosen = nil
			}
			return err
		}
	}
	return nil
}

// mayCopy is false while level 0 is deep, or the disk would fill with files that only wait for their readers.
func (g *gathering) mayCopy() bool {
	g.e.values.Tidy()
	return g.e.sublevels() < behindSublevels && !(g.e.values.RetiredBytes() > g.e.opts.valueFileBytes() && g.e.space.lacks(pressedBelow+1))
}

// roomFor returns how many of some files to empty together. All their copies may be made before any of them is removed.
// Others take room too, so a round that has begun goes on only while there is enough for its next piece and as much again.
func (g *gathering) roomFor(files []*usage, begun int) (n int) {
	g.e.space.reclaiming.Add(1)
	defer g.e.space.reclaiming.Add(-1)
	room := g.e.space.room()
	if begun > 0 && room >= 2*g.e.opts.valueFileBytes() {
		return begun
	} else if files[0].live > max(room, 0) {
		return 0
	}
	for room /= piecesPerRoom; n < len(files) && (files[n].live == 0) == (files[0].live == 0); n++ {
		if room -= files[n].live; n > 0 && files[n].live > 0 && room < 0 {
			break
		}
	}
	return n
}

// stepsPerReader is soon enough for a reader that has had to fall back on Pebble to be replaced.
const stepsPerReader = 1 << 16

// readTables gives fn a reader of the tables between two stored keys. That has every ingest that has ended, even in an error.
func readTables(e *Engine, from, end []byte, fn func(entries)) error {
	e.tables.Refresh(e.db)
	merge := e.tables.NewMerge()
	defer merge.Close()
	it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: end})
	if err != nil {
		return err
	}
	merge.Start(it, end)
	fn(merge)
	return cmp.Or(it.Close(), e.err())
}

// eachPointer calls fn for those in the tables from a stored key on, until that returns false or it has passed
// a piece's worth of entries. It returns the key to go on from, or nil at the end.
func (g *gathering) eachPointer(from, end []byte, fn func(stored []byte, p valuefile.Pointer) (more bool)) (next []byte, err error) {
	next = from
	for steps, more := g.e.opts.MemTableBytes/16, true; next != nil && more && steps > 0 && err == nil; {
		var unread error
		err = readTables(g.e, next, end, func(it entries) {
			ok := it.SeekGE(next)
			for until := max(steps-stepsPerReader, 0); ok && more && steps > until && unread == nil; ok, steps = it.Next(), steps-1 {
				var value []byte
				value, unread = it.ValueAndErr()
				if p, ok := pointerIn(it.Key(), value); ok {
					more = fn(it.Key(), p)
				}
			}
			if next = nil; ok {
				next = bytes.Clone(it.Key())
			}
		})
		err = cmp.Or(err, unread)
	}
	return next, err
}

// tally may count pointers that are deleted while it runs, but misses none.
func (g *gathering) tally(ctx context.Context) (files []*usage, err error) {
	byNumber := map[uint32]*usage{}
	g.e.flusher.mu.Lock() // or a file might be in use ahead of its pointers
	for _, info := range g.e.values.InUse() {
		files = append(files, &usage{Info: info})
		byNumber[info.Number] = files[len(files)-1]
	}
	g.e.flusher.mu.Unlock()
	var passed int64
	for from, stretchBytes := []byte{dataPrefix}, g.stretchBytes(); from != nil; {
		from, err = g.eachPointer(from, []byte{dataPrefix + 1}, func(stored []byte, p valuefile.Pointer) bool {
			if f := byNumber[p.File]; f != nil {
				if f.live == 0 {
					f.first = bytes.Clone(stored)
				}
				if passed += p.RecordBytes(); f.live == 0 || passed >= (f.stretch+1)*stretchBytes {
					f.stretches, f.stretch = f.stretches+1, passed/stretchBytes
				}
				f.live, f.last = f.live+p.RecordBytes(), append(f.last[:0], stored...)
			}
			return true
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// emptyPiece moves the next live values of the round's files, and retires those that it has passed the last of.
func (g *gathering) emptyPiece(ctx context.Context, scratch *buffer.Changes) (err error) {
	scratch.Reset(math.MaxInt)
	p := &piece{e: g.e, copies: g.e.values.NewWriter(), moves: scratch}
	defer p.discard()
	byNumber, first, last := map[uint32]*usage{}, g.chosen[0].first, g.chosen[0].last
	for _, f := range g.chosen[:g.round] {
		byNumber[f.Number], first, last = f, lesser(first, f.first), greater(last, f.last)
	}
	var next []byte
	if last != nil {
		next, err = p.copyFrom(first, append(bytes.Clone(last), 0), byNumber)
	}
	passed := func(f *usage) bool {
		return byNumber[f.Number] != nil && (next == nil || bytes.Compare(f.last, next) < 0)
	}
	var freed int64
	for _, f := range g.chosen[:g.round] {
		if passed(f) {
			p.emptied, freed = append(p.emptied, f.Info), freed+f.dead()
		}
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	} else if err := p.commit(); err != nil {
		return err
	}
	g.chosen, g.round = slices.DeleteFunc(g.chosen, passed), g.round-len(p.emptied)
	for _, f := range g.chosen[:g.round] {
		f.first = greater(f.first, next)
	}
	g.dead.Add(-freed)
	return nil
}

// A piece is the copies that one ingest puts in use.
type piece struct {
	e *Engine
	// copies is nil once the tables may point to them.
	copies *valuefile.Writer
	// Each of moves has a stored key, and its pointer before and after.
	moves *buffer.Changes
	// ingests is how many there had been before the old pointers were last read.
	ingests uint64
	emptied []valuefile.Info
	paths   []string
}

func (p *piece) ingestsNow() uint64 {
	defer p.e.lockFlusher()()
	return p.e.receipts.ingests
}

func (p *piece) copyFrom(from, end []byte, files map[uint32]*usage) (next []byte, err error) {
	p.ingests = p.ingestsNow()
	r := p.e.values.NewReader() // it needs no hold, since nobody else retires files
	defer r.Close()
	var pointers []byte
	left := p.e.opts.valueFileBytes()
	next, failure := p.e.gathering.eachPointer(from, end, func(stored []byte, old valuefile.Pointer) bool {
		if files[old.File] == nil {
			return true
		}
		var value []byte
		var moved valuefile.Pointer
		if value, err = r.Stored(stored, old); err == nil {
			moved, err = p.copies.Copy(stored, value, old)
		}
		pointers = moved.Append(old.Append(pointers[:0]))
		p.moves.Add(buffer.Set, 0, stored, pointers)
		left -= old.RecordBytes()
		return err == nil && left > 0 && int64(p.moves.Size()) < p.e.opts.valueFileBytes()/2
	})
	return next, cmp.Or(err, failure)
}

// A recheck may take seconds, and commits wait if flushes do for that long. So it has that many tries before it takes the flusher's lock.
const rechecksAhead = 3

func (p *piece) commit() error {
	e := p.e
	added, err := p.copies.Finish()
	if err != nil || len(added)+len(p.emptied) == 0 {
		return err
	}
	for range rechecksAhead {
		if err := p.recheck(p.ingestsNow()); err != nil {
			return err
		}
	}
	defer e.lockFlusher()()
	if err := cmp.Or(e.err(), p.recheck(e.receipts.ingests)); err != nil {
		return err
	}
	defer p.removeTables()
	if err := errors.Join(p.writePointers(), p.writeList(added)); err != nil {
		return err
	}
	p.copies = nil
	e.values.Add(added)
	if err := e.ingest(p.paths, keys.Span{}, e.receipts.unflushed); err != nil {
		return e.gathering.noteUnused(added, err)
	}
	e.values.Retire(p.emptied)
	e.values.Tidy()
	return nil
}

func (p *piece) move(c *buffer.Change) (stored, old, moved []byte) {
	pointers := p.moves.Value(c)
	return p.moves.Key(c), pointers[:len(pointers)/2], pointers[len(pointers)/2:]
}

// recheck keeps only the moves whose old pointers the tables still have, after so many ingests.
func (p *piece) recheck(ingests uint64) error {
	if p.ingests == ingests || len(p.moves.List) == 0 {
		return nil
	}
	p.ingests = ingests
	var unread error
	first := p.moves.Key(&p.moves.List[0])
	err := readTables(p.e, first, []byte{dataPrefix + 1}, func(it entries) {
		ok, kept := it.SeekGE(first), p.moves.List[:0]
		for i := 0; i < len(p.moves.List) && ok && unread == nil; i++ {
			stored, old, _ := p.move(&p.moves.List[i])
			var value []byte
			if ok = advanceTo(it, stored); ok {
				value, unread = it.ValueAndErr()
			}
			if ok && bytes.Equal(it.Key(), stored) && bytes.Equal(value, old) {
				kept = append(kept, p.moves.List[i])
			}
		}
		p.moves.List = kept
	})
	return cmp.Or(err, unread)
}

func (p *piece) writePointers() error {
	if len(p.moves.List) == 0 {
		return nil
	}
	table, err := p.createTable()
	if err != nil {
		return err
	}
	for i := 0; i < len(p.moves.List) && err == nil; i++ {
		stored, _, moved := p.move(&p.moves.List[i])
		err = table.Set(stored, moved)
	}
	return errors.Join(err, table.Close())
}

func (p *piece) writeList(added []valuefile.Info) error {
	table, err := p.createTable()
	if err != nil {
		return err
	}
	return errors.Join(listValueFiles(table, added, p.emptied), p.e.receipts.writeForIngest(table, p.e.receipts.unflushed), table.Close(),
		readBefore(p.e.db, []byte{valuesPrefix}))
}

func (p *piece) createTable() (*sstable.Writer, error) {
	p.paths = append(p.paths, p.e.newTablePath(len(p.paths)))
	return p.e.createTable(p.paths[len(p.paths)-1])
}

func (p *piece) removeTables() {
	for _, path := range p.paths {
		_ = p.e.disk.Remove(path) // an ingest has, or the next Open tries again
	}
}

func (p *piece) discard() {
	if p.copies != nil {
		_ = p.copies.Discard() // they cost only room
	}
}
