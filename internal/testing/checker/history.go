// Package checker judges a record of what clients sent to a cluster and got
// back against the promises listed in docs/promises.md.
//
// It knows nothing of how Seam works and imports none of it. It asks three
// things of whoever makes the record: no value is empty or written twice to one
// key, a counter is changed only by adds, and the amounts added to a counter
// are so scattered that no two sets of them have the same sum. Then every
// answer names the writes that led to it, even those whose outcome was lost.
//
// Of transactions it asks two more. Each branch that writes puts a receipt, which nothing
// overwrites or deletes, unless the transaction is repeated under a request ID until it
// is answered. And the other adds to a counter that transactions add to are repeated likewise.
package checker

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// History is the record of one run. Every key in it was absent at the start.
type History struct {
	// Began is the wall clock at the moment from which all other times count.
	Began     time.Time
	Demands   Demands
	Ops       []*Op
	Faults    []Fault
	Aftermath *Aftermath
}

// Kind is what an operation asked for.
type Kind string

// The kinds of operation.
const (
	Put        Kind = "put"
	Swap       Kind = "swap"   // put if the key holds Expect
	Create     Kind = "create" // put if the key is absent
	Delete     Kind = "delete"
	DeleteSpan Kind = "delete-span"
	Add        Kind = "add"
	Get        Kind = "get"
	Scan       Kind = "scan"
	Txn        Kind = "txn"
)

// Outcome is what the client learned of an operation.
type Outcome string

// The outcomes of an operation.
const (
	OK      Outcome = "ok"
	Refused Outcome = "refused" // its condition or floor did not hold
	Failed  Outcome = "failed"  // it certainly changed nothing
	Unknown Outcome = "unknown" // it was applied, or will be, at most once
)

