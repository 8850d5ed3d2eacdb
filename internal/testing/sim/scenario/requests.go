package scenario

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
	"github.com/seamkv/seam/internal/testing/sim"
)

// requestTime is how long a routed request is retried.
const requestTime = waitTimeout / 4

func (s *Script) requestCommand(verb string, a *args) {
	switch verb {
	case "mark":
		name := a.word()
		if s.marks[name] = s.last; a.more() {
			s.marks[name] += int64(a.duration())
		}
	case "wait":
		s.report(named(a, s.calls))
	case "decided":
		s.awaitDecision(named(a, s.calls))
	case "pending":
		require(named(a, s.calls).Response == nil, "it has been answered")
	case "answered":
		call := named(a, s.calls)
		require(call.Response != nil, "it has not been answered")
		s.report(call)
	case "begin":
		name := a.word()
		if a.skip("txn") {
			s.calls[name] = s.transact(name, a)
		} else {
			s.calls[name] = s.send(a.word(), a)
		}
	case "txn":
		s.report(s.transact("-", a))
	case "kill":
		named(a, s.callers).Kill()
	case "fill":
		s.fill(keys.Span{Start: a.key(), End: a.key()}, a.number())
	default:
		s.report(s.send(verb, a))
	}
}

func (s *Script) send(verb string, a *args) *sim.Call {
	if verb == "on" {
		n := a.node()
		if a.skip("with") {
			witnesses, rangeID := a.nodes(), uint64(a.number())
			return n.AskWitnessed(s.request(a.word(), a), rangeID, witnesses)
		}
		return n.Ask(s.request(a.word(), a))
	}
	if verb == "scan-all" {
		span := keys.Span{Start: a.key(), End: a.key()}
		return s.Scan(&scan.Scan{Span: span, Shape: seampb.Read_SCAN, Snapshot: a.skip("snapshot"), Reverse: a.skip("reverse")}, requestTime, nil)
	}
	return s.Do(s.request(verb, a), requestTime, nil)
}

func (s *Script) fill(span keys.Span, size int) {
	for _, key := range s.keys {
		if span.Contains([]byte(key)) {
			put := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: fmt.Appendf(nil, "%0*d", size, 1)}
			response := s.Do(&seampb.Request{Write: &seampb.Write{Key: []byte(key), Mutation: put}}, requestTime, nil).Wait()
			require(response.Error == nil, "writing %s: %v", key, response.Error)
			s.last = response.Timestamp
		}
	}
}

func (s *Script) request(verb string, a *args) *seampb.Request {
	write := func(key []byte, m *seampb.Mutation) *seampb.Request {
		return &seampb.Request{Write: &seampb.Write{Key: key, Mutation: m}}
	}
	step := func(kind seampb.Fix_Step) *seampb.Read {
		return &seampb.Read{Key: a.key(), End: a.key(), Shape: seampb.Read_BOUNDS, Fix: &seampb.Fix{Step: kind}}
	}
	switch verb {
	case "keep":
		return &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_KEEP, Key: a.key(), Store: a.node().ID()}}
	case "look":
		return &seampb.Request{Read: step(seampb.Fix_LOOK)}
	case "fence":
		read := step(seampb.Fix_FENCE)
		read.Fix.Fence, read.Fix.Hold = uint64(a.number()), int64(a.duration())
		return &seampb.Request{Read: read}
	case "seal":
		read := step(seampb.Fix_SEAL)
		read.Fix.Fence, read.Fix.Since, read.Timestamp = uint64(a.number()), named(a, s.marks), named(a, s.marks)
		if a.more() {
			read.Fix.Hold = int64(a.duration())
		}
		return &seampb.Request{Read: read}
	case "put":
		return write(s.knownKey(a), &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: fmt.Append(nil, a.number())})
	case "add":
		return write(s.knownKey(a), &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: int64(a.number())})
	case "delete":
		return write(s.knownKey(a), &seampb.Mutation{Kind: seampb.Mutation_DELETE})
	case "delete-span":
		return write(a.key(), &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: a.key()})
	case "get":
		return s.when(&seampb.Read{Key: s.knownKey(a)}, a)
	case "scan":
		return s.when(&seampb.Read{Key: a.key(), End: a.key(), Shape: seampb.Read_SCAN}, a)
	case "bounds":
		return &seampb.Request{Read: &seampb.Read{Key: a.key(), End: a.key(), Shape: seampb.Read_BOUNDS, Snapshot: a.skip("snapshot")}}
	case "locks":
		return &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_LOCKS, Key: a.key(), Boundary: a.key()}}
	case "split":
		return &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: a.key()}}
	case "merge":
		boundary := a.key()
		return &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_MERGE, Key: s.before(boundary), Boundary: boundary}}
	}
	require(verb == "transfer", "there is no such command")
	return &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_TRANSFER, Key: a.key(), Store: a.node().ID()}}
}

func (s *Script) knownKey(a *args) []byte {
	key := a.word()
	_, known := slices.BinarySearch(s.keys, key)
	require(known, "%q is not one of the keys", key)
	return []byte(key)
}

func (s *Script) before(key []byte) []byte {
	if i, _ := slices.BinarySearch(s.keys, string(key)); i > 0 {
		return []byte(s.keys[i-1])
	}
	return nil
}

func (s *Script) when(read *seampb.Read, a *args) *seampb.Request {
	if a.skip("recent") {
		read.Mode = seampb.Read_RECENT
	} else if a.more() {
		read.Mode, read.Timestamp, read.Confirmed = seampb.Read_AT, named(a, s.marks), true
	}
	return &seampb.Request{Read: read}
}

// report waits for a call. It prints what a read found, and any error.
func (s *Script) report(call *sim.Call) {
	response, key := call.Wait(), cmp.Or(string(call.Request.Key()), "-")
	if e := response.Error; e != nil {
		s.printf("%s: %v: %s", key, e.Code, e.Message)
		return
	}
	s.last = response.Timestamp
	var words []string
	switch read := call.Request.Read; {
	case call.Result != nil:
		words = append(words, describeResult(call.Result))
	case call.Request.RangeOp.GetKind() == seampb.RangeOp_LOCKS:
		words = append(words, "locks:")
		for _, l := range response.Locks {
			words = append(words, describeLock(l))
		}
	case read == nil:
	case read.Fix.GetStep() == seampb.Fix_SEAL:
		words = append(words, key+map[bool]string{true: ": changed", false: ": sealed"}[response.Changed])
	case read.Shape == seampb.Read_BOUNDS:
	case response.Item != nil:
		words = append(words, pair(read.Key, response.Item))
	case len(response.Items) == 0:
		words = append(words, key+": nothing")
	}
	for _, item := range response.Items {
		words = append(words, pair(item.Key, item))
	}
	if n := len(words); n > 8 {
		words = []string{fmt.Sprintf("%d keys, %s to %s", n, words[0], words[n-1])}
	}
	if len(response.Resume) > 0 {
		words = append(words, fmt.Sprintf("(resume at %s)", response.Resume))
	}
	if len(words) > 0 {
		s.printf("%s", strings.Join(words, " "))
	}
}

func pair(key []byte, item *seampb.Item) string {
	return fmt.Sprintf("%s=%s", key, cmp.Or(string(bytes.TrimLeft(item.Value, "0")), "0"))
}
