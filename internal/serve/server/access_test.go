package server

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
)

func TestEveryKeyOfARequestIsHeldToItsGrant(t *testing.T) {
	g := &certs.Grant{Role: certs.Client, Prefixes: [][]byte{[]byte("a/")}}
	own := []byte("a/1")
	txn := func(t *seampb.Txn) *seampb.Request {
		t.Then = append(t.Then, &seampb.Step{Key: own})
		return &seampb.Request{Txn: &seampb.TxnRequest{Txn: t}}
	}
	for name, request := range map[string]func(key []byte) *seampb.Request{
		"a get": func(key []byte) *seampb.Request { return &seampb.Request{Read: &seampb.Read{Key: key}} },
		"a scan's end": func(key []byte) *seampb.Request {
			return &seampb.Request{Read: &seampb.Read{Key: own, End: key, Shape: seampb.Read_COUNT}}
		},
		"a span delete in a later branch": func(key []byte) *seampb.Request {
			later := &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: key}
			return &seampb.Request{Write: &seampb.Write{Key: own, Mutation: &seampb.Mutation{Otherwise: later}}}
		},
		"a check": func(key []byte) *seampb.Request { return txn(&seampb.Txn{Checks: []*seampb.Check{{Key: key}}}) },
		"a step":  func(key []byte) *seampb.Request { return txn(&seampb.Txn{Then: []*seampb.Step{{Key: key}}}) },
		"a step's end": func(key []byte) *seampb.Request {
			return txn(&seampb.Txn{Then: []*seampb.Step{{Key: own, End: key}}})
		},
		"a nested step of the other branch": func(key []byte) *seampb.Request {
			nested := &seampb.Txn{Otherwise: []*seampb.Step{{Key: key}}}
			return txn(&seampb.Txn{Otherwise: []*seampb.Step{{Kind: seampb.Step_NESTED, Nested: nested}}})
		},
		"a request ID": func(key []byte) *seampb.Request { return txn(&seampb.Txn{RequestId: append(key, '!')}) },
	} {
		if err := permit(g, request([]byte("a/2"))); err != nil {
			t.Errorf("%s within the prefix: %v", name, err)
		}
		for _, key := range []string{"b", ""} {
			if permit(g, request([]byte(key))) == nil {
				t.Errorf("%s at %q is allowed", name, key)
			}
		}
	}
	holds := &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_LOCKS, Key: own, Boundary: []byte("a/2")}}
	if permit(g, holds) == nil || permit(&certs.Grant{Role: certs.Reader}, holds) != nil {
		t.Error("holds are listed just for those who see every key")
	}
	if permit(g, &seampb.Request{Write: &seampb.Write{Key: own}, Read: &seampb.Read{Key: []byte("b")}}) == nil {
		t.Error("a read can hide behind a write")
	}
}
