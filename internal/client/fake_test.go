package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/net/frame"
)

// A fake is a cluster whose nodes speak the real protocol over a network in memory, share
// one copy of the data, and misbehave on request. Every range is on every node. Use it inside synctest.Test.
type fake struct {
	t     testing.TB
	id    string
	nodes []*fakeNode

	mu       mutex
	clock    int64
	ranges   []*fakeRange
	nextID   uint64
	versions map[string][]*seampb.Item // oldest first; Version 0 is a deletion
	seen     []sighting
	fences   map[uint64]keys.Span
	// script may answer a request in place of the node, or drop it by returning
	// noAnswer. It runs under mu.
	script func(n *fakeNode, req *seampb.Request) *seampb.Response
	// relay, if set, is the client inside every node.
	relay atomic.Pointer[Client]
}

// A mutex lets the clock of package synctest go on while it is waited for, as a sync.Mutex does not.
type mutex chan struct{}

func (m mutex) Lock()   { m <- struct{}{} }
func (m mutex) Unlock() { <-m }

var noAnswer = &seampb.Response{}

type fakeRange struct {
	route *seampb.Route
	last  int64
}

type sighting struct {
	store uint64
	req   *seampb.Request
}

type fakeNode struct {
	f     *fake
	store uint64
	addr  string
	// advertised, if set, is the address that the nodes give for it.
	advertised string
	stop       func() // closes the listener and its connections
	// frozen makes the node silent, with its connections open.
	frozen atomic.Bool
	// stalledUntil does so for a while.
	stalledUntil atomic.Pointer[time.Time]
	draining     atomic.Bool
	// copied makes it a process that the others have not admitted.
	copied  atomic.Bool
	batches atomic.Int64
	streams atomic.Int64
	// questions counts those that it was asked. amend, if set, changes each word, under the fake's mu.
	questions atomic.Int64
	amend     func(*seampb.Word)
	// highWater, if set, answers each question about that, under the fake's mu.
	// gather answers those that ask it to gather.
	highWater, gather func() *seampb.HighWater
}

// fakeEpoch is far from any real clock, to show which one the client uses.
const fakeEpoch = int64(1) << 50

func newFake(t testing.TB, nodes int) *fake {
	f := &fake{t: t, id: rand.Text(), clock: fakeEpoch, versions: make(map[string][]*seampb.Item), fences: make(map[uint64]keys.Span), nextID: 2}
	f.mu = make(mutex, 1)
	t.Cleanup(func() { time.Sleep(time.Second) }) // the clock stops with the test, and closed clients may be in a pause
	first := &seampb.Descriptor{Id: 1, Generation: 1}
	for i := range nodes {
		n := &fakeNode{f: f, store: uint64(i + 1)}
		n.serve(listenAt(t, newAddress()), n.answerBatch)
		f.nodes = append(f.nodes, n)
		first.Members = append(first.Members, &seampb.Member{Store: n.store})
	}
	f.ranges = []*fakeRange{{route: &seampb.Route{Range: first, Leader: 1, Term: 1}, last: f.clock}}
	return f
}

// serve answers each RequestBatch with answerBatch's result, if it has one.
func (n *fakeNode) serve(listener net.Listener, answerBatch func([]byte) frame.Message) {
	lifetime, cancel := context.WithCancel(context.Background())
	stop := func() { cancel(); listener.Close() }
	n.f.locked(func() { n.addr, n.stop = listener.Addr().String(), stop })
	n.f.t.Cleanup(stop)
	go func() {
		for nc, err := listener.Accept(); err == nil; nc, err = listener.Accept() {
			context.AfterFunc(lifetime, func() { nc.Close() })
			go n.converse(lifetime, nc, answerBatch)
		}
	}()
}

