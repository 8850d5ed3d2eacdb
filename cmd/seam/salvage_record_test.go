//go:build system

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
)

// A payment has keys of its own, so their values say how often each of its legs was applied.
type payment struct {
	via, id string
	keys    []string
	// at is its timestamp, if it was acknowledged.
	at int64
}

func letter() string { return string(rune('a' + rand.IntN(26))) }

func newPayment(via string) *payment {
	name := fmt.Sprintf("/%x", rand.Uint64())
	p := &payment{via: via, id: letter() + name, keys: []string{letter() + name + "/from", letter() + name + "/to"}}
	switch via {
	case "go":
		p.keys = append(p.keys, letter()+name+"/fee")
	case "add":
		p.keys = p.keys[:1]
	case "etcd":
		p.id = ""
	}
	return p
}

// payer reaches one cluster by every interface.
type payer struct {
	shell
	nodes  []*local.Node
	client *client.Client
	etcd   []etcdserverpb.KVClient
	web    *http.Client
}

func newPayer(c *local.Cluster, s shell) *payer {
	app, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(s.T, err)
	p := &payer{shell: s, nodes: c.Nodes(), client: app, web: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32}}}
	s.Cleanup(func() { app.Close() })
	for _, n := range p.nodes {
		conn, err := grpc.NewClient("passthrough:///"+n.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
		must(s.T, err)
		s.Cleanup(func() { conn.Close() })
		p.etcd = append(p.etcd, etcdserverpb.NewKVClient(conn))
	}
	return p
}

func (r *payer) send(ctx context.Context, p *payment) (at int64, _ error) {
	node, from, to := rand.IntN(len(r.nodes)), []byte(p.keys[0]), []byte(p.keys[len(p.keys)-1])
	switch p.via {
	case "go":
		txn := client.NewTxn().Transfer(from, to, 1).Add([]byte(p.keys[1]), 1).Add([]byte(p.id[:1]+"/busy"), 1)
		result, err := r.client.Commit(ctx, txn, client.RequestID(p.id))
		return result.Timestamp, err
	case "add":
		result, err := r.client.Add(ctx, from, 1, client.RequestID(p.id))
		return result.Timestamp, err
	case "etcd":
		txn := &etcdserverpb.TxnRequest{}
		for _, key := range [][]byte{from, to} {
			put := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: []byte("1")}}
			txn.Success = append(txn.Success, &etcdserverpb.RequestOp{Request: put})
		}
		resp, err := r.etcd[node].Txn(ctx, txn)
		return resp.GetHeader().GetRevision(), err
	case "cli":
		out, stderr, code := r.run("transfer", p.keys[0], p.keys[1], "1", "--request-id", p.id, "--json", "--timeout", "8s")
		return timestampIn(out+stderr, code == 0)
	}
	body := fmt.Sprintf(`{"from":%q,"to":%q,"amount":1,"request_id":%q}`, from, to, p.id)
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, r.nodes[node].URL()+"/v1/transfer", strings.NewReader(body))
	resp, err := r.web.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	return timestampIn(string(answer), err == nil && resp.StatusCode == http.StatusOK)
}

func timestampIn(answer string, ok bool) (int64, error) {
	var applied item
	if !ok || json.Unmarshal([]byte(answer), &applied) != nil {
		return 0, errors.New(answer)
	}
	return applied.Timestamp, nil
}

// pay sends payments, and splits and merges ranges, until stop is called.
func (r *payer) pay() (stop func() []*payment) {
	ctx, cancel := context.WithCancel(r.Context())
	var wg sync.WaitGroup
	callers := append(slices.Repeat([]string{"go", "go", "add", "http", "etcd"}, 6), "cli")
	sent := make([][]*payment, len(callers))
	for i, via := range callers {
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				p := newPayment(via)
				call, cancel := context.WithTimeout(ctx, 2*time.Second)
				if at, err := r.send(call, p); err == nil {
					p.at = at
				} else {
					time.Sleep(50 * time.Millisecond)
				}
				cancel()
				sent[i] = append(sent[i], p)
			}
		})
	}
	for _, reshape := range []func(context.Context, []byte){
		func(ctx context.Context, key []byte) { r.client.Split(ctx, key) },
		func(ctx context.Context, key []byte) { time.Sleep(60 * time.Millisecond); r.client.Merge(ctx, key) },
	} {
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(30 * time.Millisecond) {
				call, cancel := context.WithTimeout(ctx, time.Second)
				reshape(call, []byte(letter()))
				cancel()
			}
		})
	}
	stop = func() []*payment { cancel(); wg.Wait(); return slices.Concat(sent...) }
	r.Cleanup(func() { stop() })
	return stop
}

