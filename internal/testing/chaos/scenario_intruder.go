package chaos

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
)

// An intruder has a client's certificate for two prefixes, and means harm to the other clients.
type intruder struct {
	*run
	secure *tls.Config
	// near is the prefix that lies just before the others' keys, so that it mostly shares a
	// range with some. The other is "large/".
	near string
	// conns has a gRPC connection to each node.
	conns []*etcdAPI
	// victim is the node that is attacked, in those ways that need no leader.
	victim *local.Node
}

func (r *run) newIntruder() (_ *intruder, err error) {
	in := &intruder{run: r, near: strings.TrimSuffix(r.prefix, "/") + "./"}
	if in.secure, err = r.issue(certs.Grant{Role: certs.Client, Name: "intruder", Prefixes: [][]byte{[]byte(in.near), []byte("large/")}}); err != nil {
		return nil, err
	}
	for _, addr := range r.endpoints {
		conn, err := dialEtcd(addr, in.secure)
		if err != nil {
			return nil, err
		}
		in.conns, r.cleanups = append(in.conns, conn), append(r.cleanups, func() { conn.Close() })
	}
	return in, nil
}

// An intrusion returns once the nodes have had time to feel it, with a function that ends it.
type intrusion struct {
	name  string
	start func() (stop func())
}

// intruderScript has a limited client and strangers attack a cluster that is under a storm's load.
// During each attack the others must be served through every node, and then a fault is dealt.
func intruderScript() Script {
	settings := override(StormSettings, []string{fmt.Sprintf("node.memory=%dMiB", overloadMemory>>20)})
	return Script{nodes: 3, secure: true, settings: settings, demands: stormDemands(time.Minute), play: func(r *run) (failed error) {
		in, errIntruder := r.newIntruder()
		deck, err := deckOf("kill", "pause", "partition", "kill-all", "wipe")
		if err := errors.Join(errIntruder, err); err != nil {
			return err
		}
		if err := await(r.ctx, settleLimit, func(ctx context.Context) error {
			return failure(r.goClients[0].Client.Put(ctx, []byte(largeKey(0)), make([]byte, 1<<20)))
		}); err != nil {
			return err
		}
		r.startWorkload()
		r.startReshaping()
		resident, rng := r.watchMemory(), r.random(0)
		for _, way := range in.intrusions() {
			nodes := slices.Clone(r.cluster.Nodes())
			rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			in.victim = nodes[rng.IntN(len(nodes))]
			s, fault := strike{r, rand.New(rand.NewPCG(rng.Uint64(), 0)), nodes, time.Second}, deck[rng.IntN(len(deck))]
			r.note("attack with %s; the victim is %v", way.name, in.victim)
			stop := way.start()
			took := s.demandNeighborsService()
			err := fault.do(s)
			stop()
			if err := errors.Join(err, r.cluster.Crashes(), r.awaitService(r.ctx)); err != nil {
				return errors.Join(failed, fmt.Errorf("after %s: %w", way.name, err))
			}
			most := resident()
			r.measure("%s: the others were served in %v, and a node took %d MiB at most", way.name, rounded(took), most>>20)
			failed = errors.Join(failed, expect(most <= overloadMemory*5/4, "%s made a node exceed node.memory", way.name))
		}
		return failed
	}}
}

// demandNeighborsService writes, commits and scans next to the intruder's keys, through each API and node.
func (s strike) demandNeighborsService() (took time.Duration) {
	vias, began := []api{s.goClients[0]}, s.now()
	for _, via := range s.etcd {
		vias = append(vias, via)
	}
	inParallel(len(vias), len(vias), func(i int) error {
		caller := 700 + i
		s.demandService(vias[i], 0, caller)
		first, last := fmt.Sprint(s.prefix, "!/", caller), fmt.Sprint(s.prefix, "}/", caller)
		puts := []checker.Leg{{Kind: checker.Put, Key: first, Value: s.newLabel(20)}, {Kind: checker.Put, Key: last, Value: s.newLabel(20)}}
		s.do(s.ctx, vias[i], progressLimit, checker.Op{Client: caller, Kind: checker.Txn, Then: puts, Required: true})
		s.do(s.ctx, vias[i], progressLimit, checker.Op{Client: caller, Kind: checker.Scan, Key: first, End: first + "~", Required: true})
		return nil
	})
	return s.now() - began
}

