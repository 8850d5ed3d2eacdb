package chaos

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/seamkv/seam/internal/net/frame"
)

// An attack is what so many connections each send, after which they stay open and read nothing.
type attack struct {
	name        string
	connections int
	bytes       func() []byte
}

// A dialer connects to one port of one node.
type dialer func(context.Context) (net.Conn, error)

func plainDialer(addr string) dialer {
	return func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", addr) }
}

const mostMessage = 8<<20 - 1024

var attacks = []attack{
	{"frames of empty requests", 12, func() []byte { return framed(bytes.Repeat([]byte{0x0a, 0}, mostMessage/2), 1) }},
	{"small frames of empty requests", 500, func() []byte { return framed(bytes.Repeat([]byte{0x0a, 0}, 8000), 200) }},
	{"frames that are only announced", 64, func() []byte { return framed(make([]byte, mostMessage), 1)[:32] }},
	{"frames that never end", 100, func() []byte { return framed(make([]byte, mostMessage), 1)[:mostMessage-1] }},
	{"calls that are only announced", 64, func() []byte { return calls("Put", 16, mostMessage, nil) }},
	{"small calls that never end", 100, func() []byte { return calls("Put", 16<<10, 1019, make([]byte, 1000)) }},
	{"large answers that are never read", 100, func() []byte {
		request := append([]byte{0x0a, byte(len(largeKey(0)))}, largeKey(0)...)
		return calls("Range", 1000, len(request), request)
	}},
}

// framed returns what the Go client's connection would carry for a batch that is sent so many times.
func framed(batch []byte, times int) []byte {
	one := frame.Batch.Append(nil, frame.Bytes(batch))
	return append(append([]byte(frame.ClientMagic), frame.ClientVersion), bytes.Repeat(one, times)...)
}

// calls returns n of etcd's, each of which announces a message of some size and sends a body.
func calls(method string, n, size int, body []byte) []byte {
	var out, block bytes.Buffer
	out.WriteString(http2.ClientPreface)
	frames, headers := http2.NewFramer(&out, nil), hpack.NewEncoder(&block)
	_ = frames.WriteSettings() // to memory, as all these writes are
	for i := range uint32(n) {
		block.Reset()
		for _, h := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", "/etcdserverpb.KV/" + method}, {"content-type", "application/grpc"}} {
			_ = headers.WriteField(hpack.HeaderField{Name: h[0], Value: h[1]})
		}
		_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true})
		_ = frames.WriteData(2*i+1, len(body) == size, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(size)), body...))
	}
	return out.Bytes()
}

// hostileScript has one client try to fill a node's memory, or to shut the others out, in one way after another.
func hostileScript() Script {
	return Script{nodes: 1, direct: true, settings: overloadSettings, play: func(r *run) error {
		resident, value := r.watchMemory(), make([]byte, 1<<20)
		_, failed := r.goClients[0].Client.Put(r.ctx, []byte(largeKey(0)), value)
		judge := func(name string, stop func()) {
			err := r.othersAreServed(value[:400<<10])
			stop()
			most := resident()
			r.measure("%s: the node took %d MiB at most", name, most>>20)
			failed = errors.Join(failed, expect(err == nil, "%s: %v", name, err), expect(most <= overloadMemory*5/4, "%s made the node exceed node.memory", name))
		}
		for _, a := range attacks {
			judge(a.name, r.attack(a, plainDialer(r.endpoints[0])))
		}
		r.multiplyCompares()
		judge("transactions that multiply a compare", func() {})
		return failed
	}}
}

// attack returns once the node has had time to take it in, with a function that ends it.
func (r *run) attack(a attack, dial dialer) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var senders sync.WaitGroup
	data := a.bytes()
	for range a.connections {
		senders.Go(func() {
			if conn, err := dial(ctx); err == nil {
				context.AfterFunc(ctx, func() { conn.Close() })
				_, _ = io.Copy(conn, bytes.NewReader(data)) // the node may well hang up
			}
		})
	}
	_ = sleep(ctx, 2*time.Second)
	return func() { cancel(); senders.Wait() }
}

// multiplyCompares sends transactions whose one large compare lies on the way to each of 128 outcomes.
func (r *run) multiplyCompares() {
	const key = "large/compared"
	var branches []clientv3.Op
	for range 7 {
		branches = append(branches, clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version(key), "=", 0)}, []clientv3.Op{clientv3.OpDelete(key)}, nil))
	}
	large := clientv3.Compare(clientv3.Value(key), "=", string(make([]byte, 1500<<10)))
	r.flood(throng{callers: 16, call: func(ctx context.Context, _ int) error {
		return failure(r.etcd[0].kv.Txn(ctx).If(large).Then(branches...).Commit())
	}}, 2*time.Second)
}

// othersAreServed lets each client try for a few seconds, as it would by itself.
func (r *run) othersAreServed(value []byte) error {
	const key = "large/other"
	return errors.Join(
		await(r.ctx, 10*time.Second, func(ctx context.Context) error { return failure(r.goClients[0].Client.Put(ctx, []byte(key), value)) }),
		await(r.ctx, 10*time.Second, func(ctx context.Context) error { return failure(r.etcd[0].kv.Put(ctx, key, string(value))) }),
		await(r.ctx, 10*time.Second, func(ctx context.Context) error { return failure(r.etcd[0].kv.Get(ctx, key)) }),
		r.awaitWhole(),
	)
}
