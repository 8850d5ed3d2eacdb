package store

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/coordinator"
	"github.com/seamkv/seam/internal/txn/recovery"
)

// These tests are of a coordinator that outlives all the stores, whose disks may be put back meanwhile.

// A survivor is a coordinator's cluster and caller. Its steps go one at a time, and its clock stands still meanwhile.
type survivor struct {
	*stepped
	co    *coordinator.Coordinator
	heard coordinator.Heard
	due   []func()
	draws uint64
	clock time.Duration
	// before and after run once, around the next step that has a name.
	before, after map[string]func()
	// deaf has the first Commit's answer lost, after which it is sent again.
	deaf     bool
	response *seampb.Response
}

// newSurvivor has "a" and "z" in two ranges, on disks that can be copied while they run.
func newSurvivor(t *testing.T) *survivor {
	s := &survivor{stepped: newStepped(t), heard: coordinator.Heard{}}
	s.co, s.before, s.after = coordinator.New(s), map[string]func(){}, map[string]func(){}
	s.served(split("m"))
	s.run(2 * time.Second)
	stores := s.stores
	s.close()
	var disks []vfs.FS
	for _, old := range stores {
		disk := vfs.NewCrashableMem()
		if _, err := vfs.Clone(old.fs, disk, "store", "store", vfs.CloneSync); err != nil {
			t.Fatal(err)
		}
		disks = append(disks, disk)
	}
	s.reboot(disks)
	s.hearOfAll()
	return s
}

func (s *survivor) hearOfAll() {
	for _, store := range s.stores {
		s.hearOf(store)
	}
}