// Op is one request and its answer.
type Op struct {
	Client int `json:"client"`
	// Via is "go" for the Go client, "grpc" or "http" for the public API, or else the address that was sent an etcd request.
	Via    string        `json:"via"`
	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`

	Kind      Kind   `json:"kind"`
	Key       string `json:"key"`
	End       string `json:"end,omitempty"` // of a span; empty is open
	Value     string `json:"value,omitempty"`
	Expect    string `json:"expect,omitempty"`
	Delta     int64  `json:"delta,omitempty"`
	Floor     *int64 `json:"floor,omitempty"`
	RequestID string `json:"request_id,omitempty"`
	// A transaction runs Then if all of If holds, and is OK. Otherwise it runs Else, and is
	// Refused. It is also Refused, and runs nothing, if an add would pass its floor.
	If   []Leg `json:"if,omitempty"`
	Then []Leg `json:"then,omitempty"`
	Else []Leg `json:"else,omitempty"`
	// Date makes the request ID a dated one.
	Date  int64 `json:"date,omitempty"`
	Limit int   `json:"limit,omitempty"`
	// Reverse has a scan go from its last key to its first. Rows has them the other way round.
	Reverse bool `json:"reverse,omitempty"`
	// Page makes a scan with no limit fetch so many rows at a time, all at the first page's timestamp.
	Page int `json:"page,omitempty"`
	// Counted makes a current scan with no limit count its keys first, and then read them at the count's timestamp.
	Counted bool `json:"counted,omitempty"`
	// Snapshot marks a current scan that asked only for the writes acknowledged before it began.
	Snapshot bool `json:"snapshot,omitempty"`
	// A read is current unless it is At a timestamp, or leaves the choice of a Recent one to the replica.
	At     int64 `json:"at,omitempty"`
	Recent bool  `json:"recent,omitempty"`
	// Local asks for a read At a timestamp from the contacted node's own replica.
	Local bool `json:"local,omitempty"`
	// Final marks the scans that read everything back after the faults have ended.
	Final bool `json:"final,omitempty"`
	// Required marks an operation that must succeed: the fault that lasts throughout it leaves a majority.
	Required bool `json:"required,omitempty"`

	Outcome Outcome `json:"outcome"`
	Err     string  `json:"err,omitempty"`
	// TS is when a write committed, or the moment that a read saw; 0 if not reported.
	TS    int64 `json:"ts,omitempty"`
	Total int64 `json:"total,omitempty"` // of a count; or after an add, unchanged if it was refused
	// Previous is what a write found in its key, if that was reported.
	Previous *Row  `json:"previous,omitempty"`
	Rows     []Row `json:"rows,omitempty"`
	More     bool  `json:"more,omitempty"`
	// Replayed means that the answer to a transaction says that it was given before.
	Replayed bool `json:"replayed,omitempty"`

	// An operation that stands for a leg has its transaction, and that one's timestamp.
	txn       *Op
	committed int64
	noTotal   bool
}

// Row is one version of a key. An empty value means that the key is absent.
type Row struct {
	Key   string `json:"k,omitempty"`
	Value string `json:"v,omitempty"`
	TS    int64  `json:"ts,omitempty"`
}

// Fault is something done to the cluster. It explains a history, and is not judged.
type Fault struct {
	At   time.Duration `json:"at"`
	What string        `json:"what"`
}

// IsRead reports whether the operation can change nothing.
func (op *Op) IsRead() bool { return op.Kind == Get || op.Kind == Scan }

func (op *Op) isCurrent() bool { return op.At == 0 && !op.Recent }

// Class groups the operations that are counted together, as in "etcd scan-at".
func (op *Op) Class() string {
	class := "etcd " + string(op.Kind)
	if op.Via == "go" || op.Via == "grpc" || op.Via == "http" {
		class = op.Via + " " + string(op.Kind)
	}
	switch {
	case slices.ContainsFunc(op.Then, func(l Leg) bool { return l.Kind == Add }):
		class += "-transfer"
	case op.Kind == Txn && !slices.ContainsFunc(op.Then, func(l Leg) bool { return !l.isRead() }):
		class += "-read"
	case op.Snapshot:
		class += "-snapshot"
	case op.Counted:
		class += "-counted"
	case op.At != 0:
		class += "-at"
	case op.Recent:
		class += "-recent"
	}
	return class
}

// String describes the operation on one line, leaving out a scan's rows.
func (op *Op) String() string {
	op = op.whole()
	var b strings.Builder
	field := func(present bool, format string, args ...any) {
		if present {
			fmt.Fprintf(&b, format, args...)
		}
	}
	field(true, "[%.6fs %.6fs] client %d via %s: %s %s", op.Call.Seconds(), op.Return.Seconds(), op.Client, op.Via, op.Kind, op.Key)
	field(op.Kind == Txn, "%s", op.describeLegs(Leg.String))
	field(op.Kind == Scan || op.Kind == DeleteSpan, "..%s", op.End)
	field(op.Value != "", " = %s", op.Value)
	field(op.Expect != "", " if %s", op.Expect)
	field(op.Kind == Add, " %+d", op.Delta)
	if op.Floor != nil {
		field(true, " floor %d", *op.Floor)
	}
	field(op.RequestID != "", " id %s", op.RequestID)
	field(op.Reverse, " in reverse")
	field(op.Limit != 0, " limit %d", op.Limit)
	field(op.Page != 0, " in pages of %d", op.Page)
	field(op.At != 0, " at %d", op.At)
	field(op.Recent, " recent")
	field(op.Snapshot, " snapshot")
	field(op.Local, " local")
	field(true, " -> %s", op.Outcome)
	field(op.TS != 0, " @%d", op.TS)
	field(op.Replayed, " replayed")
	answered := op.answered()
	field(answered && (op.Kind == Add || op.Counted), " total %d", op.Total)
	field(answered && op.Kind == Scan, " %d rows", len(op.Rows))
	field(answered && op.Kind == Get, " %v", op.row(op.Key))
	field(op.More, " and more")
	field(op.Previous != nil, " was %v", op.Previous)
	field(op.Err != "", " (%s)", op.Err)
	return b.String()
}

// row is what a read said of a key.
func (op *Op) row(key string) Row {
	for _, r := range op.Rows {
		if r.Key == key {
			return r
		}
	}
	return Row{}
}

func (r Row) String() string {
	switch {
	case r.Value == "":
		return "nothing"
	case r.TS == 0:
		return r.Value
	}
	return fmt.Sprintf("%s@%d", r.Value, r.TS)
}
