package raftgroup

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/raftlog"
)

// idle is a worker and a replica that only note what they are asked to do.
type idle struct {
	Host
	Owner
	batch             *raftlog.Batch
	published, timers int
	allowance, awaits int
	leapt             time.Duration
	sent              []*wire.Message
	afterLog          []func()
	links             map[uint64]*Link
	frames            []*wire.Frame
	nextNumber        uint64
}

func (h *idle) Now() time.Duration                      { return time.Second + h.leapt }
func (*idle) LogFloor() bool                            { return true }
func (*idle) Mono() time.Duration                       { return time.Second }
func (*idle) Wall() int64                               { return int64(time.Hour) }
func (*idle) Rand() *rand.Rand                          { return rand.New(rand.NewPCG(1, 1)) }
func (h *idle) SetTimer(*storeenv.Alarm, time.Duration) { h.timers++ }
func (h *idle) LogBatch() *raftlog.Batch                { return h.batch }
func (h *idle) ReplayAllowance() *int                   { return &h.allowance }
func (h *idle) AwaitReplay(*Replicator)                 { h.awaits++ }
func (*idle) Post(func())                               {}
func (*idle) Schedule()                                 {}
func (h *idle) Publish()                                { h.published++ }
func (*idle) CollectIfObsolete()                        {}
func (*idle) Started()                                  {}
func (*idle) Elected()                                  {}
func (*idle) RoleChanged()                              {}
func (*idle) Route() *seampb.Route                      { return nil }
func (*idle) MaySendSnapshot(uint64) bool               { return true }
func (h *idle) AfterLog(then func())                    { h.afterLog = append(h.afterLog, then) }
func (h *idle) NextNumber() *uint64                     { return &h.nextNumber }
func (h *idle) SendFrame(_ *Link, f *wire.Frame)        { h.frames = append(h.frames, f.CloneVT()) }
func (h *idle) PromiseFrame(l *Link, f *wire.Frame)     { h.AfterLog(func() { h.SendFrame(l, f) }) }

// Link leads to boot 0 of a store, in incarnation 1.
func (h *idle) Link(store, _ uint64) *Link {
	if h.links[store] == nil {
		h.links[store] = NewLink(h, Sender{Store: store, Incarnation: 1}, 0, 0)
	}
	return h.links[store]
}

func (*idle) LogCommitLater(*Log)                 {}
func (*idle) AwaitLog()                           {}
func (h *idle) Logged(a Appended)                 { h.AfterLog(a.Durable) }
func (*idle) Draft() *wire.Message                { return new(wire.Message) }
func (h *idle) Answer(to Sender, m *wire.Message) { h.Send(to.Store, m) }

func (h *idle) Send(_ uint64, m *wire.Message) {
	if m.WaitsForLog() {
		h.AfterLog(func() { h.sent = append(h.sent, m) })
	} else {
		h.sent = append(h.sent, m)
	}
}

// sync lets the first n things happen that wait for the log.
func (h *idle) sync(n int) {
	for ; n > 0 && len(h.afterLog) > 0; n-- {
		next := h.afterLog[0]
		h.afterLog = h.afterLog[1:]
		next()
	}
}

// runningGroup returns a range's only voter, before it has campaigned. Its store is
// 1, in incarnation 1.
func runningGroup(t *testing.T) (*Group, *idle) {
	host, defaults, logger := &idle{links: map[uint64]*Link{}, nextNumber: 1}, settings.Default(), slog.New(slog.DiscardHandler)
	log, err := raftlog.Open(vfs.NewMem(), "log", raftlog.Options{SegmentBytes: 16 << 10, Logger: logger})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	host.batch = log.NewBatch()
	env := &storeenv.Env{Store: 1, Incarnation: 1, Log: log, Peers: peers.NewTable(1, 1, 1, host), Directory: directory.New(), Logger: logger}
	env.SetSettings(&defaults)
	env.Cluster = func() *placement.Cluster { return placement.NewCluster(nil) }
	g := &Group{}
	g.Init(env, host, host, new(storeenv.NewAlarm(host, nil)), rangestate.FirstRange)
	g.Create(1, &wire.Introduction{})
	g.BeginInstall(rangestate.Origin, 0)
	g.config.SetState(rangestate.Founded(&seampb.Descriptor{Id: g.rangeID, Members: []*seampb.Member{{Store: 1, Replica: 1}}}, 1))
	g.FinishInstall()
	g.Resume(time.Hour)
	return g, host
}

// leadWith makes the replica a leader, with no election and no entry.
func leadWith(g *Group, followers []*follower) {
	g.elector.lead = g.id
	g.replicator.begin()
	g.replicator.followers = followers
}