// applied returns when each key got its value, and requires that no leg was applied twice.
func (r *payer) applied() map[string]int64 {
	written := map[string]int64{}
	for item, err := range r.client.Iterate(r.Context(), nil, nil) {
		must(r.T, err)
		key := string(item.Key)
		if written[key] = item.Modified; !strings.HasSuffix(key, "/busy") && (item.Version != 1 || strings.TrimPrefix(string(item.Value), "-") != "1") {
			r.Errorf("%s was paid twice: it is %s at version %d", key, item.Value, item.Version)
		}
	}
	return written
}

// harm says where a disaster may cost writes.
type harm int

const (
	noLoss    harm = iota
	lostDisks      // in spans that have lost their majority
	oldDisk        // in any doubtful span
)

// losses is what a salvage's report admits to.
type losses struct {
	Doubtful []struct {
		Start, End, Support string
		Until               int64 `json:",string"`
	}
	Transactions []struct {
		Session, Fate string
		Legs          []struct {
			Key, State string
			Locked     int64 `json:",string"`
			Writes     []string
		}
	}
}

// spanMayLack reports whether a write is in a span that was harmed, and after the time that is given for it.
func (l losses) spanMayLack(key string, at int64, h harm) bool {
	for _, s := range l.Doubtful {
		if s.Start <= key && (s.End == "" || key < s.End) {
			return (h == oldDisk || s.Support != "unrecorded") && (at == 0 || at > s.Until)
		}
	}
	return false
}

func (l losses) lists(key string) bool {
	for _, txn := range l.Transactions {
		for _, leg := range txn.Legs {
			if leg.Key == key {
				return true
			}
		}
	}
	return false
}

// checkLegs requires that each leg which the report lists is in the state that it gives. The lock
// may have been a repeat's, or a late copy's, so only a value that is later than the lock is the leg's.
func (l losses) checkLegs(t *testing.T, written map[string]int64) {
	checked := map[string]int{}
	for _, txn := range l.Transactions {
		for _, leg := range txn.Legs {
			if strings.Count(leg.Key, "/") != 2 || leg.State == "unseen" {
				continue
			}
			if checked[leg.State]++; leg.State == "dropped" && written[leg.Key] > leg.Locked || leg.State == "applied" && len(leg.Writes) > 0 && written[leg.Key] <= leg.Locked {
				t.Errorf("the report is wrong about %s, which was written at %d: %+v", leg.Key, written[leg.Key], txn)
			}
		}
	}
	t.Logf("legs checked: %v", checked)
}

// judge requires that the report explains each missing leg of a payment that was acknowledged, or has another leg.
func (l losses) judge(t *testing.T, sent []*payment, written map[string]int64, h harm) {
	acknowledged, lost := map[string]int{}, 0
	for _, p := range sent {
		if p.at != 0 {
			acknowledged[p.via]++
		}
		due := p.at != 0 || slices.ContainsFunc(p.keys, func(key string) bool { return written[key] != 0 })
		for _, key := range p.keys {
			if due && written[key] == 0 {
				if lost++; h == noLoss || !l.lists(key) && !l.spanMayLack(key, p.at, h) {
					t.Errorf("%s is missing, and should not be: %+v", key, *p)
				}
			}
		}
	}
	if len(acknowledged) == 0 {
		t.Error("no payment was acknowledged")
	}
	t.Logf("sent %d, acknowledged %v; %d legs are missing; the report has %d spans and %d transactions", len(sent), acknowledged, lost, len(l.Doubtful), len(l.Transactions))
}
