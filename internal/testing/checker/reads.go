package checker

import (
	"fmt"
	"time"
)

// maxStaleness is how old a timestamp that a replica calls recent may be.
const maxStaleness = time.Minute

// checkReads judges what can be told from each read alone. It returns the
// operations that the other checks should look at.
func (v *Verdict) checkReads(began time.Time, ops []*Op) []*Op {
	kept := make([]*Op, 0, len(ops))
	for _, op := range ops {
		if op.IsRead() {
			if op.Outcome != OK {
				continue
			}
			if flaw := op.misshapen(); flaw != "" {
				v.fail(Shape, flaw, op)
				continue
			}
			if age := began.Add(op.Call).Sub(time.Unix(0, op.TS)); op.Recent && age > maxStaleness {
				v.fail(Fresh, fmt.Sprintf("a recent read is %v old", age), op)
			}
		}
		kept = append(kept, op)
	}
	return kept
}

// misshapen says why no state at all could have given a read its answer.
func (op *Op) misshapen() string {
	for i, r := range op.Rows {
		switch {
		case r.Key < op.Key || op.Kind == Get && r.Key != op.Key || op.End != "" && r.Key >= op.End:
			return fmt.Sprintf("%s was not asked for", r.Key)
		case i > 0 && r.Key <= op.Rows[i-1].Key:
			return fmt.Sprintf("%s comes after %s", r.Key, op.Rows[i-1].Key)
		case r.Value == "":
			return fmt.Sprintf("%s has an empty value", r.Key)
		}
	}
	switch {
	case op.Limit > 0 && len(op.Rows) > op.Limit:
		return "the answer has more rows than its limit"
	case op.More && (op.Limit == 0 || len(op.Rows) < op.Limit):
		return "the answer stops short of its limit"
	case op.Counted && op.Total != int64(len(op.Rows)):
		return "the count is not that of the rows at its timestamp"
	case op.moment() == 0 && (op.Kind == Scan || op.Recent || op.txn != nil):
		return "the answer does not say which moment it shows"
	}
	return ""
}

// moment is the timestamp whose state a read must show exactly. It is 0 for a
// current read of one key, which is only promised to be linearizable.
func (op *Op) moment() int64 {
	switch {
	case op.At != 0:
		return op.At
	case op.Kind == Get && !op.Recent && op.txn == nil:
		return 0
	}
	return op.TS
}

// reach is the span that an operation speaks for. A scan that does
// not say there is more speaks for all of its span, even at its limit.
func (op *Op) reach() (start, end string) {
	switch {
	case op.Kind != Scan || !op.More:
		return op.Key, op.End
	case op.Reverse:
		return op.Rows[0].Key, op.End
	}
	return op.Key, op.Rows[len(op.Rows)-1].Key + "\x00"
}

// exactness is the check that an operation fails if it saw the wrong version.
func (op *Op) exactness() Check {
	switch {
	case op.Final:
		return Durable
	case !op.IsRead() || op.txn != nil:
		return Conditions
	case op.isCurrent():
		return Snapshot
	}
	return ExactAt
}
