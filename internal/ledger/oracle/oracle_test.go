package oracle

import (
	"math"
	"testing"
	"time"
)

var key = NewKey(1, 5000)

// script is a history of one key. It notes whether any step was judged wrong.
type script struct {
	*Oracle
	wrong error
}

func (s *script) note(err error) {
	if s.wrong == nil {
		s.wrong = err
	}
}

func (s *script) put(ts int64) Seen {
	w := s.BeginPut(key)
	s.note(s.Applied(w, ts, 0))
	return Seen{w.Value, ts}
}

func (s *script) add(delta, ts, total int64) { s.note(s.Applied(s.BeginAdd(key, delta), ts, total)) }
func (s *script) read(seen Seen)             { s.note(s.Saw(s.BeginRead(key), seen)) }
func (s *script) readAt(ts int64, seen Seen) { s.note(s.Saw(ReadAt(key, ts), seen)) }

func (s *script) settle() {
	s.Settle(math.MaxInt64, math.MaxInt64, func(_ Key, err error) { s.note(err) })
}

func (s *script) doubt() Write {
	w := s.BeginPut(key)
	s.Unknown(w)
	return w
}

// Each history is run twice, with the last number just right and just wrong.
func TestHistories(t *testing.T) {
	for _, tt := range []struct {
		name         string
		right, wrong int64
		run          func(s *script, n int64)
	}{
		{"a follower read must hold a write that is acknowledged after it", 21, 20, func(s *script, ts int64) {
			first, w := s.put(10), s.BeginPut(key)
			s.readAt(20, first)
			s.note(s.Applied(w, ts, 0))
		}},
		{"a follower read holds every version up to its timestamp", 19, 20, func(s *script, ts int64) {
			first := s.put(10)
			s.put(20)
			s.readAt(ts, first)
		}},
		{"a write in flight is seen at the timestamp that it gets", 10, 11, func(s *script, ts int64) {
			w := s.BeginPut(key)
			s.read(Seen{w.Value, 10})
			s.note(s.Applied(w, ts, 0))
		}},
		{"a read does not go back on an earlier read", 0, 1, func(s *script, late int64) {
			first, w := s.put(10), s.BeginPut(key)
			r := s.BeginRead(key)
			s.read(Seen{w.Value, 20})
			if late == 1 {
				r = s.BeginRead(key)
			}
			s.note(s.Saw(r, first))
			s.note(s.Applied(w, 20, 0))
		}},
		{"a write commits after what was acknowledged before it", 11, 9, func(s *script, ts int64) {
			s.put(10)
			s.put(ts)
		}},
		{"a write of unknown outcome may land late, once", 30, 40, func(s *script, ts int64) {
			w := s.doubt()
			s.put(10)
			s.settle()
			s.read(Seen{w.Value, 30})
			s.read(Seen{w.Value, ts})
		}},
		{"a write of unknown outcome cannot land behind a read", 21, 20, func(s *script, ts int64) {
			first, w := s.put(10), s.doubt()
			s.readAt(20, first)
			s.read(Seen{w.Value, ts})
		}},
		{"a swap of unknown outcome keeps its condition", 0, 1, func(s *script, overwrite int64) {
			w := s.BeginPut(key)
			w.Expect = w.Known
			s.Unknown(w)
			if overwrite == 1 {
				s.put(10)
			}
			s.read(Seen{w.Value, 20})
		}},
		{"of two racing swaps one wins", 0, 1, func(s *script, both int64) {
			a, b := s.BeginPut(key), s.BeginPut(key)
			a.Expect, b.Expect = 0, 0
			if both == 1 {
				s.note(s.Applied(b, 20, 0))
			} else {
				s.note(s.Refused(b, Seen{a.Value, 10}))
			}
			s.note(s.Applied(a, 10, 0))
		}},
		{"adds acknowledged out of order form a chain", 12, 13, func(s *script, total int64) {
			a, b := s.BeginAdd(key, 5), s.BeginAdd(key, 7)
			s.note(s.Applied(b, 20, total))
			s.note(s.Applied(a, 10, 5))
		}},
		{"adds made together count together", 12, 7, func(s *script, total int64) {
			a, b := s.BeginAdd(key, 5), s.BeginAdd(key, 7)
			s.note(s.Applied(a, 10, total))
			s.note(s.Applied(b, 10, total))
		}},
		{"an add of unknown outcome excuses one gap", 7, 12, func(s *script, total int64) {
			s.Unknown(s.BeginAdd(key, 5))
			s.add(1, 10, 6)
			s.settle()
			s.add(1, 20, total)
		}},
		{"a shared counter grows by at least what is added", 105, 104, func(s *script, total int64) {
			s.Share(key)
			s.add(5, 10, 100)
			s.add(5, 20, total)
		}},
		{"a key at rest keeps its value", 5, 0, func(s *script, total int64) {
			s.add(5, 10, 5)
			s.settle()
			s.read(Seen{total, 10})
		}},
		{"a total too large to rest is kept whole", 1<<32 + 1, 1, func(s *script, total int64) {
			s.add(1<<32+1, 10, 1<<32+1)
			s.settle()
			s.read(Seen{total, 10})
		}},
	} {
		t.Run(tt.name, func(t *testing.T) {
			for _, n := range []int64{tt.right, tt.wrong} {
				s := &script{Oracle: New(func() time.Duration { return 1 })}
				tt.run(s, n)
				s.settle()
				if (s.wrong != nil) != (n == tt.wrong) {
					t.Errorf("with %d: %v", n, s.wrong)
				}
			}
		})
	}
}