func (n *fakeNode) converse(lifetime context.Context, nc net.Conn, answerBatch func([]byte) frame.Message) {
	n.streams.Add(1)
	in := bufio.NewReaderSize(nc, readBuffer)
	in.Discard(len(frame.ClientMagic) + 1)
	for out := []byte(nil); ; nc.Write(out) {
		body, err := frame.Read(in, 2*maxRequestBytes)
		if n.frozen.Load() {
			<-lifetime.Done()
		}
		if until := n.stalledUntil.Load(); until != nil {
			time.Sleep(time.Until(*until))
		}
		if err != nil || lifetime.Err() != nil {
			return
		}
		var reply frame.Message
		kind, data := frame.Cut(body)
		if kind == frame.Routes {
			reply = n.routes(data)
		} else {
			n.batches.Add(1)
			reply = answerBatch(data)
		}
		if out = out[:0]; reply != nil {
			out = kind.Append(out, reply)
		}
	}
}

// freeze silences the node until the test ends.
func (n *fakeNode) freeze() { n.frozen.Store(true) }

func (f *fake) client(config Config) *Client { return f.inside(Host{}, config) }

func (f *fake) inside(host Host, config Config) *Client {
	if config.Endpoints == nil {
		for _, n := range f.nodes {
			config.Endpoints = append(config.Endpoints, n.addr)
		}
	}
	if config.Dial == nil {
		config.Dial = dialInMemory
	}
	c, err := NewInside(host, config)
	if err != nil {
		f.t.Fatal(err)
	}
	c.untimed = true
	f.t.Cleanup(func() { c.Close() })
	return c
}

func (f *fake) locked(fn func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	fn()
}

func (f *fake) play(script func(*fakeNode, *seampb.Request) *seampb.Response) {
	f.locked(func() { f.script = script })
}

// failWith answers the next requests with these errors, one each.
func (f *fake) failWith(codes ...seampb.Error_Code) {
	f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
		if len(codes) == 0 {
			return nil
		}
		code := codes[0]
		codes = codes[1:]
		return failure(code)
	})
}

func failure(code seampb.Error_Code) *seampb.Response {
	return &seampb.Response{Error: &seampb.Error{Code: code, Message: "scripted"}}
}

// sightings returns the requests that arrived since the last call.
func (f *fake) sightings() (seen []sighting) {
	f.locked(func() { seen, f.seen = f.seen, nil })
	return seen
}

// The methods from here to answerBatch run under mu.

func (f *fake) find(key []byte) int {
	return slices.IndexFunc(f.ranges, func(r *fakeRange) bool { return r.route.Range.Span().Contains(key) })
}

func (f *fake) elect(key string, store uint64) {
	r := f.ranges[f.find([]byte(key))]
	r.route = &seampb.Route{Range: r.route.Range, Leader: store, Term: r.route.Term + 1}
}

func (f *fake) split(key string) {
	i := f.find([]byte(key))
	old := f.ranges[i]
	if string(old.route.Range.Start) == key {
		return
	}
	left, right := old.route.CloneVT(), old.route.CloneVT()
	left.Range.Generation++
	right.Range.Generation++
	left.Range.End, right.Range.Start, right.Range.Id = []byte(key), []byte(key), f.nextID
	right.Leader = f.nextID%uint64(len(f.nodes)) + 1
	f.nextID++
	f.ranges = slices.Replace(f.ranges, i, i+1, &fakeRange{left, old.last}, &fakeRange{right, old.last})
}

func (f *fake) merge(i int) {
	left, right := f.ranges[i], f.ranges[i+1]
	merged := left.route.CloneVT()
	merged.Range.End = right.route.Range.End
	merged.Range.Generation = max(merged.Range.Generation, right.route.Range.Generation) + 1
	f.ranges = slices.Replace(f.ranges, i, i+2, &fakeRange{merged, max(left.last, right.last)})
}

func (f *fake) itemAt(key string, at int64) *seampb.Item {
	for _, v := range slices.Backward(f.versions[key]) {
		if v.Modified <= at {
			if v.Version == 0 {
				return nil
			}
			return v
		}
	}
	return nil
}

