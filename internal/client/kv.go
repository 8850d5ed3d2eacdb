package client

import (
	"context"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/plan"
)

// Item is one version of a key.
type Item struct {
	Key, Value []byte
	// Modified is the timestamp of this version, and Created that of the first
	// version since the key was last absent.
	Modified, Created int64
	// Version counts the versions since Created, from 1.
	Version int64
}

func itemOf(key []byte, item *seampb.Item) Item {
	return Item{Key: key, Value: item.Value, Modified: item.Modified, Created: item.Created, Version: item.Version}
}

// Result is the answer to an operation on one key. It is also filled in when
// the error is [ErrConditionFailed].
type Result struct {
	// Timestamp is when the write committed, or the moment that the read saw.
	Timestamp int64
	// Item is what a read found, or what the key held before a write, if Found.
	// A write returns the value only [WithPrevious].
	Item
	Found bool
	// Total is the counter after an add.
	Total int64
	// Skipped is how many mutations of a chain were passed over.
	Skipped int
	// ByFollower means that a read was answered by a replica other than the leader.
	ByFollower bool
}

// An Op is an operation on one key, for [Client.Do] and [Client.Go]. It refers
// to the slices that it was made from.
type Op struct {
	key []byte

	isRead bool
	read   readOptions

	kind  seampb.Mutation_Kind
	value []byte
	delta int64
	chain *seampb.Mutation
	write WriteOption
	// needs is a condition beside write's, which is kept apart so that it takes no memory of its own.
	needs need
	old   []byte
}

type need uint8

const (
	needsNothing need = iota
	needsOld
	needsAbsence
	needsValue
)

// OpGet is [Client.Get] as an Op.
func OpGet(key []byte, options ...ReadOption) Op {
	return Op{key: key, isRead: true, read: readOptionsOf(options)}
}

// OpPut is [Client.Put] as an Op.
func OpPut(key, value []byte, options ...WriteOption) Op {
	return Op{key: key, kind: seampb.Mutation_PUT, value: value, write: mergeWriteOptions(options)}
}

// OpDelete is [Client.Delete] as an Op.
func OpDelete(key []byte, options ...WriteOption) Op {
	return Op{key: key, kind: seampb.Mutation_DELETE, write: mergeWriteOptions(options)}
}

// OpAdd is [Client.Add] as an Op.
func OpAdd(key []byte, delta int64, options ...WriteOption) Op {
	op := Op{key: key, kind: seampb.Mutation_ADD, delta: delta, write: mergeWriteOptions(options)}
	if op.write.given.has(optMustExist) {
		op.needs = needsValue
	}
	return op
}

// OpCompareAndSwap is [Client.CompareAndSwap] as an Op.
func OpCompareAndSwap(key, old, value []byte, options ...WriteOption) Op {
	op := OpPut(key, value, options...)
	op.needs, op.old = needsOld, old
	return op
}

// OpPutIfAbsent is [Client.PutIfAbsent] as an Op.
func OpPutIfAbsent(key, value []byte, options ...WriteOption) Op {
	op := OpPut(key, value, options...)
	op.needs = needsAbsence
	return op
}

// OpMutate is [Client.Mutate] as an Op.
func OpMutate(key []byte, chain *seampb.Mutation, options ...WriteOption) Op {
	if chain == nil {
		chain = &seampb.Mutation{}
	}
	return Op{key: key, chain: chain, write: mergeWriteOptions(options)}
}

// Get reads a key. An absent key is no error: see [Result.Found].
func (c *Client) Get(ctx context.Context, key []byte, options ...ReadOption) (Result, error) {
	return c.Do(ctx, OpGet(key, options...))
}

// Put sets a key's value.
func (c *Client) Put(ctx context.Context, key, value []byte, options ...WriteOption) (Result, error) {
	return c.Do(ctx, OpPut(key, value, options...))
}

// Delete removes a key. [Result.Found] says whether it existed.
func (c *Client) Delete(ctx context.Context, key []byte, options ...WriteOption) (Result, error) {
	return c.Do(ctx, OpDelete(key, options...))
}

// Add adds delta to a counter, which is decimal text and 0 if absent. The new
// value is [Result.Total]. It may be declined with [ErrBelowFloor], [ErrAboveCeiling], [ErrAbsent], [ErrOverflow] or [ErrNotCounter].
func (c *Client) Add(ctx context.Context, key []byte, delta int64, options ...WriteOption) (Result, error) {
	return c.Do(ctx, OpAdd(key, delta, options...))
}

// CompareAndSwap sets a key's value if the key exists and holds old, and
// otherwise fails with [ErrConditionFailed].
func (c *Client) CompareAndSwap(ctx context.Context, key, old, value []byte, options ...WriteOption) (Result, error) {
	return c.Do(ctx, OpCompareAndSwap(key, old, value, options...))
}

// PutIfAbsent creates a key, or fails with [ErrConditionFailed] if it exists.
func (c *Client) PutIfAbsent(ctx context.Context, key, value []byte, options ...WriteOption) (Result, error) {
	return c.Do(ctx, OpPutIfAbsent(key, value, options...))
}

