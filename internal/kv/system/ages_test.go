package system

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/peers"
)

// A marking is one store at a time that keeps the marks. Its timestamps are the true time.
type marking struct {
	t              *testing.T
	records        Records
	marks          Marks
	now, witnessed time.Duration
}

func (m *marking) copy() *Copy {
	c, err := Decode(m.records)
	if err != nil {
		m.t.Fatal(err)
	}
	return c
}

func (m *marking) apply(put *seampb.SystemUpdate_Put) {
	m.records, _ = m.records.Apply(&seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{put}})
}

func (m *marking) expire(start, end string, after time.Duration) error {
	c := m.copy()
	put, err := c.SetPolicies(c.Policies.Edit(keys.Span{Start: []byte(start), End: []byte(end)}, func(p *seampb.Policy) { p.ExpireAfter = int64(after) }))
	if err == nil {
		m.apply(put)
	}
	return err
}

func (m *marking) run(d time.Duration) {
	for end := m.now + d; m.now < end; {
		m.now, m.witnessed = m.now+time.Second, m.witnessed+time.Second
		m.marks.Learn(m.copy(), m.witnessed)
		for _, span := range m.marks.Wanted(m.witnessed) {
			m.marks.Add(span, int64(m.now), m.witnessed)
		}
		m.records, _ = m.records.Apply(m.marks.Save(m.witnessed))
	}
}

func (m *marking) restart() { m.marks, m.witnessed = Marks{}, 0 }

// youngestDue is the age of the latest version that may go.
func (m *marking) youngestDue(key string) time.Duration {
	return m.now - time.Duration(m.marks.Outlived([]byte(key), m.witnessed))
}

func (m *marking) expect(key string, least, most time.Duration) {
	m.t.Helper()
	if age := m.youngestDue(key); age < least || age > most {
		m.t.Fatalf("after %v, %q is due at an age of %v, and not of %v to %v", m.now, key, age, least, most)
	}
}

func TestAgesOutlastRestarts(t *testing.T) {
	m := &marking{t: t}
	_ = m.expire("a", "b", time.Hour)
	for range 40 {
		m.restart()
		m.run(2 * time.Minute)
		m.expect("a", min(m.now, time.Hour), time.Hour+7*time.Minute)
		m.expect("b", m.now, m.now)
	}
	for range 1000 { // so short a life must not take away what others have saved
		m.restart()
		m.run(time.Second)
	}
	m.expect("a", time.Hour, time.Hour+7*time.Minute+1000*time.Second)
}

// Each store in turn gains all that it may, just after it has learned the marks.
func TestWhatClocksGainDoesNotAddUp(t *testing.T) {
	m := &marking{t: t}
	_ = m.expire("a", "b", time.Minute)
	for range 100 {
		m.restart()
		m.run(time.Second)
		m.witnessed += peers.Overrun
		for range 1 + rand.N(10) {
			m.run(time.Second)
			m.expect("a", min(m.now, time.Minute), 10*time.Minute)
		}
	}
}

func TestMarksServeOnlyTheKeysThatWereRead(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		m := &marking{t: t}
		_, _ = m.expire("b", "d", time.Minute), m.expire("x", "y", time.Minute)
		m.run(2 * time.Minute)
		if _, _ = m.expire("c", "d", 62*time.Second), m.expire("y", "z", time.Minute); restarted {
			m.restart()
		}
		m.run(2 * peers.Overrun)
		m.expect("b", time.Minute, time.Minute+15*time.Second)
		m.expect("c", 62*time.Second, 77*time.Second)
		m.expect("y", m.now, m.now)

		m.marks.Add(keys.Span{Start: []byte("x"), End: []byte("y")}, int64(time.Hour), m.witnessed+time.Second)
		if closed := m.marks.Outlived([]byte("y"), m.witnessed+time.Hour); closed > int64(m.now) {
			t.Errorf("a read of other keys has marked y at %d", closed)
		}
	}
}

func TestRestoreEndsTheMarks(t *testing.T) {
	m := &marking{t: t}
	_ = m.expire("a", "b", time.Minute)
	m.run(2 * time.Minute)
	m.apply(m.records.Replace(RestoredKey, []byte{1}))
	m.run(time.Minute)
	m.expect("a", m.now, m.now)
	m.restart()
	m.run(15 * time.Second)
	m.expect("a", time.Minute, time.Minute+15*time.Second)
}

func TestRecordOfAgesIsSmallAndGoesWithThePolicies(t *testing.T) {
	m := &marking{t: t}
	_ = m.expire("", "", 2*time.Minute)
	m.run(3 * time.Minute)
	for i := 1; i <= MaxExpiries; i++ {
		if err := m.expire(fmt.Sprint(100+i), "", 2*time.Minute+time.Duration(i)); (err == nil) != (i < MaxExpiries) {
			t.Fatalf("policy %d: %v", i+1, err)
		}
	}
	for range 200 {
		if m.run(time.Second); len(m.records.Get(AgesKey)) > 14<<10 {
			t.Fatalf("the record has %d bytes", len(m.records.Get(AgesKey)))
		}
	}
	m.expect("130", 2*time.Minute, 2*time.Minute+40*time.Second)
	_ = m.expire("", "", 0)
	if m.run(saveEvery); m.records.Get(AgesKey) != nil || m.marks.Save(m.witnessed+time.Hour) != nil {
		t.Error("the record outlasts the policies, or is still being written")
	}
}

