package sim

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
	"github.com/seamkv/seam/internal/kv/system"
)

// FirstExpirySeed and the billion seeds after it have policies by which keys expire, mostly beside a wrong clock.
// The nodes keep the marks (R72), and whatever one calls due is held to the true time. The deletion itself is an ordinary write.
const FirstExpirySeed = 81_000_000_000

const (
	versionsDue     = "versions that were due to expire"
	dueSinceAStart  = "of them, on a node that had been up for less than their life"
	longestLifetime = 12 * time.Second
)

// An ageWatch has every put that was acknowledged, and every verdict, by key. Either may come first.
type ageWatch struct {
	storm    *workload
	puts     map[string][]*stamped
	verdicts map[string][]verdict
}

type stamped struct {
	timestamp int64
	sent      time.Duration
	due       bool
}

// A verdict says that a key's versions through closed had been sent by some time.
type verdict struct {
	closed int64
	sentBy time.Duration
	node   string
	young  bool
}

func (w *workload) startExpiry() {
	c := w.c
	if c.ages.puts == nil {
		c.ages = ageWatch{puts: map[string][]*stamped{}, verdicts: map[string][]verdict{}}
	}
	c.ages.storm = w
	c.setExpiry(keys.Span{}, c.between(time.Second, longestLifetime))
	w.repeat(time.Second, func() {
		if start, end := w.span(); c.chance(0.125) {
			c.setExpiry(keys.Span{Start: start, End: end}, pick(c, 0, time.Second, c.between(time.Second, longestLifetime)))
		}
	})
}

func (c *Cluster) setExpiry(span keys.Span, life time.Duration) {
	c.editPolicies(span, func(p *seampb.Policy) { p.ExpireAfter = int64(life) }, func(bool) {})
}

func (c *Cluster) notePut(call *Call) {
	w := call.Request.Write
	if c.ages.puts == nil || call.repeats || w.Mutation.GetKind() != seampb.Mutation_PUT || len(w.Mutation.Conditions) > 0 {
		return
	}
	key, put := string(w.Key), &stamped{timestamp: call.Response.Timestamp, sent: call.began}
	c.ages.puts[key] = append(c.ages.puts[key], put)
	for _, v := range c.ages.verdicts[key] {
		c.judgeAge(key, put, v)
	}
}

func (c *Cluster) judgeAge(key string, put *stamped, v verdict) {
	switch {
	case put.timestamp > v.closed:
	case put.sent > v.sentBy:
		c.Failf("%s would have let the version %d of %s expire %v early", v.node, put.timestamp, key, put.sent-v.sentBy)
	case !put.due:
		put.due = true
		if c.counts.note(versionsDue); v.young {
			c.counts.note(dueSinceAStart)
		}
	}
}

// A marker does what package expiry does with the marks. Any node may take itself for the first range's leader.
type marker struct {
	*process
	marks system.Marks
	// judged has the last verdict on each key.
	judged map[string]int64
}

func (m *marker) step() {
	c, st := m.c, m.store
	m.after(c.between(100*time.Millisecond, 700*time.Millisecond), otherWork, m.step)
	if st.SystemStale() || c.ages.puts == nil {
		return
	}
	held, witnessed := st.System(), st.Witnessed()
	m.marks.Learn(held, witnessed)
	m.judge(held, witnessed)
	if c.ages.storm.stopped || m.directory.Lookup(nil).GetLeader() != st.ID() && !c.chance(0.05) { // the cluster must settle after a storm
		return
	}
	for _, span := range m.marks.Wanted(witnessed) {
		m.mark(span)
	}
	if update := m.marks.Save(witnessed); update != nil {
		c.askSystem(&seampb.SystemOp{Update: update}, func(system.Records, bool) {})
	}
}

func (m *marker) mark(span keys.Span) {
	at, _ := m.store.Time()
	read := &scan.Scan{Span: span, Shape: seampb.Read_BOUNDS, Mode: seampb.Read_AT, Timestamp: seampb.Round(at), Confirmed: true}
	m.c.Scan(read, 3*time.Second, func(r *seampb.Response) {
		if r.Error == nil {
			m.offer(otherWork, func() { m.marks.Add(span, read.Timestamp, m.store.Witnessed()) })
		}
	})
}

func (m *marker) judge(held *system.Copy, witnessed time.Duration) {
	c := m.c
	if m.judged == nil {
		m.judged = map[string]int64{}
	}
	for _, key := range c.config.Keys {
		life := time.Duration(held.Policies.At([]byte(key)).GetExpireAfter())
		if closed := m.marks.Outlived([]byte(key), witnessed); closed != m.judged[key] {
			v := verdict{closed, c.now - life, m.node.Name, c.now-m.born < life}
			m.judged[key], c.ages.verdicts[key] = closed, append(c.ages.verdicts[key], v)
			for _, put := range c.ages.puts[key] {
				c.judgeAge(key, put, v)
			}
		}
	}
}