func (in *intruder) intrusions() (all []intrusion) {
	for _, a := range attacks {
		all = append(all, intrusion{a.name, func() func() {
			if data := a.bytes(); bytes.HasPrefix(data, []byte(http2.ClientPreface)) {
				return in.attack(a, in.dialer(in.victim.Listen, "h2"))
			}
			return in.attack(a, in.dialer(in.victim.Listen))
		}})
	}
	for _, b := range slices.Concat(burdens, in.burdens()) {
		all = append(all, intrusion{b.name, func() func() {
			var dials []dialer
			for _, addr := range in.endpoints {
				dials = append(dials, in.dialer(addr))
			}
			return in.burden(confined(b), dials...)
		}})
	}
	idle := attack{connections: 3000, bytes: func() []byte { return []byte("GET /healthz HTTP/1.1\r\nHost: node\r\nUser-Agent: node\r\n\r\n") }}
	return append(all,
		intrusion{"idle connections to the HTTP port", func() func() { return in.attack(idle, in.dialer(in.victim.HTTP)) }},
		intrusion{"strangers who never finish their handshakes", func() func() { return in.repeatedly(2000, in.loiter) }},
		intrusion{"transactions that read the past", in.throughEtcd(100, in.readThePast)},
		intrusion{"range streams that are not read", in.throughEtcd(100, func(ctx context.Context, kv pb.KVClient) {
			kv.RangeStream(ctx, &pb.RangeRequest{Key: []byte("large/"), RangeEnd: []byte(largeEnd), Serializable: true})
			<-ctx.Done()
		})},
	)
}

func (in *intruder) dialer(addr string, protocols ...string) dialer {
	secure := in.secure.Clone()
	secure.NextProtos = protocols
	return func(ctx context.Context) (net.Conn, error) {
		return (&tls.Dialer{Config: secure}).DialContext(ctx, "tcp", addr)
	}
}

// confined keeps a burden's reads of every key to those that the intruder may read.
func confined(b burden) burden {
	unconfined := b.batch
	b.batch = func() *seampb.RequestBatch {
		batch := unconfined()
		for _, req := range batch.Requests {
			if read := req.Read; read != nil && read.Key == nil {
				read.Key, read.End = []byte("large/scanned/"), []byte(largeEnd)
			}
		}
		return batch
	}
	return b
}

// burdens aim at the range that the intruder shares with others.
func (in *intruder) burdens() []burden {
	key, padding := []byte(in.near), make([]byte, 256<<10)
	only := func(read *seampb.Read) *seampb.RequestBatch {
		return &seampb.RequestBatch{Requests: []*seampb.Request{{Read: read}}}
	}
	return []burden{
		{"fences that never rest", 1, func() *seampb.RequestBatch {
			time.Sleep(5 * time.Millisecond)
			fix := &seampb.Fix{Step: seampb.Fix_FENCE, Fence: rand.Uint64(), Hold: int64(time.Second), Began: 1}
			return only(&seampb.Read{Key: key, End: []byte(in.near + "~"), Shape: seampb.Read_BOUNDS, Fix: fix})
		}},
		{"large reads that wait for their timestamp", 4, func() *seampb.RequestBatch {
			time.Sleep(20 * time.Millisecond)
			later := time.Now().Add(4 * time.Second).UnixNano()
			return only(&seampb.Read{Key: key, End: padding, Mode: seampb.Read_AT, Timestamp: later, Confirmed: true})
		}},
	}
}

// repeatedly has so many callers repeat a call.
func (in *intruder) repeatedly(callers int, call func(ctx context.Context, caller int)) (stop func()) {
	ctx, cancel := context.WithCancel(in.ctx)
	var running sync.WaitGroup
	for caller := range callers {
		running.Go(func() {
			for sleep(ctx, rand.N(200*time.Millisecond)) == nil {
				call(ctx, caller)
			}
		})
	}
	_ = sleep(ctx, 4*time.Second)
	return func() { cancel(); running.Wait() }
}

// loiter begins a handshake at one of the victim's ports, and waits to be thrown out.
func (in *intruder) loiter(ctx context.Context, caller int) {
	conn, err := plainDialer([]string{in.victim.Listen, in.victim.HTTP}[caller%2])(ctx)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.Write([]byte{22, 3, 1, 0x3f, 0xff, 1}) // the start of a long ClientHello
	io.Copy(io.Discard, conn)
}

// throughEtcd has so many callers at each node repeat a call of the etcd API.
func (in *intruder) throughEtcd(callers int, call func(context.Context, pb.KVClient)) func() (stop func()) {
	return func() func() {
		return in.repeatedly(callers*len(in.conns), func(ctx context.Context, caller int) { call(ctx, pb.NewKVClient(in.conns[caller%len(in.conns)])) })
	}
}

// readThePast has 40 MiB gathered for a branch that is not taken.
func (in *intruder) readThePast(ctx context.Context, kv pb.KVClient) {
	read := &pb.RangeRequest{Key: []byte(largeKey(0)), Revision: time.Now().Add(-2 * time.Second).UnixNano(), Serializable: true}
	kv.Txn(ctx, &pb.TxnRequest{Failure: slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}, 40)})
}
