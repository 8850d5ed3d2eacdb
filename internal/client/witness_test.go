package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// In a fake, a store's ID is also that of its replicas and of its incarnation.

func (r *fakeRange) claim() *seampb.Claim {
	claim := &seampb.Claim{Range: r.route.Range.Id, Term: r.route.Term}
	for _, m := range r.route.Range.Members {
		if m.Store != r.route.Leader {
			claim.Witnesses = append(claim.Witnesses, m.Store, m.Store)
		}
	}
	return claim
}

func (n *fakeNode) word(q *seampb.Question) *seampb.Word {
	n.questions.Add(1)
	word := &seampb.Word{Tag: q.Tag}
	if i := slices.IndexFunc(n.f.ranges, func(r *fakeRange) bool { return r.route.Range.Id == q.Range }); i >= 0 {
		word.Range, word.Replica, word.Incarnation, word.Term = q.Range, n.store, n.store, n.f.ranges[i].route.Term
	}
	if n.amend != nil {
		n.amend(word)
	}
	return word
}

// witnessed returns a client whose connections to all the nodes are open.
func (f *fake) witnessed() *Client {
	c := f.warm(Config{})
	for _, n := range f.nodes {
		<-c.nodes.at(n.addr).connection().opened
	}
	return c
}

// readsOf returns whether each read that a Get sent was witnessed.
func (f *fake) readsOf(c *Client) (witnessed []bool) {
	f.t.Helper()
	if got, err := c.Get(testContext(f.t), key); err != nil || string(got.Value) != string(value) {
		f.t.Fatalf("got %q, %v", got.Value, err)
	}
	for _, s := range f.sightings() {
		witnessed = append(witnessed, s.req.Read.Witnessed)
	}
	return witnessed
}

func TestCurrentReadAsksAWitness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		c := f.witnessed()
		if got := f.readsOf(c); !slices.Equal(got, []bool{true}) {
			t.Errorf("the reads were witnessed: %v", got)
		}
		if n := f.nodes[0].questions.Load(); n != 0 {
			t.Errorf("the leader was asked %d questions", n)
		}
	})
}

func TestWordsThatBearOutNothing(t *testing.T) {
	for name, amend := range map[string]func(*seampb.Word){
		"a later term":        func(w *seampb.Word) { w.Term++ },
		"another range":       func(w *seampb.Word) { w.Range++ },
		"another replica":     func(w *seampb.Word) { w.Replica += 10 },
		"another incarnation": func(w *seampb.Word) { w.Incarnation += 10 },
		"no replica":          func(w *seampb.Word) { *w = seampb.Word{Tag: w.Tag} },
		"an earlier question": func(w *seampb.Word) { w.Tag-- },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFake(t, 3)
				c := f.witnessed()
				f.locked(func() { f.nodes[1].amend, f.nodes[2].amend = amend, amend })
				if got := f.readsOf(c); !slices.Equal(got, []bool{true, false}) {
					t.Errorf("the reads were witnessed: %v", got)
				}
			})
		})
	}
}

func TestSilentWitnessesAreLeftBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		c := f.witnessed()
		f.nodes[1].freeze()
		for asked := f.nodes[2].questions.Load(); f.nodes[2].questions.Load() < asked+10; {
			f.readsOf(c)
		}
		f.nodes[2].freeze()
		for !slices.Equal(f.readsOf(c), []bool{false}) {
		}
	})
}

// A node asks to be avoided after each restart, and may then lead nothing that the client uses.
func TestShunnedWitnessesAreAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 3)
		f.nodes[1].draining.Store(true)
		f.nodes[2].draining.Store(true)
		c := f.witnessed()
		if got := f.readsOf(c); !slices.Equal(got, []bool{false}) {
			t.Fatalf("the reads were witnessed: %v", got)
		}
		f.nodes[1].draining.Store(false)
		for ctx := briefly(t, 10*time.Second); !f.readsOf(c)[0]; {
			if ctx.Err() != nil {
				t.Fatal("no witness was asked again")
			}
		}
	})
}

func TestCrowding(t *testing.T) {
	const roundTrip = time.Millisecond
	for _, test := range []struct {
		name      string
		gap, wait time.Duration
		want      bool
	}{
		{"saturated", 10 * time.Microsecond, 10 * roundTrip, true},
		{"busy on a long link", 10 * time.Microsecond, 2 * roundTrip, false},
		{"waiting for a slow disk", time.Millisecond, 50 * roundTrip, false},
	} {
		var c crowding
		var now time.Duration
		for range 2 * crowdSample {
			now += test.gap
			c.note(now, int(test.wait/test.gap), roundTrip)
		}
		if c.at(now) != test.want || c.at(now+crowdLasts) {
			t.Errorf("%s: crowded is %v, and later %v", test.name, c.at(now), c.at(now+crowdLasts))
		}
	}
}

// A former leader may be paused before the client has heard of its successor.
func TestOnlyAFirstReadLeavesALateLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFake(t, 3).warm(Config{})
		read, write := c.newCall(t.Context()), c.newCall(t.Context())
		read.setRead(key, seampb.Read_GET, readOptionsOf(nil))
		write.setWrite(key, &seampb.Mutation{Kind: seampb.Mutation_PUT}, WriteOption{})
		read.route, write.route = c.routes.Lookup(key), c.routes.Lookup(key)
		if !read.target.leader || !read.isMovable() || write.isMovable() {
			t.Errorf("a current read moves: %v; a write: %v", read.isMovable(), write.isMovable())
		}
		if read.failures++; read.isMovable() {
			t.Error("a read that has failed once moves again")
		}
	})
}
