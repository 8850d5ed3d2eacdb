package client

import (
	"cmp"

	"github.com/seamkv/seam/api/seampb"
)

// A ReadOption changes a read, which by default is current: linearizable, and
// answered by the leader. A call that cannot honor one fails with [ErrInvalid].
type ReadOption struct {
	is    optionSet
	apply func(readOptions, ReadOption) readOptions
	n     int64
	addr  string
}

type readOptions struct {
	given     optionSet
	mode      seampb.Read_Mode
	timestamp int64
	confirmed bool
	target    target
	limit     int
	keysOnly  bool
	reverse   bool
	forPaging bool
	snapshot  bool
	covering  bool
	coveredAt bool // Covering was given with a timestamp
}

// target says which replica a request should go to.
type target struct {
	leader bool   // begin with the leader, not with a follower
	addr   string // this node's word is final...
	only   bool   // ...even if it has no replica
	// from narrows the choice among followers, if it is not nil.
	from *Replicas
}

func readOptionsOf(options []ReadOption) (o readOptions) {
	for _, option := range options {
		if option.apply != nil {
			o = option.apply(o, option)
			o.given |= option.is
		}
	}
	o.target.leader = o.mode == seampb.Read_CURRENT
	o.coveredAt = o.covering && o.mode == seampb.Read_AT
	o.covering = o.covering && o.target.leader
	return o
}

// check returns why a call cannot honor the options, if it cannot.
func (o *readOptions) check(by *callKind) error {
	switch {
	case o.mode == seampb.Read_RECENT && o.given.has(optAt|optCovering):
		return invalid("Recent goes with neither At nor Covering")
	case o.limit < 0:
		return invalid("the limit is negative")
	}
	return by.refuse(o.given)
}

// At reads exactly the committed state at a timestamp, from a follower if one
// can answer.
func At(timestamp int64) ReadOption {
	return ReadOption{is: optAt, n: timestamp, apply: func(o readOptions, arg ReadOption) readOptions {
		o.mode, o.timestamp, o.confirmed = seampb.Read_AT, arg.n, false
		return o
	}}
}

// AtConfirmed is [At] for a timestamp no later than one that the cluster has
// returned, as when reading the next page of a scan. It waits for a node whose
// clock is a few seconds behind, and is served for as long as the data lasts.
func AtConfirmed(timestamp int64) ReadOption {
	return ReadOption{is: optAt, n: timestamp, apply: func(o readOptions, arg ReadOption) readOptions {
		o.mode, o.timestamp, o.confirmed = seampb.Read_AT, arg.n, true
		return o
	}}
}

// Recent reads the committed state at a timestamp that the replica picks, at
// most a few seconds old if it is connected, from a follower if one can answer.
//
// It spares the leader, and is off by default as it is not linearizable. Use it where an answer may be seconds
// old. A follower read once took 1.6 ms at the median and a current one 2.9, before those were made quicker
// (journal/decisions/witnessed-reads.md).
func Recent() ReadOption {
	return ReadOption{is: optRecent, apply: func(o readOptions, _ ReadOption) readOptions {
		o.mode, o.timestamp, o.confirmed = seampb.Read_RECENT, 0, false
		return o
	}}
}

// Snapshot makes a current scan or count cheaper, and its promise weaker. It still
// shows the state at one timestamp, with every write that was acknowledged before
// it began, and it never holds back a write. But it is not linearizable: of two
// writes to different ranges that are made one after the other while it runs, it
// may show only the second.
//
// That is why it is off by default. Use it where that order does not matter, above all if many callers scan a
// large cluster. With eight callers scanning eight ranges, it took 6.5 ms at the median against 10, and with one
// it gained little (journal/decisions/scans.md).
func Snapshot() ReadOption {
	return ReadOption{is: optSnapshot, apply: func(o readOptions, _ ReadOption) readOptions {
		o.snapshot = true
		return o
	}}
}

// Covering makes the timestamp of a current read good for other keys too: it is no earlier than any write
// that was acknowledged before the call, in any range. That costs a question to the nodes, and often
// an entry in the range's log.
//
// While the majority of some other range is out of reach, that cannot be known, and the timestamp is [Provisional].
// So give Covering to the later reads [At] it as well. They then miss no such write, or fail with [ErrProvisional].
//
// It is off by default for its cost. Use it if other keys will be read at the timestamp. The etcd API always pays for it,
// and its current reads went from 0.7 to 2.2 ms at the median (journal/bugs/f04-revisions-for-other-keys.md).
func Covering() ReadOption {
	return ReadOption{is: optCovering, apply: func(o readOptions, _ ReadOption) readOptions {
		o.covering = true
		return o
	}}
}

