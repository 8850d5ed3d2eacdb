package coordinator

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/plan"
	"github.com/seamkv/seam/internal/txn/steps"
)

// answering is a cluster that grants every lock within a millisecond. Its spans have no keys, and those under "slow/" are never read.
type answering struct {
	*granting
	logic   *Coordinator
	value   []byte
	answers []func()
	// largest is the size of the largest step, and page the most keys that a read has asked for.
	largest int
	page    uint32
	reads   int
}

func newAnswering(splits ...[]byte) *answering {
	c := &answering{granting: newGranting(splits...)}
	c.logic = New(c)
	return c
}

func (c *answering) Send(req *seampb.Request, _ Heard, then func(*seampb.Response)) {
	resp := &seampb.Response{Timestamp: c.Now()}
	if read := req.Read; read != nil {
		if c.page, c.reads = max(c.page, read.Limit), c.reads+1; bytes.HasPrefix(read.Key, []byte("slow/")) {
			resp.Resume = read.Key
		}
	} else {
		c.largest, resp.Step = max(c.largest, req.SizeVT()), &seampb.StepReply{Memory: new(seampb.RequestMemory)}
		for l := range steps.Locks(req.Write.Step.Locks) {
			g := steps.Grant{Timestamp: c.Now(), End: l.End}
			if !l.IsSpan() && l.Flags&steps.WantsValue != 0 && c.value != nil {
				g.Modified, g.Created, g.Version, g.Value = 1, 1, 1, c.value
			}
			resp.Step.Grants = steps.AppendGrant(resp.Step.Grants, &g)
		}
	}
	c.answers = append(c.answers, func() { then(resp) })
}

func (c *answering) submitAs(t *testing.T, share uint16, request *seampb.Txn) *Transaction {
	own := &Transaction{Caller: c, Share: share, Arrived: c.now, Deadline: c.now + time.Minute}
	if err := own.Plan(request); err != nil {
		t.Fatal(err)
	}
	c.logic.Submit(own)
	return own
}

func (c *answering) runFor(d time.Duration) {
	for until := c.now + d; c.now < until; c.now += time.Millisecond {
		c.logic.Advance()
		answers := c.answers
		c.answers = nil
		for _, answer := range answers {
			answer()
		}
	}
}

// surveying returns a transaction that checks a span so many times, and puts a value.
func surveying(prefix string, checks, valueBytes int) *seampb.Txn {
	check := &seampb.Check{Key: []byte(prefix + "/"), End: []byte(prefix + "0"), Condition: &seampb.Condition{Target: seampb.Condition_VERSION}}
	return &seampb.Txn{
		Checks: slices.Repeat([]*seampb.Check{check}, checks),
		Then:   []*seampb.Step{{Kind: seampb.Step_PUT, Key: []byte(prefix + "/k"), Value: make([]byte, valueBytes)}},
	}
}

func TestTransactionsThatWaitHoldBackOnlyTheirOwnCallers(t *testing.T) {
	t.Run("while they queue", func(t *testing.T) { expectOthersAnswered(t, longestQueue*3/4) })
	t.Run("later", func(t *testing.T) { expectOthersAnswered(t, 3*leastPatience) })
}

func expectOthersAnswered(t *testing.T, afterFlood time.Duration) {
	for name, flood := range map[string]struct {
		share uint16
		calls int
		txn   func(i int) *seampb.Txn
	}{
		"large ones behind a claim": {1, 4, func(int) *seampb.Txn { return surveying("slow/a", 1, keys.MaxValueSize) }},
		"many behind a claim":       {2, 5 * mostActive, func(int) *seampb.Txn { return surveying("slow/a", 1, 1) }},
		"many claims":               {2, 2 * mostClaims, func(i int) *seampb.Txn { return surveying(fmt.Sprintf("slow/%03d", i), 1, 1) }},
	} {
		c := newAnswering()
		for i := range flood.calls {
			c.submitAs(t, flood.share, flood.txn(i))
		}
		c.runFor(afterFlood)
		others := []*Transaction{c.submitAs(t, 1, transfer(1, 1, 2)), c.submitAs(t, 1, surveying("other", 1, 1))}
		c.runFor(leastPatience / 2)
		for _, other := range others {
			if other.outcome == nil {
				t.Errorf("%s: another has no answer (%v)", name, other.err)
			}
		}
	}
}

