package etcdapi

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/cell"
)

// maxOutcomes is the longest chain that a range accepts.
const maxOutcomes = 128

// errLongChain means that a Txn on one key does not fit in a chain, and must run as one on several does.
var errLongChain = errors.New("the chain is too long")

// A plan lists what a part of a transaction may do. The first outcome whose
// conditions hold is the one that happens, and the last has no conditions.
type plan []outcome

type outcome struct {
	conditions []*seampb.Condition
	kind       seampb.Mutation_Kind
	value      []byte
	// fails: the transaction ends in an error, so it must write nothing.
	fails bool
}

var (
	exists = &seampb.Condition{Target: seampb.Condition_VERSION, Relation: seampb.Condition_GREATER}
	never  = &seampb.Condition{Target: seampb.Condition_VERSION, Relation: seampb.Condition_LESS}

	relations = [...]seampb.Condition_Relation{
		pb.Compare_EQUAL:     seampb.Condition_EQUAL,
		pb.Compare_GREATER:   seampb.Condition_GREATER,
		pb.Compare_LESS:      seampb.Condition_LESS,
		pb.Compare_NOT_EQUAL: seampb.Condition_NOT_EQUAL,
	}
)

// conditionOf translates a compare, or returns nil if it always holds.
func conditionOf(c *pb.Compare) *seampb.Condition {
	condition := &seampb.Condition{Relation: relations[c.Result]}
	switch c.Target {
	case pb.Compare_VALUE:
		condition.Target, condition.Value = seampb.Condition_VALUE, c.GetValue()
	case pb.Compare_VERSION:
		condition.Target, condition.Number = seampb.Condition_VERSION, c.GetVersion()
	case pb.Compare_CREATE:
		condition.Target, condition.Number = seampb.Condition_CREATED, c.GetCreateRevision()
	case pb.Compare_MOD:
		condition.Target, condition.Number = seampb.Condition_MODIFIED, c.GetModRevision()
	case pb.Compare_LEASE:
		// No key has a lease, as an absent key has no version.
		if condition.Target, condition.Number = seampb.Condition_VERSION, c.GetLease(); new(cell.Cell).Meets(condition) {
			return nil
		}
		return never
	}
	return condition
}

func (t *txn) planTxn(r *pb.TxnRequest) (plan, error) {
	success, err := t.planOps(r.GetSuccess())
	if err != nil {
		return nil, err
	}
	failure, err := t.planOps(r.GetFailure())
	if err != nil || success.idle() && failure.idle() {
		return failure, err
	}
	if len(success)+len(failure) > maxOutcomes {
		return nil, errLongChain
	}
	var conditions []*seampb.Condition
	for _, c := range r.Compare {
		if condition := conditionOf(c); condition != nil {
			conditions = append(conditions, condition)
		}
	}
	for i := range success {
		success[i].conditions = slices.Concat(conditions, success[i].conditions)
	}
	return append(success, failure...), nil
}

// planOps plans operations that run one after another: every outcome of the
// first with every outcome of the second, and so on.
func (t *txn) planOps(ops []*pb.RequestOp) (plan, error) {
	sofar := plan{{}}
	for _, op := range ops {
		next, err := t.planOp(op)
		if err != nil {
			return nil, err
		}
		if len(sofar)*len(next) > maxOutcomes {
			return nil, errLongChain
		}
		both := make(plan, 0, len(sofar)*len(next))
		for _, a := range sofar {
			for _, b := range next {
				o, err := a.then(b)
				if err != nil {
					return nil, err
				}
				both = append(both, o)
			}
		}
		sofar = both
	}
	return sofar, nil
}

func (t *txn) planOp(op *pb.RequestOp) (plan, error) {
	switch op := op.Request.(type) {
	case *pb.RequestOp_RequestRange:
		return plan{{fails: t.past[op.RequestRange].err != nil}}, nil
	case *pb.RequestOp_RequestDeleteRange:
		return plan{{kind: seampb.Mutation_DELETE}}, nil
	case *pb.RequestOp_RequestPut:
		r := op.RequestPut
		put := outcome{kind: seampb.Mutation_PUT, value: r.Value, fails: r.Lease != 0}
		if r.IgnoreValue {
			put.kind = seampb.Mutation_TOUCH
		}
		if r.IgnoreValue || r.IgnoreLease {
			put.conditions = []*seampb.Condition{exists}
			return plan{put, {fails: true}}, nil
		}
		return plan{put}, nil
	}
	return t.planTxn(op.GetRequestTxn())
}

// then returns the outcome of a followed by b. As in etcd, a key may be deleted
// again and again, but a put must be its only write.
func (a outcome) then(b outcome) (outcome, error) {
	switch {
	case a.kind == seampb.Mutation_NONE:
		a.kind, a.value = b.kind, b.value
	case b.kind != seampb.Mutation_NONE && (a.kind != seampb.Mutation_DELETE || b.kind != seampb.Mutation_DELETE):
		return a, rpctypes.ErrGRPCDuplicateKey
	}
	a.conditions, a.fails = slices.Concat(a.conditions, b.conditions), a.fails || b.fails
	return a, nil
}

// idle reports whether the plan does nothing, whatever the key's state.
func (p plan) idle() bool { return len(p) == 1 && p[0].kind == seampb.Mutation_NONE && !p[0].fails }

// chain leaves out a last outcome that writes nothing, which is then known by [client.ErrConditionFailed].
func (p plan) chain() (first *seampb.Mutation) {
	if last := len(p) - 1; last > 0 && (p[last].fails || p[last].kind == seampb.Mutation_NONE) {
		p = p[:last]
	}
	for _, o := range slices.Backward(p) {
		first = &seampb.Mutation{Conditions: o.conditions, Otherwise: first}
		if !o.fails {
			first.Kind, first.Value = o.kind, o.value
		}
	}
	return first
}

// chainWrote reports whether a chain came to a write, after it had skipped some mutations.
func chainWrote(m *seampb.Mutation, skipped int) bool {
	for range skipped {
		m = m.GetOtherwise()
	}
	return m.GetKind() != seampb.Mutation_NONE
}