// OnNode reads from the node at addr, once, and from no other. If that node calls the timestamp
// the future, the others are asked whether it is: the error is [ErrUnavailable] unless they agree.
func OnNode(addr string) ReadOption {
	return ReadOption{is: optNode, addr: addr, apply: func(o readOptions, arg ReadOption) readOptions {
		o.target = target{addr: arg.addr, only: true}
		return o
	}}
}

// PreferNode is [OnNode], except that it goes elsewhere for a range of which
// the node has no replica.
func PreferNode(addr string) ReadOption {
	return ReadOption{is: optNode, addr: addr, apply: func(o readOptions, arg ReadOption) readOptions {
		o.target = target{addr: arg.addr}
		return o
	}}
}

// Limit makes a scan return at most n items. 0 is no limit.
func Limit(n int) ReadOption {
	return ReadOption{is: optLimit, n: int64(n), apply: func(o readOptions, arg ReadOption) readOptions {
		o.limit = int(arg.n)
		return o
	}}
}

// KeysOnly makes a scan leave out the values.
func KeysOnly() ReadOption {
	return ReadOption{is: optKeysOnly, apply: func(o readOptions, _ ReadOption) readOptions {
		o.keysOnly = true
		return o
	}}
}

// Reverse makes a scan go from the last key of its span to the first. With a [Limit] it returns the last so many.
func Reverse() ReadOption {
	return ReadOption{is: optReverse, apply: func(o readOptions, _ ReadOption) readOptions {
		o.reverse = true
		return o
	}}
}

// ForPaging makes the timestamp of a current scan with a [Limit] current for
// the whole span, not only for the keys returned, so that later pages read at
// it miss no write that was acknowledged before the first. It costs requests
// to every range of the span.
//
// That is why it is off by default. Use it to read further pages by hand. Neither its gain nor its cost was
// measured (journal/decisions/client.md).
func ForPaging() ReadOption {
	return ReadOption{is: optForPaging, apply: func(o readOptions, _ ReadOption) readOptions {
		o.forPaging = true
		return o
	}}
}

// A WriteOption changes a write. A call that cannot honor one fails with [ErrInvalid]. The zero option asks for nothing.
type WriteOption struct {
	given      optionSet
	requestID  string
	date       int64
	floor      int64
	ceiling    int64
	conditions []*seampb.Condition
	eachPiece  func(Piece) error
	// err is what was wrong with the option when it was made.
	err error
}

// mergeWriteOptions returns one option that says what all of them say.
func mergeWriteOptions(options []WriteOption) (o WriteOption) {
	for i := range options {
		option := &options[i]
		if again := o.given & option.given; again.has(optRequestID) && o.requestID != option.requestID ||
			again.has(optFloor) && o.floor != option.floor || again.has(optCeiling) && o.ceiling != option.ceiling || again.has(optEachPiece) {
			o.err = cmp.Or(o.err, invalid("a RequestID, a Floor, a Ceiling or an EachPiece is given twice, and only one could count"))
		}
		o.requestID, o.date, o.floor = cmp.Or(o.requestID, option.requestID), cmp.Or(o.date, option.date), cmp.Or(o.floor, option.floor)
		if o.ceiling = cmp.Or(o.ceiling, option.ceiling); option.eachPiece != nil {
			o.eachPiece = option.eachPiece
		}
		o.given, o.conditions, o.err = o.given|option.given, append(o.conditions, option.conditions...), cmp.Or(o.err, option.err)
	}
	return o
}

// check returns why a call cannot honor the option, if it cannot.
func (o *WriteOption) check(by *callKind) error {
	if o.given.has(optFloor) && o.given.has(optCeiling) && o.floor > o.ceiling {
		return invalid("the minimum, %d, is above the maximum, %d", o.floor, o.ceiling)
	}
	return cmp.Or(o.err, by.refuse(o.given))
}

// RequestID names a write. Made again with the same name and key, by any
// client, it changes nothing and returns the first result. Names are kept for
// the cluster's request.keep setting; using one for a different write to the
// same key is [ErrRequestIDReused]. An empty id is [ErrInvalid], so that a variable
// that was never set cannot let a write apply twice.
//
// A key that holds request.max-bytes of names, by default over two million, has new ones kept
// elsewhere. Each such write then costs about as much as a transaction.
//
// Writes have no name by default, as the client's own retries apply once without one, and a record for every write
// raised the engine's CPU for a request from about 13 µs to 21 (journal/decisions/exactly-once.md). Name a write that
// another call or process may repeat.
func RequestID(id string) WriteOption {
	o := WriteOption{given: optRequestID, requestID: id}
	if id == "" {
		o.err = invalid("the request ID is empty: give one, or leave the option out")
	}
	return o
}

