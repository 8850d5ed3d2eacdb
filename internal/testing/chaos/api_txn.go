package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/checker"
)

// transact sends a transaction through the Go client. An add whose Total is set asks for it.
func (g *goAPI) transact(ctx context.Context, op *checker.Op) error {
	txn := client.NewTxn()
	var legs []*checker.Leg
	for i := range op.If {
		switch l := &op.If[i]; {
		case l.Kind == checker.Scan:
			txn.IfSpan([]byte(l.Key), []byte(l.End), client.VersionIs(0))
		case l.Expect == "":
			txn.If([]byte(l.Key), client.VersionIs(0))
		default:
			txn.If([]byte(l.Key), client.ValueIs([]byte(expand(l.Expect))))
		}
		legs = append(legs, &op.If[i])
	}
	for _, branch := range [][]checker.Leg{op.Then, op.Else} {
		for i := range branch {
			addLeg(txn, branch[i])
			legs = append(legs, &branch[i])
		}
		if len(legs) == len(op.If)+len(op.Then) && len(op.Else) > 0 {
			txn.Else()
		}
	}
	result, err := g.Commit(ctx, txn, requestIDOf(op))
	failure, answered := errors.AsType[*client.LegError](err)
	if err != nil && !answered || answered && !errors.Is(err, client.ErrConditionFailed) {
		return err
	}
	op.TS, op.Replayed = result.Timestamp, result.Replayed
	for i, l := range legs {
		got := result.Legs[i]
		if l.Kind == checker.Get && got.Found {
			got.Items = []client.Item{got.Item}
		}
		for _, item := range got.Items {
			l.Rows = append(l.Rows, newRow(item.Key, item.Value, item.Modified))
		}
		if l.Total != nil {
			l.Total = &got.Total
		}
	}
	if answered {
		blamed := legs[failure.Leg]
		if op.Outcome, blamed.Blamed = checker.Refused, true; blamed.Kind == checker.Add {
			blamed.Total = &failure.Total
		}
	}
	return nil
}

func addLeg(txn *client.Txn, l checker.Leg) {
	switch key := []byte(l.Key); l.Kind {
	case checker.Get:
		txn.Get(key)
	case checker.Scan:
		txn.Scan(key, []byte(l.End))
	case checker.Put:
		txn.Put(key, []byte(expand(l.Value)))
	case checker.Delete:
		txn.Delete(key)
	case checker.DeleteSpan:
		txn.DeleteSpan(key, []byte(l.End))
	case checker.Add:
		var options []client.WriteOption
		if l.Floor != nil {
			options = append(options, client.Floor(*l.Floor))
		}
		if l.Total != nil {
			options = append(options, client.WithTotal())
		}
		txn.Add(key, l.Delta, options...)
	}
}

// transact sends a transaction as etcd's Txn. That has no add, so a counter must be one
// whose value a condition fixes.
func (e *etcdAPI) transact(ctx context.Context, op *checker.Op) error {
	var compares []clientv3.Cmp
	for _, l := range op.If {
		compare := clientv3.Compare(clientv3.Value(l.Key), "=", expand(l.Expect))
		if l.Expect == "" {
			compare = clientv3.Compare(clientv3.CreateRevision(l.Key), "=", 0).WithRange(l.End)
		}
		compares = append(compares, compare)
	}
	resp, err := e.kv.Txn(ctx).If(compares...).Then(etcdOps(op.Then, op.If)...).Else(etcdOps(op.Else, nil)...).Commit()
	if err != nil {
		return err
	}
	branch := op.Then
	if !resp.Succeeded {
		branch = op.Else
	}
	if len(resp.Responses) != len(branch) {
		return fmt.Errorf("a branch of %d operations has %d responses", len(branch), len(resp.Responses))
	}
	if op.TS = resp.Header.GetRevision(); !resp.Succeeded {
		op.Outcome = checker.Refused
	}
	for i, answer := range resp.Responses {
		for _, kv := range answer.GetResponseRange().GetKvs() {
			branch[i].Rows = append(branch[i].Rows, newRow(kv.Key, kv.Value, kv.ModRevision))
		}
	}
	return nil
}

func etcdOps(legs, conditions []checker.Leg) (ops []clientv3.Op) {
	for _, l := range legs {
		switch l.Kind {
		case checker.Get, checker.Scan:
			ops = append(ops, clientv3.OpGet(l.Key, clientv3.WithRange(l.End)))
		case checker.Put:
			ops = append(ops, clientv3.OpPut(l.Key, expand(l.Value)))
		case checker.Delete, checker.DeleteSpan:
			ops = append(ops, clientv3.OpDelete(l.Key, clientv3.WithRange(l.End)))
		case checker.Add:
			fixed := conditions[slices.IndexFunc(conditions, func(c checker.Leg) bool { return c.Key == l.Key })]
			before, _ := strconv.ParseInt(fixed.Expect, 10, 64)
			ops = append(ops, clientv3.OpPut(l.Key, strconv.FormatInt(before+l.Delta, 10)))
		}
	}
	return ops
}