func (s *survivor) backUp() (disks []vfs.FS) {
	for _, store := range s.stores {
		disks = append(disks, store.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
	}
	return disks
}

func (s *survivor) reboot(disks []vfs.FS) {
	s.close()
	for _, disk := range disks {
		store := s.open(100+s.Random(), disk)
		store.env.Recoverer, s.stores = recovery.New(&recoverer{stepped: s.stepped, keep: true}), append(s.stores, store)
	}
	s.gossip.announce(s.stores[0].Store, s.stores[1].Store, s.stores[2].Store)
	s.run(4 * time.Second)
}

func (s *survivor) powerCut() { s.reboot(s.backUp()) }

func (s *survivor) hearOf(store *steppedStore) {
	s.heard = maps.Clone(s.heard)
	s.heard[store.ID()] = store.Incarnation()
}

func once(hooks map[string]func(), name string) {
	if hook := hooks[name]; hook != nil {
		delete(hooks, name)
		hook()
	}
}

// nameOf returns "OPEN", "lock a", "COMMIT", "unlock z" or the like.
func nameOf(w *seampb.Write) string {
	if w.Step.Kind != seampb.SessionStep_EXCHANGE {
		return w.Step.Kind.String()
	} else if w.Step.Unlocks() {
		return "unlock " + string(w.Key)
	}
	return "lock " + string(w.Key)
}

func (s *survivor) Send(request *seampb.Request, heard coordinator.Heard, then func(*seampb.Response)) {
	s.due = append(s.due, func() {
		name := nameOf(request.Write)
		once(s.before, name)
		for i := range 30 {
			to := s.stores[i%len(s.stores)]
			if heard != nil {
				request.Incarnation = new(heard[to.ID()])
			}
			answer := s.answerOf(to, request)
			if answer.Error != nil {
				continue
			} else if answer.Incarnation != 0 {
				s.hearOf(to)
			}
			if once(s.after, name); s.deaf && name == "COMMIT" {
				s.deaf = false
				continue
			}
			then(answer)
			return
		}
		s.t.Fatalf("%v was not served", request)
	})
}

func (s *survivor) Range(key []byte) *seampb.Descriptor {
	return s.stores[0].env.Directory.Lookup(key).GetRange()
}

func (s *survivor) Random() uint64 {
	s.draws++
	return s.draws
}

func (s *survivor) Heard() coordinator.Heard                          { return s.heard }
func (s *survivor) Leads([]byte) bool                                 { return true }
func (s *survivor) Ticket(*seampb.Ticket, bool, func(*seampb.Ticket)) {}

func (s *survivor) Outranked() bool                    { return false }
func (s *survivor) Home([]byte, bool) (uint64, []byte) { return 9, []byte("a") }
func (s *survivor) Mono() time.Duration                { return s.clock }
func (s *survivor) Now() int64                         { return s.stores[0].Now() }
func (s *survivor) Gone() bool                         { return false }
func (s *survivor) Done(t *coordinator.Transaction)    { s.response = t.Response() }

// transfer moves 1 from "a", which is beside the home, to "z". It then gives the leaders time to recover what is left.
func (s *survivor) transfer(requestID string) {
	t := &coordinator.Transaction{Caller: s, Arrived: s.clock, Deadline: s.clock + time.Minute}
	if err := t.Plan(&seampb.Txn{RequestId: []byte(requestID), Then: []*seampb.Step{
		{Kind: seampb.Step_ADD, Key: []byte("a"), Delta: -1}, {Kind: seampb.Step_ADD, Key: []byte("z"), Delta: 1},
	}}); err != nil {
		s.t.Fatal(err)
	}
	s.response = nil
	s.co.Submit(t)
	for s.co.Advance(); s.response == nil || len(s.due) > 0; s.co.Advance() {
		if len(s.due) == 0 {
			s.clock += 5 * time.Millisecond
			s.run(50 * time.Millisecond)
			continue
		}
		next := s.due[0]
		s.due = s.due[1:]
		next()
	}
	s.run(10 * time.Second)
}

func (s *survivor) expect(unknown bool, values string) {
	s.t.Helper()
	e := s.response.Error
	if got := s.values("a", "z"); (e != nil) != unknown || unknown && e.Code != seampb.Error_UNKNOWN_OUTCOME || got != values {
		s.t.Errorf("the transfer ended with %v, and left %s", e, got)
	}
}

// The backup is taken before one step, and put back before a later one. Whatever the coordinator
// was told in between is of a history that has ended. With a request ID, the transfer is made once all the same.
func TestRestoreUnderACoordinatorTearsNoTransfer(t *testing.T) {
	t.Parallel()
	order := []string{"OPEN", "lock a", "lock z", "COMMIT", "unlock a", "unlock z"}
	for taken := range order {
		for back := taken + 1; back < len(order); back++ {
			for _, id := range []string{"", "a/payment"} {
				t.Run(order[taken]+" to "+order[back]+" "+id, func(t *testing.T) {
					t.Parallel()
					s := newSurvivor(t)
					var backup []vfs.FS
					s.before[order[taken]] = func() { backup = s.backUp() }
					s.before[order[back]] = func() { s.reboot(backup) }
					s.transfer(id)
					if committed := taken > 3; id != "" || back < 3 || committed {
						s.expect(id == "" && back >= 3, "-1,1")
					} else {
						s.expect(true, ",")
					}
				})
			}
		}
	}
}

func TestCommitThatARestoreLostIsNotReplayed(t *testing.T) {
	t.Parallel()
	s := newSurvivor(t)
	var backup []vfs.FS
	s.before["lock z"] = func() { backup = s.backUp() }
	s.deaf, s.after["COMMIT"] = true, func() { s.reboot(backup) }
	s.transfer("")
	s.expect(true, ",")
}

func TestRecordThatARestoreLostConfirmsNoRepeat(t *testing.T) {
	t.Parallel()
	s := newSurvivor(t)
	backup := s.backUp()
	s.transfer("a/payment")
	s.before["lock z"] = func() { s.reboot(backup) }
	s.transfer("a/payment")
	s.expect(false, "-1,1")
}

func TestTransferAppliesOnceWhereverThePowerIsCut(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"OPEN", "lock a", "lock z", "COMMIT", "unlock a", "unlock z"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSurvivor(t)
			s.deaf, s.after[name] = true, s.powerCut
			s.transfer("a/payment")
			s.expect(false, "-1,1")
		})
	}
}

// Nothing lets the coordinator ask about a Commit that meets a reboot, so from then on it may not know the outcome.
func TestTransferWithNoIDAppliesAtMostOnceWhereverThePowerIsCut(t *testing.T) {
	t.Parallel()
	for i, name := range []string{"OPEN", "lock a", "lock z", "COMMIT", "unlock a", "unlock z"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSurvivor(t)
			s.deaf, s.after[name] = true, s.powerCut
			s.transfer("")
			unknown, values := i >= 2 && s.response.Error != nil, "-1,1"
			if unknown && name == "lock z" {
				values = ","
			}
			s.expect(unknown, values)
		})
	}
}

// The backup has the batch and a lock. The next Commit, which says that the part has applied, arrives after the restore.
func TestCommitThatOutlivesARestoreDropsNoBatch(t *testing.T) {
	t.Parallel()
	s := newSurvivor(t)
	var backup []vfs.FS
	s.before["unlock z"] = func() { backup = s.backUp() }
	s.transfer("")
	s.before["COMMIT"] = func() { s.reboot(backup) }
	s.transfer("")
	s.expect(true, "-1,1")
}