// Mutate atomically runs the first mutation of a chain whose conditions hold,
// or fails with [ErrConditionFailed] if there is none. Conditions and floors
// belong in the chain, not in the options.
func (c *Client) Mutate(ctx context.Context, key []byte, chain *seampb.Mutation, options ...WriteOption) (Result, error) {
	return c.Do(ctx, OpMutate(key, chain, options...))
}

// Do runs an operation and waits for its result.
func (c *Client) Do(ctx context.Context, op Op) (Result, error) {
	if err := op.validate(); err != nil {
		return Result{}, err
	}
	k := c.newCall(ctx)
	op.fill(k)
	k.start()
	if err := k.block(); err != nil {
		return Result{}, err
	}
	result, err := k.result, k.err
	k.recycle()
	return result, err
}

// Go starts an operation and returns at once; done is called exactly once with
// its result. It is the cheapest way to keep many operations in flight; see also [Batch].
//
// done may run on any goroutine, even before Go returns. It holds up other
// results, so it must not block, but it may call Go. The operation's slices
// must not change until it is called. A deadline may take some tens of milliseconds
// to be noticed, and among hundreds of calls a cancellation half a second.
func (c *Client) Go(ctx context.Context, op Op, done func(Result, error)) {
	if err := op.validate(); err != nil {
		done(Result{}, err)
		return
	}
	k := c.newCall(ctx)
	op.fill(k)
	k.done = done
	k.start()
}

func (op *Op) validate() error {
	switch {
	case len(op.key) == 0:
		return invalid("the key is empty")
	case len(op.key) > MaxKeySize:
		return invalid("the key has %d bytes, and the limit is %d", len(op.key), MaxKeySize)
	case len(op.value) > MaxValueSize:
		return invalid("the value has %d bytes, and the limit is %d", len(op.value), MaxValueSize)
	case op.isRead:
		return op.read.check(aGet)
	case op.chain != nil:
		return op.validateChain(op.chain, aChain)
	}
	kind := aPutOrDelete
	if op.kind == seampb.Mutation_ADD {
		kind = anAdd
	}
	if len(op.write.conditions) == 0 {
		return op.write.check(kind)
	}
	m := &seampb.Mutation{Kind: op.kind, Value: op.value, Conditions: op.write.conditions}
	if op.needs != needsNothing {
		m.Conditions = append(slices.Clip(m.Conditions), ValueIs(op.old))
	}
	return op.validateChain(m, kind)
}

// validateChain refuses what a range would pass over, or would take only until its key spills.
func (op *Op) validateChain(chain *seampb.Mutation, kind *callKind) error {
	for m, length := chain, 1; m != nil; m, length = m.Otherwise, length+1 {
		switch {
		case length > seampb.MaxChain:
			return invalid("the write has more than %d alternatives", seampb.MaxChain)
		case m.Kind == seampb.Mutation_DELETE_SPAN:
			return invalid("a span is deleted by DeleteSpan")
		case slices.Contains(m.Conditions, nil): // a node would receive it as "the value is empty"
			return invalid("a condition is nil")
		case (m.Floor != nil || m.Ceiling != nil || m.Delta != 0) && m.Kind != seampb.Mutation_ADD, len(m.Value) > 0 && m.Kind != seampb.Mutation_PUT:
			return invalid("only an add takes a delta, a floor or a ceiling, and only a put a value")
		}
	}
	if err := op.write.check(kind); err != nil || op.write.requestID == "" {
		return err
	}
	return plan.CheckSpill(&seampb.Write{Key: op.key, Mutation: chain, WantPrevious: op.write.given.has(optValue)})
}

// fill makes the operation k's request.
func (op *Op) fill(k *call) {
	if k.isOp, k.key = true, op.key; op.isRead {
		k.setRead(op.key, seampb.Read_GET, op.read)
		return
	}
	chain := op.chain
	if chain == nil {
		chain = &k.mutation
		chain.Kind, chain.Value, chain.Delta, chain.Conditions = op.kind, op.value, op.delta, op.write.conditions
		if op.write.given.has(optFloor) {
			k.floor, chain.Floor = op.write.floor, &k.floor
		}
		if op.write.given.has(optCeiling) {
			chain.Ceiling = new(op.write.ceiling)
		}
		if op.needs != needsNothing {
			if k.condition.Value = op.old; op.needs != needsOld {
				k.condition.Target = seampb.Condition_VERSION
			}
			if op.needs == needsValue {
				k.condition.Relation = seampb.Condition_GREATER
			}
			chain.Conditions = append(append(k.conditions[:0], op.write.conditions...), &k.condition)
		}
	}
	k.setWrite(op.key, chain, op.write)
}

// resultOf interprets the response to an Op.
func (k *call) resultOf(resp *seampb.Response, err error) (Result, error) {
	if err != nil {
		return Result{}, err
	}
	r := Result{Timestamp: resp.Timestamp, Total: resp.Total, Skipped: int(resp.Skipped), ByFollower: resp.ByFollower}
	if resp.Item != nil {
		r.Item, r.Found = itemOf(k.key, resp.Item), true
	}
	switch {
	case resp.BelowFloor:
		err = ErrBelowFloor
	case resp.AboveCeiling:
		err = ErrAboveCeiling
	case k.mustExist && !r.Found:
		err = ErrAbsent
	case k.branches > 0 && r.Skipped >= k.branches:
		err = ErrConditionFailed
	}
	return r, err
}
