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
	{"holds of many steps", 2, func() *seampb.RequestBatch { return prepareOf(60_000) }},
	{"many holds of some steps", 2, func() *seampb.RequestBatch { return prepareOf(1000) }},
	{"closes of many attempts", 2, func() *seampb.RequestBatch {
		r := writeOf("large/closed", &seampb.Mutation{})
		r.Write.Txn = &seampb.TxnCommand{Kind: seampb.TxnCommand_CLOSE, Closed: slices.Repeat([]*seampb.Attempt{{}}, 60_000)}
		return &seampb.RequestBatch{Requests: []*seampb.Request{r}}
	}},
	{"listings of many holds", 4, func() *seampb.RequestBatch {
		batch := prepareOf(1)
		w := batch.Requests[0].Write
		w.Key = fmt.Appendf(nil, "large/listed/%04000d", rand.Uint64())
		w.Txn.Home, w.Txn.Legs[0].Key = w.Key, w.Key
		list := &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_HOLDS}}
		return &seampb.RequestBatch{Requests: append(batch.Requests, list, list, list)}
	}},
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

func writeOf(key string, m *seampb.Mutation) *seampb.Request {
	return &seampb.Request{Write: &seampb.Write{Key: []byte(key), Mutation: m, Nonce: rand.Uint64() | 1, Born: time.Now().UnixNano()}}
}

// prepareOf holds a key of its own for as long as it may, and is never committed.
func prepareOf(steps int) *seampb.RequestBatch {
	r := writeOf(fmt.Sprint("large/held/", rand.Uint64()), &seampb.Mutation{})
	leg := &seampb.Leg{Key: r.Write.Key, Writes: slices.Repeat([]*seampb.LegWrite{{Kind: seampb.Step_PUT}}, steps)}
	r.Write.Txn = &seampb.TxnCommand{Legs: []*seampb.Leg{leg}, Home: leg.Key, Patience: int64(time.Minute)}
	return &seampb.RequestBatch{Requests: []*seampb.Request{r}}
}

// costlyScript has one client try to fill a node's memory with requests that break no rule of the connection.
func costlyScript() Script {
	return Script{nodes: 1, direct: true, settings: overloadSettings, play: func(r *run) (failed error) {
		resident := r.watchMemory()
		for _, b := range burdens {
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