func TestShareThatFillsTheRoomLeavesAnotherItsPart(t *testing.T) {
	for name, bytes := range map[string]int{"places": 1, "bytes": mostActiveBytes / roomParts / 4} {
		var q queue
		var r room
		admit := func(share uint16) (admitted int) {
			for range 2 * mostActive {
				q.push(&Transaction{Share: share})
			}
			for own := q.pop(&r); own != nil; own = q.pop(&r) {
				r.take(own.Share, lingeringPerPlace, bytes)
				admitted++
			}
			return admitted
		}
		if first, second := admit(1), admit(2); first > mostActive || second < first/roomParts || second > first/roomParts+1 {
			t.Errorf("by %s, %d of one share are let in, and then %d of another", name, first, second)
		}
	}
}

func TestSpanWithManyChecksIsReadInSmallPages(t *testing.T) {
	const checks = 1000
	c := newAnswering()
	for i := range mostClaims {
		c.submitAs(t, 0, surveying(fmt.Sprintf("slow/%03d", i), checks, 1))
	}
	if c.runFor(leastPatience); c.page == 0 || c.page*checks*mostClaims > pageEffort {
		t.Errorf("it asked for %d keys at once", c.page)
	}
}

// A Commit that no node would take would lose its session, again at each try.
func TestWhateverIsDecidedFitsInARequest(t *testing.T) {
	const requestBytes = 4<<20 - 16
	long := func(i, j int) []byte {
		return append(fmt.Appendf(nil, "%03d/%04d", i, j), make([]byte, keys.MaxKeySize-8)...)
	}
	put := func(key []byte, size int) *seampb.Step {
		return &seampb.Step{Kind: seampb.Step_PUT, Key: key, Value: make([]byte, size)}
	}
	for name, shape := range map[string]struct {
		rangesEach, storedBytes int
		steps                   func(i int) []*seampb.Step
	}{
		"the largest values": {0, 0, func(i int) []*seampb.Step {
			return []*seampb.Step{put(long(i, 0), keys.MaxValueSize), put(long(i, 1), keys.MaxValueSize)}
		}},
		"the most keys": {0, 0, func(i int) (list []*seampb.Step) {
			for j := range plan.MaxLegs - 1 {
				list = append(list, put(long(i, j), 20<<10))
			}
			return list
		}},
		"touches and reads": {0, 900 << 10, func(i int) []*seampb.Step {
			return []*seampb.Step{{Kind: seampb.Step_TOUCH, Key: long(i, 0)}, {Key: long(i, 1), WantValue: true}, put(long(i, 2), keys.MaxValueSize)}
		}},
		"spans of many ranges": {230, 0, func(i int) []*seampb.Step {
			return []*seampb.Step{{Kind: seampb.Step_DELETE, Key: long(i, 0), End: long(i, 9999)}}
		}},
		"spans of half as many": {120, 0, func(i int) []*seampb.Step {
			return []*seampb.Step{{Kind: seampb.Step_DELETE, Key: long(i, 0), End: long(i, 9999)}}
		}},
	} {
		const calls = 4
		var splits [][]byte
		for i := range calls * shape.rangesEach {
			splits = append(splits, long(i/shape.rangesEach, 1+i%shape.rangesEach))
		}
		c := newAnswering(splits...)
		c.value = make([]byte, shape.storedBytes)
		for i := range calls {
			c.submitAs(t, 0, &seampb.Txn{RequestId: fmt.Append(nil, "id", i), Then: shape.steps(i)})
		}
		if c.runFor(longestQueue); c.done != calls || c.largest > requestBytes || c.largest < batchBytes/2 {
			t.Errorf("%s: %d were answered, and the largest step had %d bytes", name, c.done, c.largest)
		}
	}
}