func (f *fake) keysIn(span keys.Span, at int64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.versions)), func(key string) bool {
		return !span.Contains([]byte(key)) || f.itemAt(key, at) == nil
	})
}

func (f *fake) fenced(key string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(f.fences)), func(s keys.Span) bool { return s.Contains([]byte(key)) })
}

// put stores a version; a nil value deletes.
func (f *fake) put(key string, value []byte) int64 {
	f.clock++
	f.ranges[f.find([]byte(key))].last = f.clock
	item := &seampb.Item{Key: []byte(key), Value: value, Modified: f.clock}
	if value != nil {
		item.Version = f.itemAt(key, f.clock).GetVersion() + 1
	}
	f.versions[key] = append(f.versions[key], item)
	return f.clock
}

func (n *fakeNode) answer(req *seampb.Request) *seampb.Response {
	f := n.f
	f.seen = append(f.seen, sighting{n.store, req})
	if f.script != nil {
		if resp := f.script(n, req); resp != nil {
			return resp
		}
	}
	r := f.ranges[f.find(req.Key())]
	switch {
	case r.route.Leader != n.store && req.Read.GetMode() == seampb.Read_CURRENT:
		return &seampb.Response{Error: &seampb.Error{Code: seampb.Error_REDIRECT, Route: r.route}}
	case req.Write != nil:
		return f.write(r, req.Write)
	case req.Read != nil:
		return f.read(r, req.Read)
	case req.RangeOp.Kind == seampb.RangeOp_SPLIT:
		f.split(string(req.Key()))
	case req.RangeOp.Kind == seampb.RangeOp_MERGE && bytes.Equal(req.RangeOp.Boundary, r.route.Range.End):
		f.merge(f.find(req.Key()))
	}
	return &seampb.Response{Replica: &seampb.ReplicaInfo{Route: f.ranges[f.find(req.Key())].route}}
}

// clip returns the part of a span that a range holds, and where to resume.
func (r *fakeRange) clip(start, end []byte) (span keys.Span, resume []byte) {
	span = keys.Span{Start: start, End: end}.Intersect(r.route.Range.Span())
	if !bytes.Equal(span.End, end) {
		resume = span.End
	}
	return span, resume
}

// write knows only puts and span deletes.
func (f *fake) write(r *fakeRange, w *seampb.Write) *seampb.Response {
	if w.Asks {
		return &seampb.Response{Request: new(seampb.RequestStatus)}
	}
	if w.Mutation.Kind != seampb.Mutation_DELETE_SPAN {
		return &seampb.Response{Timestamp: f.put(string(w.Key), append([]byte{}, w.Mutation.Value...))}
	}
	span, resume := r.clip(w.Key, w.Mutation.End)
	for _, key := range f.keysIn(span, f.clock) {
		f.put(key, nil)
	}
	return &seampb.Response{Timestamp: f.clock, Resume: resume}
}

func (f *fake) writtenSince(span keys.Span, timestamp int64) bool {
	for key, versions := range f.versions {
		if span.Contains([]byte(key)) && versions[len(versions)-1].Modified > timestamp {
			return true
		}
	}
	return false
}

// fakeChunk is the most items in one response.
const fakeChunk = 7