// Neither the store nor the record may have seen the time between, in which some of the span had no expiry.
func TestExpiryThatIsSetAgainBeginsAnew(t *testing.T) {
	for _, gap := range []time.Duration{0, 2 * time.Second, time.Hour} {
		for _, dropped := range [][2]string{{"a", "d"}, {"b", "c"}, {"", ""}} {
			for _, story := range []string{"runs", "is paused", "restarts"} {
				m := &marking{t: t}
				_ = m.expire("a", "d", time.Hour)
				m.run(3 * time.Hour / 2)
				if _ = m.expire(dropped[0], dropped[1], 0); story == "runs" {
					m.run(gap)
				} else {
					m.now, m.witnessed = m.now+gap, m.witnessed+gap
				}
				if _ = m.expire("a", "d", time.Minute); story == "restarts" {
					m.restart()
				}
				t.Log(gap, dropped, story)
				m.run(time.Minute)
				m.expect("b", m.now, m.now)
				m.run(15 * time.Second)
				m.expect("b", time.Minute, time.Minute+15*time.Second)
			}
		}
	}
}

// The two halves of a policy keep its expiry's ID.
func TestMarksOfOneHalfServeNoOtherKeys(t *testing.T) {
	m := &marking{t: t}
	_ = m.expire("b", "d", time.Minute)
	whole := m.copy()
	_ = m.expire("c", "d", 90*time.Second)
	m.run(10 * time.Second)
	m.marks.Add(keys.Span{Start: []byte("b"), End: []byte("c")}, int64(time.Hour), m.witnessed+time.Minute)
	m.records, _ = m.records.Apply(m.marks.Save(m.witnessed + time.Minute))
	for _, c := range []*Copy{m.copy(), whole} {
		m.marks.Learn(c, m.witnessed)
		if closed := m.marks.Outlived([]byte("c"), m.witnessed+time.Hour); closed > int64(m.now) {
			t.Errorf("a read of other keys has marked c at %d", closed)
		}
	}
}

// To mistype a span's expiry must leave as long to undo it as to mistype a new one.
func TestExpiryThatIsShortenedBeginsAnew(t *testing.T) {
	for _, span := range [][2]string{{"a", "d"}, {"b", "c"}} {
		m := &marking{t: t}
		_ = m.expire("a", "d", 2*time.Hour)
		m.run(time.Hour)
		_ = m.expire(span[0], span[1], time.Minute)
		m.run(time.Minute)
		m.expect("b", m.now, m.now)
		m.run(15 * time.Second)
		m.expect("b", time.Minute, time.Minute+15*time.Second)
	}
}

func TestKeysKeepTheirAgesThoughANeighborGetsTheSameExpiry(t *testing.T) {
	m := &marking{t: t}
	_ = m.expire("a", "b", time.Minute)
	m.run(2 * time.Minute)
	m.expect("a", time.Minute, time.Minute+15*time.Second)
	_ = m.expire("b", "c", time.Minute)
	m.run(10 * time.Second)
	m.expect("a", time.Minute, time.Minute+15*time.Second)
}

// Each day's prefix gets the expiry of the day before, far more often than that lasts.
func TestNeighborsKeepTheirAges(t *testing.T) {
	m := &marking{t: t}
	prefix := func(day int) string { return fmt.Sprint(1000 + day) }
	for day := range 3 * MaxExpiries {
		if err := m.expire(prefix(day), prefix(day+1), time.Minute); err != nil {
			t.Fatal(err)
		} else if day%50 == 49 {
			m.restart()
		}
		m.run(5 * time.Second)
		for _, ago := range []int{0, 5, 10, 20, day} {
			if ago <= 10 && ago <= day {
				m.expect(prefix(day-ago), m.now, m.now)
			} else if 20 <= ago && ago <= day {
				m.expect(prefix(day-ago), time.Minute, time.Minute+20*time.Second)
			}
		}
	}
	if joined := m.copy().Policies.Joined(); len(joined) != 1 {
		t.Errorf("the policies are %v", joined)
	}
}

func TestPartThatHadMoreReplicasKeepsItsAgesAndItsNeighbors(t *testing.T) {
	m := &marking{t: t}
	_ = m.expire("a", "d", time.Minute)
	m.run(50 * time.Second)
	for _, replicas := range []uint32{5, 0} {
		c := m.copy()
		put, _ := c.SetPolicies(c.Policies.Edit(keys.Prefix([]byte("b")), func(p *seampb.Policy) { p.Replicas = replicas }))
		m.apply(put)
		m.run(10 * time.Second)
	}
	for _, key := range []string{"a", "b", "c"} {
		m.expect(key, time.Minute, time.Minute+9*time.Second)
	}
	if ps := m.copy().Policies; len(ps) != 1 {
		t.Errorf("the policies are %v", ps)
	}
}

func TestMarksServeOnlyAPolicyOfWhichTheyHaveEveryKey(t *testing.T) {
	for had, want := range map[string]bool{"ac": false, "bd": false, "abcd": false, "abbd": true, "ad": true} {
		var tracks []*track
		for i := 0; i < len(had); i += 2 {
			tracks = append(tracks, &track{Policy: &seampb.Policy{Start: []byte{had[i]}, End: []byte{had[i+1]}}, marks: []mark{{closed: 1}}})
		}
		if marks := marksFor(&seampb.Policy{Start: []byte("a"), End: []byte("d")}, tracks); len(marks) > 0 != want {
			t.Errorf("the spans %s give %v", had, marks)
		}
	}
}

// It has no marks, so it could never join them, and would come to refuse the policies of the cluster that it follows.
func TestStandbyDividesNoPolicyByAge(t *testing.T) {
	c := &Copy{Standby: new(seampb.Standby), Policies: Policies{{End: []byte("b"), ExpireAfter: 1, ExpiryId: 1}}}
	if parts := c.byAge(&seampb.Policy{End: []byte("c"), ExpireAfter: 1}, new(uint64)); len(parts) != 1 {
		t.Errorf("it has %v", parts)
	}
}