func TestSettleKeepsWhatMayStillBeRead(t *testing.T) {
	s := &script{Oracle: New(func() time.Duration { return 5 })}
	first := s.put(10)
	s.put(20)
	for _, limits := range [][2]int64{{4, 20}, {5, 19}} {
		s.Settle(time.Duration(limits[0]), limits[1], func(_ Key, err error) { s.note(err) })
		s.readAt(19, first)
	}
	s.Settle(5, 20, nil)
	if h, _ := s.stripes[key.Index()%stripeCount].find(key); s.wrong != nil || h != nil {
		t.Errorf("%v, and still kept: %v", s.wrong, h)
	}
}

func TestSpan(t *testing.T) {
	var s Span
	check := func(what string, err error, wrong bool) {
		t.Helper()
		if (err != nil) != wrong {
			t.Errorf("%s: %v", what, err)
		}
	}
	check("partial before the deletion", s.Saw(s.BeginRead(0), 1, 2), true)
	s.BeginDelete(10)
	racing := s.BeginRead(0)
	check("partial where it was intact", s.Saw(s.BeginRead(10), 1, 2), true)
	check("partial during the deletion", s.Saw(s.BeginRead(19), 1, 2), false)
	check("deleted", s.Deleted(20), false)
	check("a current read that raced", s.Saw(racing, 2, 2), false)
	check("a current read afterwards", s.Saw(s.BeginRead(0), 1, 2), true)
	check("present at the deletion", s.Saw(s.BeginRead(20), 1, 2), true)
	check("empty at the deletion", s.Saw(s.BeginRead(20), 0, 2), false)

	s = Span{}
	s.BeginDelete(10)
	check("present during the deletion", s.Saw(s.BeginRead(20), 2, 2), false)
	check("deleted by then, it turns out", s.Deleted(20), true)
}

func BenchmarkPutAndRead(b *testing.B) {
	start := time.Now()
	o := New(func() time.Duration { return time.Since(start) })
	for i := int64(1); b.Loop(); i++ {
		k := NewKey(0, i*7919%10_000_000)
		w := o.BeginPut(k)
		if o.Applied(w, i, 0) != nil || o.Saw(o.BeginRead(k), Seen{w.Value, i}) != nil {
			b.Fatal("wrong")
		}
		if i%100_000 == 0 {
			o.Settle(math.MaxInt64, i-500_000, nil)
		}
	}
}