// DatedRequestID is [RequestID] with a date: [Client.Now] from before the name's first use.
// The date is no part of the name, so a repeat may leave it out. One that gives it never
// applies twice, however late it comes: after request.keep it fails with [ErrUnknownOutcome].
// A date that is not in Unix nanoseconds, or is more than a minute ahead of the cluster's clock, is [ErrInvalid].
func DatedRequestID(id string, date int64) WriteOption {
	o := RequestID(id)
	if o.date = date; id == "" {
		o.err = invalid("a date needs a request ID")
	} else if date == 0 {
		o.err = invalid("the request ID's date is 0: give one, or use RequestID")
	}
	o.err = cmp.Or(o.err, checkDate(date))
	return o
}

func checkDate(date int64) error {
	if err := seampb.CheckDate(date); err != nil {
		return invalid("the request ID's date: %v", err)
	}
	return nil
}

// Floor makes an add fail with [ErrBelowFloor] if the total would be lower.
func Floor(floor int64) WriteOption { return WriteOption{given: optFloor, floor: floor} }

// Ceiling makes an add fail with [ErrAboveCeiling] if the total would be higher. A [Txn.Transfer] applies it to the credit.
func Ceiling(ceiling int64) WriteOption { return WriteOption{given: optCeiling, ceiling: ceiling} }

// WithPrevious makes a write return the value that the key had before.
func WithPrevious() WriteOption { return WriteOption{given: optPrevious} }

// WithTotal makes an add in a [Txn] return the counter's new value. The add then gets a
// version of its own, where those of a batch would share one. [Client.Add] always returns it.
//
// That is why it is off by default: a busy counter's history grows with every such add. Use it only where the caller needs
// the total; [BalanceOf] puts it in a journal entry for less. Its cost was not measured (journal/decisions/batched-transactions.md).
func WithTotal() WriteOption { return WriteOption{given: optTotal} }

// MustExist makes an add fail with [ErrAbsent] if its key has no value. A [Txn.Transfer] applies it to both.
//
// It is off by default, so that a counter needs no opening. Use it where a mistyped account must not be created. No cost was measured.
func MustExist() WriteOption { return WriteOption{given: optMustExist} }

// If makes a write to one key fail with [ErrConditionFailed] unless all the
// conditions hold.
func If(conditions ...*seampb.Condition) WriteOption {
	if len(conditions) == 0 {
		return WriteOption{}
	}
	return WriteOption{given: optIf, conditions: conditions}
}

// EachPiece makes [Client.DeleteSpan] call fn as soon as each piece of the span
// is deleted, from several goroutines at once. An error stops the deletion.
// DeleteSpan does not return while fn is running.
func EachPiece(fn func(Piece) error) WriteOption {
	return WriteOption{given: optEachPiece, eachPiece: fn}
}

// FromStart lets [Client.DeleteSpan] take an empty start for the start of the keyspace.
//
// It and [ToEnd] are off by default, so that a bound left empty by mistake deletes nothing. Give them only when that is
// meant.
func FromStart() WriteOption { return WriteOption{given: optFromStart} }

// ToEnd lets [Client.DeleteSpan] take an empty end for the end of the keyspace.
func ToEnd() WriteOption { return WriteOption{given: optToEnd} }

// ValueIs holds if the key exists and has that value.
func ValueIs(value []byte) *seampb.Condition {
	return &seampb.Condition{Target: seampb.Condition_VALUE, Value: value}
}

// VersionIs holds if the key's [Item.Version] is version. An absent key's is 0.
func VersionIs(version int64) *seampb.Condition {
	return &seampb.Condition{Target: seampb.Condition_VERSION, Number: version}
}

// NotPutSince holds if the key's [Item.Modified] is no later than timestamp, or if it is absent.
func NotPutSince(timestamp int64) *seampb.Condition {
	return &seampb.Condition{Target: seampb.Condition_MODIFIED, Relation: seampb.Condition_LESS, Number: max(timestamp, timestamp+1)}
}

// ModifiedAt holds if the key's [Item.Modified] is timestamp. An absent key's is 0.
func ModifiedAt(timestamp int64) *seampb.Condition {
	return &seampb.Condition{Target: seampb.Condition_MODIFIED, Number: timestamp}
}

// Before is for [Txn.IfCommitTime]. It holds if the transaction's timestamp is earlier than one in Unix nanoseconds.
func Before(timestamp int64) *seampb.Condition {
	return &seampb.Condition{Target: seampb.Condition_COMMIT_TIME, Relation: seampb.Condition_LESS, Number: timestamp}
}

// NotBefore holds exactly when [Before] does not.
func NotBefore(timestamp int64) *seampb.Condition {
	return &seampb.Condition{Target: seampb.Condition_COMMIT_TIME, Relation: seampb.Condition_GREATER, Number: min(timestamp, timestamp-1)}
}
