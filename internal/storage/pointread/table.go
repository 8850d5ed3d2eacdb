package pointread

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/seamkv/seam/internal/storage/pagecache"
)

// maxKeptBlock is the largest block in a table that is kept open, which then keeps
// the last ones that it read.
const maxKeptBlock = 32 << 10

var errNotPlain = errors.New("pointread: a table that only Pebble should read")

// tableFile is an open table, with its filter and its index in memory.
type tableFile struct {
	config *TablesConfig
	filter []byte

	mu      sync.Mutex
	it      sstable.Iterator
	buffers block.BufferPool
	lookup  *Lookup // the one that has the iterator

	reader      *sstable.Reader
	filterBlock block.BufferHandle
	size        int64
	// release gives that much memory back to Pebble's cache.
	release func()
}

var errWouldWait = errors.New("pointread: a block is not in memory")

// lookupFile reads as the table's present lookup asks.
type lookupFile struct {
	vfs.File
	t *tableFile
}

func (f lookupFile) ReadAt(p []byte, offset int64) (int, error) {
	l := f.t.lookup
	if l == nil {
		return f.File.ReadAt(p, offset)
	}
	cached, err := pagecache.Read(f.File, p, offset, !l.NoWait)
	if l.Cold = l.Cold || !cached; !cached && l.NoWait {
		err = errWouldWait
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// openTable returns nil for a table that is not plain, or that cannot be read. If
// that is because of damage, Pebble will say so when it is asked instead.
func openTable(c *TablesConfig, info pebble.SSTableInfo) *tableFile {
	f, err := c.FS.Open(c.FS.PathJoin(c.Dir, info.BackingSSTNum.String()+".sst"), vfs.RandomReadsOption)
	if err != nil {
		return nil
	}
	t := &tableFile{config: c}
	readable, err := sstable.NewSimpleReadable(lookupFile{f, t})
	if err == nil {
		t.reader, err = sstable.NewReader(context.Background(), readable, c.Options.MakeReaderOptions())
	}
	if err != nil {
		_ = f.Close() // it was only read
		return nil
	}
	t.buffers.Init(4)
	if err := t.load(); err != nil {
		t.close()
		return nil
	}
	t.release = c.Options.Cache.Reserve(int(t.size))
	return t
}

func (t *tableFile) load() error {
	ctx, r := context.Background(), t.reader
	if r.Attributes.Has(sstable.AttributeRangeDels) || r.Attributes.Has(sstable.AttributeTwoLevelIndex) {
		return errNotPlain
	}
	layout, err := r.Layout()
	if err != nil {
		return err
	}
	var largest uint64
	for _, h := range layout.Data {
		largest = max(largest, h.Length)
	}
	for _, h := range layout.ValueBlock {
		largest = max(largest, h.Length)
	}
	if largest > maxKeptBlock || len(layout.Filter) != 1 || layout.Filter[0].Name != "fullfilter."+t.filterPolicy().Name() {
		return errNotPlain
	}
	properties, err := r.ReadPropertiesBlock(ctx, nil)
	if err != nil {
		return err
	}
	t.filterBlock, err = r.BlockReader().Read(ctx, block.NoReadEnv, nil, layout.Filter[0].Handle, blockkind.Filter,
		func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return err
	}
	t.filter = t.filterBlock.BlockData()
	t.size = int64(len(t.filter)) + int64(properties.IndexSize+4*largest)
	t.it, err = r.NewPointIter(ctx, sstable.IterOptions{
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		Env:                  sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &t.buffers}},
		ReaderProvider:       sstable.MakeTrivialReaderProvider(r),
	})
	return err
}

func (t *tableFile) memory() int64 {
	if t == nil {
		return 0
	}
	return t.size
}

func (t *tableFile) close() {
	if t == nil {
		return
	}
	if t.it != nil {
		_ = t.it.Close() // an error has been met, and has made a lookup decline
	}
	t.filterBlock.Release()
	t.buffers.Release()
	_ = t.reader.Close()
	if t.release != nil {
		t.release()
	}
}

func (t *tableFile) filterPolicy() pebble.FilterPolicy {
	return t.config.Options.Levels[0].FilterPolicy
}

func (t *tableFile) mayHave(prefix []byte) bool {
	return t.filterPolicy().MayContain(pebble.TableFilter, t.filter, prefix)
}

// seek returns the timestamp of the table's first entry for f's target, or 0, and
// whether that is a version. If so, and it is later than best, f has its bytes.
func (t *table) seek(f *Lookup, prefix []byte, best int64) (ts int64, plain bool, err error) {
	if !f.NoWait {
		t.mu.Lock()
	} else if !t.mu.TryLock() {
		return 0, false, errWouldWait
	}
	defer t.mu.Unlock()
	t.lookup = f
	kv := t.it.SeekGE(f.Target, 0)
	if kv == nil {
		return 0, false, t.it.Error()
	}
	stored := kv.K.UserKey
	if len(stored) != len(f.Target) || !bytes.HasPrefix(stored, prefix) {
		return 0, false, nil
	}
	if bytes.Compare(stored, t.first) < 0 || bytes.Compare(stored, t.last) >= 0 && t.partial {
		return 0, false, errNotPlain
	}
	ts, plain = t.config.TimestampOf(stored), kv.Kind() == pebble.InternalKeyKindSet || kv.Kind() == pebble.InternalKeyKindSetWithDelete
	if plain && ts > best {
		var value []byte
		value, _, err = kv.Value(nil)
		f.Found = append(f.Found[:0], value...)
	}
	return ts, plain, err
}
