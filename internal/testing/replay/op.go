package replay

import (
	"fmt"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
)

type kind int

const (
	single  kind = iota // a write of one key
	commit              // a transaction
	etcdTxn             // a transaction, through the etcd API
	piece               // a piece of a span delete
	read
)

// An op is a request and its answer. Answers are kept as text, which the judge writes afresh and compares.
type op struct {
	id   int64
	kind kind
	// how is its class.
	how string
	// ret is 0 if it was never answered, and ts until its timestamp is known.
	call, ret time.Duration
	ts        int64
	got       string

	// Every kind of write is described as a transaction. It has a request ID, which may be
	// dated, or the key of a receipt, or neither. If it was not answered, got means nothing.
	txn      *seampb.Txn
	name     string
	date     int64
	receipt  string
	answered bool
	// A public write may go through the public API, whose answers say less than the Go client's.
	public bool

	// A read covers a span, and depends only on its first rows if there is a limit.
	// want says what it should have got from the rows of the span.
	span  span
	limit int
	want  func([]row) string
	// A current read is linearizable. A complete one holds every write that was acknowledged
	// before it began, and a continued one began as another read, which gave it its timestamp.
	current, complete, continued bool
	// pins says that it made a pin at its timestamp.
	pins bool

	// reads is what the judge found it to depend on.
	reads []span
}

func (o *op) String() string {
	what := fmt.Sprintf("[%.70q, %.70q) limit %d", o.span.start, o.span.end, o.limit)
	if o.txn != nil {
		what = strings.ReplaceAll(fmt.Sprint(o.txn), padding+padding, "")
	}
	return fmt.Sprintf("#%d %s id=%q ts=%d called %.3fs answered %.3fs: %.700s", o.id, o.how, o.name, o.ts, o.call.Seconds(), o.ret.Seconds(), what)
}

// sees returns the timestamp of the state that its answer is about.
func (o *op) sees() int64 {
	if o.kind == read {
		return o.ts
	}
	return o.ts - 1
}

// deleting returns a span delete's piece, with neither timestamp nor answer.
func (o *op) deleting(start, end []byte) *op {
	p := *o
	p.txn = &seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_DELETE, Key: start, End: end}}}
	return &p
}

// naming returns the option that gives a write its request ID, if it has one.
func (o *op) naming() []client.WriteOption {
	switch {
	case o.date != 0:
		return []client.WriteOption{client.DatedRequestID(o.name, o.date)}
	case o.name != "":
		return []client.WriteOption{client.RequestID(o.name)}
	}
	return nil
}

// previous returns what the answer to a step that writes one key says of the version before it.
func (o *op) previous(s *seampb.Step, was row) string {
	switch {
	case !o.public:
	case o.kind == commit || s.Kind == seampb.Step_ADD:
		return ""
	case !s.WantValue:
		return fmt.Sprint(was.live())
	}
	return was.text(s.WantValue)
}

// otherwise begins the answer to a write with a false check. A single write found the given row.
func (o *op) otherwise(check int, found row) string {
	switch {
	case o.kind == etcdTxn, o.public && (o.kind == single || len(o.txn.Otherwise) > 0):
		return "else: "
	case o.kind == single:
		return "else: " + found.text(o.txn.Then[0].WantValue)
	}
	return fmt.Sprintf("else %d: ", check)
}

type span struct{ start, end string }

// spanOf returns the span from key to end, or that of the key alone if there is no end.
func spanOf(key, end []byte) span {
	if end == nil {
		return span{string(key), string(key) + "\x00"}
	}
	return span{string(key), string(end)}
}

func (s span) overlaps(t span) bool { return s.start < t.end && t.start < s.end }

// A row is one version of a key, or its absence.
type row struct {
	key, value                 string
	modified, created, version int64
}

// padding fills out a value, and is left out of its text.
const padding = "."

func rowOf(key []byte, i client.Item) row {
	return row{string(key), string(i.Value), i.Modified, i.Created, i.Version}
}

func rowsOf(items []client.Item) (rows []row) {
	for _, i := range items {
		rows = append(rows, rowOf(i.Key, i))
	}
	return rows
}

func (r row) live() bool { return r.version > 0 }

func (r row) text(withValue bool) string {
	if !r.live() {
		return "-"
	}
	value := ""
	if withValue {
		value = strings.TrimRight(r.value, padding)
		value = fmt.Sprintf("%s+%d", value, len(r.value)-len(value))
	}
	return fmt.Sprintf("%.70q/%d=%s@%d,%d,v%d", r.key, len(r.key), value, r.modified, r.created, r.version)
}

func textOf(rows []row, withValues bool) string {
	var b strings.Builder
	for _, r := range rows {
		b.WriteString(r.text(withValues) + " ")
	}
	return b.String()
}

// readsTooLarge is the answer to a named transaction that reads more than can be kept for its repeats.
const readsTooLarge = "declined, as it reads too much"

func declined(key []byte, isCounter bool, total int64) string {
	return fmt.Sprintf("declined %s, a counter: %v, at %d", key, isCounter, total)
}

// difference shows two answers from where they part.
func difference(got, want string) string {
	g, w := strings.Fields(got), strings.Fields(want)
	i := 0
	for i < len(g) && i < len(w) && g[i] == w[i] {
		i++
	}
	return fmt.Sprintf("from field %d it got %.300s\nand should have got %.300s", i, strings.Join(g[i:], " "), strings.Join(w[i:], " "))
}