func (f *fake) read(r *fakeRange, read *seampb.Read) *seampb.Response {
	resp := &seampb.Response{Timestamp: max(r.last, read.NotBefore)}
	if read.Mode == seampb.Read_AT || read.IfUnchanged {
		resp.Timestamp = read.Timestamp
	}
	if read.Shape == seampb.Read_GET {
		resp.Changed = read.IfUnchanged && f.itemAt(string(read.Key), f.clock) != f.itemAt(string(read.Key), resp.Timestamp)
		if resp.Item = f.itemAt(string(read.Key), resp.Timestamp).CloneVT(); resp.Item != nil {
			resp.Item.Key = nil // as a node answers
		}
		if read.Witnessed {
			resp.Claim = r.claim()
		}
		return resp
	}
	var span keys.Span
	span, resp.Resume = r.clip(read.Key, read.End)
	resp.Whole = resp.Resume == nil
	switch read.Fix.GetStep() {
	case seampb.Fix_FENCE:
		if _, ok := f.fences[read.Fix.Fence]; !ok {
			f.fences[read.Fix.Fence] = keys.Span{Start: read.Key, End: read.End}
		}
	case seampb.Fix_SEAL:
		if resp.Whole {
			delete(f.fences, read.Fix.Fence)
		}
		resp.Changed = f.writtenSince(span, read.Fix.Since)
	}
	if read.IfUnchanged {
		resp.Changed = f.writtenSince(span, read.Timestamp)
	}
	if read.Shape == seampb.Read_BOUNDS {
		return resp
	}
	for _, key := range f.keysIn(span, resp.Timestamp) {
		switch n := len(resp.Items); {
		case read.Shape == seampb.Read_COUNT:
			resp.Count++
		case n == fakeChunk || n > 0 && n == int(read.Limit):
			resp.Resume, resp.More = []byte(key), true
			return resp
		default:
			resp.Items = append(resp.Items, f.itemAt(key, resp.Timestamp))
		}
	}
	return resp
}

func (n *fakeNode) answerBatch(data []byte) frame.Message {
	var batch seampb.RequestBatch
	if err := batch.UnmarshalVT(data); err != nil {
		panic(err)
	}
	out := &seampb.ResponseBatch{Avoid: n.draining.Load(), Cluster: n.f.id, Process: &seampb.Process{Store: n.store}}
	if n.copied.Load() {
		out.Process = &seampb.Process{Store: n.store, Incarnation: 1} // an original's is 0
	}
	var answered []*seampb.Request
	n.f.locked(func() {
		for _, req := range batch.Requests {
			if resp := n.answer(req); resp != noAnswer {
				resp.Tag = req.Tag
				out.Responses, answered = append(out.Responses, resp), append(answered, req)
			}
		}
		for _, q := range batch.Questions {
			out.Words = append(out.Words, n.word(q))
		}
		out.Now = n.f.clock
	})
	for i, req := range answered {
		if relay := n.f.relay.Load(); relay != nil && req.Read.GetRelay() {
			relay.Relay(req.Read, out.Responses[i])
		}
	}
	if len(out.Responses)+len(out.Words) == 0 && len(batch.Requests) > 0 {
		return nil
	}
	return out
}

func (n *fakeNode) routes(data []byte) *seampb.RoutesResponse {
	var req seampb.RoutesRequest
	if err := req.UnmarshalVT(data); err != nil {
		panic(err)
	}
	f := n.f
	f.mu.Lock()
	defer f.mu.Unlock()
	resp := &seampb.RoutesResponse{Now: f.clock, Cluster: f.id}
	if req.Vouch != nil {
		resp.Admitted = new(req.Vouch.Incarnation == 0)
	}
	if req.Gather {
		resp.HighWater = n.gather()
	} else if req.HighWater != nil && n.highWater != nil {
		resp.HighWater = n.highWater()
	}
	for _, r := range f.ranges {
		if r.route.Range.Span().Overlaps(keys.Span{Start: req.Start, End: req.End}) && (req.Limit == 0 || len(resp.Routes) < int(req.Limit)) {
			resp.Routes = append(resp.Routes, r.route)
		}
	}
	for _, n := range f.nodes {
		resp.Addresses = append(resp.Addresses, &seampb.Address{Store: n.store, Addr: cmp.Or(n.advertised, n.addr), Zone: fmt.Sprint("zone", n.store)})
	}
	return resp
}

// testContext ends long after any test should have.
func testContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func briefly(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

// warm returns a client that knows the routes and has written once.
func (f *fake) warm(config Config) *Client { return f.warmUp(f.client(config)) }

func (f *fake) warmUp(c *Client) *Client {
	if _, err := c.Put(testContext(f.t), []byte("k"), []byte("v")); err != nil {
		f.t.Fatal(err)
	}
	f.sightings()
	return c
}
