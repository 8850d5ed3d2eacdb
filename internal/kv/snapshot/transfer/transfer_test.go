package transfer

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/snapshot/staging"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// loop is the Host of both ends, and the Installer. It delivers each message twice.
type loop struct {
	queue     []func()
	step      func(*wire.Transfer)
	largest   int
	installed *wire.SnapshotHeader
}

func (l *loop) Now() time.Duration   { return time.Second }
func (l *loop) Post(fn func())       { l.queue = append(l.queue, fn) }
func (l *loop) Go(work, then func()) { l.queue = append(l.queue, work, then) }

func (l *loop) Send(_ uint64, m *wire.Transfer) {
	l.largest = max(l.largest, m.SizeVT())
	for range 2 {
		sent := m.CloneVT()
		l.Post(func() { l.step(sent) })
	}
}

func (l *loop) Check(_ *wire.SnapshotHeader, done func(error)) { done(nil) }

func (*loop) Compares(*wire.SnapshotHeader) bool { return false }

func (*loop) Witness(*wire.SnapshotHeader, func(Witness)) { panic("no comparison was asked for") }

func (l *loop) Install(h *wire.SnapshotHeader, staged *staging.Snapshot, done func(error)) {
	l.installed = h
	done(staged.Install(keys.Span{}, nil))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestSpanDeletesOfAnySizeTravelInChunks(t *testing.T) {
	const chunkBytes = 16 << 10
	fs := vfs.NewMem()
	engine := must(mvcc.Open(fs, "state", mvcc.Options{}))
	defer engine.Close()
	for _, count := range []int{0, 1, 2, 200} {
		var tombstones mvcc.Tombstones
		for i := range count {
			tombstones = tombstones.Add(keys.Span{Start: bytes.Repeat([]byte{byte(i)}, 4096), End: bytes.Repeat([]byte{255}, 4096)}, int64(1+i))
		}
		l := new(loop)
		s := NewSender(l, SenderOptions{ChunkBytes: chunkBytes, BytesPerSecond: 1 << 30, Logger: slog.New(slog.DiscardHandler)})
		r := NewReceiver(l, must(staging.Open(fs, "staging", engine, 1<<20)), l)
		l.step = func(m *wire.Transfer) {
			s.Step(1, m)
			r.Step(1, m)
		}
		header := &wire.SnapshotHeader{
			RangeState: &wire.RangeState{Incarnations: &wire.Incarnations{}, Range: &seampb.Descriptor{Id: 1, NextReplica: 2, Members: []*seampb.Member{{Store: 1, Replica: 1}}}},
			Progress:   &wire.Progress{Index: 1, Term: 1}, Attachment: tombstones.Encode(),
		}
		s.Offer(Offer{To: 1, Ended: func(bool) {}, Pin: func(pinned func(*wire.SnapshotHeader, *mvcc.View)) {
			pinned(header, must(engine.Pin(keys.Span{}, tombstones)))
		}})
		for ; len(l.queue) > 0; l.queue = l.queue[1:] {
			l.queue[0]()
			s.Tick(0)
		}
		if s.Sent.Load() != 1 || !bytes.Equal(l.installed.Attachment, tombstones.Encode()) || l.largest > chunkBytes+100 {
			t.Errorf("%d span deletes: %d snapshots were installed, and the largest message had %d bytes", count, s.Sent.Load(), l.largest)
		}
	}
}
