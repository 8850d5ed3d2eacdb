package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A burden is sound requests that cost the node far more than they cost to send. So many
// connections send batch after batch, and read their answers.
type burden struct {
	name        string
	connections int
	batch       func() *seampb.RequestBatch
}

var burdens = []burden{
	{"questions", 8, func() *seampb.RequestBatch {
		return &seampb.RequestBatch{Questions: slices.Repeat([]*seampb.Question{{Range: 1}}, 100_000)}
	}},
	{"writes of many conditions", 2, func() *seampb.RequestBatch {
		fence := &seampb.Read{Shape: seampb.Read_BOUNDS, Fix: &seampb.Fix{Step: seampb.Fix_FENCE, Fence: 1, Hold: int64(time.Second)}}
		write := writeOf("large/conditional", &seampb.Mutation{Conditions: slices.Repeat([]*seampb.Condition{{}}, 1024)})
		return &seampb.RequestBatch{Requests: append(slices.Repeat([]*seampb.Request{write}, 20), &seampb.Request{Read: fence})}
	}},
	{"locks of many keys", 2, func() *seampb.RequestBatch { return locksOf(60_000, 0) }},
	{"many locks of some keys", 2, func() *seampb.RequestBatch { return locksOf(1000, 0) }},
	{"commits with many unfinished batches", 2, func() *seampb.RequestBatch {
		batch := locksOf(0, 0)
		step := batch.Requests[0].Write.Step
		step.Kind, step.Batch, step.Unfinished = seampb.SessionStep_COMMIT, 2, slices.Repeat([]uint64{1}, 60_000)
		return batch
	}},
	{"listings of many locks", 4, func() *seampb.RequestBatch { return listingsOf(1) }},
	{"slow scans among large writes", 2, func() *seampb.RequestBatch {
		put := writeOf(fmt.Sprint("large/scanned/", rand.IntN(32)), &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: make([]byte, 1<<20)})
		scan := &seampb.Request{Read: &seampb.Read{Mode: seampb.Read_RECENT, Shape: seampb.Read_DIGEST}}
		return &seampb.RequestBatch{Requests: append(slices.Repeat([]*seampb.Request{scan}, 200), put)}
	}},
	{"slow scans after a small write", 1, func() *seampb.RequestBatch {
		put := writeOf("large/scanned/small", &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: make([]byte, 30<<10)})
		scan := &seampb.Request{Read: &seampb.Read{Mode: seampb.Read_RECENT, Shape: seampb.Read_DIGEST}}
		return &seampb.RequestBatch{Requests: append(slices.Repeat([]*seampb.Request{scan}, 2000), put)}
	}},
}

// A lock with no coordinator lasts only 150 ms, so it takes steps this large to keep a range as full of them as it may be.
var fullListings = burden{"listings of a range that is full of locks", 4, func() *seampb.RequestBatch { return listingsOf(256) }}

func listingsOf(newLocks int) *seampb.RequestBatch {
	list := &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_LOCKS}}
	return &seampb.RequestBatch{Requests: append(locksOf(newLocks, 4000).Requests, list, list, list)}
}

func writeOf(key string, m *seampb.Mutation) *seampb.Request {
	return &seampb.Request{Write: &seampb.Write{Key: []byte(key), Mutation: m, Nonce: rand.Uint64() | 1, Born: time.Now().UnixNano()}}
}

// locksOf locks keys of its own, with so many digits, for a session that never commits.
func locksOf(keys, digits int) *seampb.RequestBatch {
	session := &seampb.Session{Home: fmt.Append(nil, "large/held/", rand.Uint64()), Nonce: rand.Uint64() | 1, Opened: 1}
	step := &seampb.SessionStep{Session: session}
	for i := range keys {
		step.Locks = steps.AppendLock(step.Locks, steps.Lock{Extent: steps.Extent{Key: fmt.Appendf(nil, "%s/%0*d", session.Home, max(digits, 5), i)}})
	}
	return &seampb.RequestBatch{Requests: []*seampb.Request{{Write: &seampb.Write{Key: session.Home, Step: step}}}}
}

// costlyScript has one client try to fill a node's memory with requests that break no rule of the connection.
func costlyScript() Script {
	return Script{nodes: 1, direct: true, settings: overloadSettings, play: func(r *run) (failed error) {
		resident := r.watchMemory()
		for _, b := range append(slices.Clip(burdens), fullListings) {
			stop := r.burden(b, plainDialer(r.endpoints[0]))
			err := r.othersAreServed(make([]byte, 100))
			stop()
			most := resident()
			r.measure("%s: the node took %d MiB at most", b.name, most>>20)
			failed = errors.Join(failed, expect(err == nil, "%s: %v", b.name, err), expect(most <= overloadMemory*5/4, "%s made the node exceed node.memory", b.name))
		}
		return failed
	}}
}

// burden returns once the node has had time to feel it, with a function that ends it.
func (r *run) burden(b burden, dials ...dialer) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var senders sync.WaitGroup
	for i := range b.connections * len(dials) {
		senders.Go(func() {
			for ctx.Err() == nil { // the node may well hang up
				b.send(ctx, dials[i%len(dials)])
			}
		})
	}
	_ = sleep(ctx, 4*time.Second)
	return func() { cancel(); senders.Wait() }
}

func (b burden) send(ctx context.Context, dial dialer) {
	conn, err := dial(ctx)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	go io.Copy(io.Discard, conn)
	for out := append([]byte(frame.ClientMagic), frame.ClientVersion); err == nil; out = out[:0] {
		out = frame.Batch.Append(out, b.batch())
		_, err = conn.Write(out)
	}
}
