package store

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/clientlogic/txn"
)

// These tests are of a coordinator that outlives all the stores, whose disks may be put back meanwhile.

// A survivor is a coordinator's cluster and caller, and the stores' recoverer. It waits for each step as it sends it.
type survivor struct {
	*stepped
	co    *txn.Coordinator
	heard txn.Heard
	due   []func()
	draws uint64
	// before and after run once, around the next step of a kind.
	before, after map[seampb.TxnCommand_Kind]func()
	// deaf has the first Commit's answer lost, after which it is replayed.
	deaf   bool
	result *seampb.TxnResult
	err    error
}

// newSurvivor has "a" and "z" in two ranges, on disks that can be copied while they run.
func newSurvivor(t *testing.T) *survivor {
	s := &survivor{stepped: newStepped(t), heard: txn.Heard{}}
	s.co, s.before, s.after = txn.New(s), map[seampb.TxnCommand_Kind]func(){}, map[seampb.TxnCommand_Kind]func(){}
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
		s.heard = s.heard.With(txn.Heard{store.ID(): store.Incarnation()})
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
		store.env.Recoverer, s.stores = s, append(s.stores, store)
	}
	s.gossip.announce(s.stores[0].Store, s.stores[1].Store, s.stores[2].Store)
	s.run(5 * time.Second)
}

func (s *survivor) powerCut() { s.reboot(s.backUp()) }

func once(hooks map[seampb.TxnCommand_Kind]func(), kind seampb.TxnCommand_Kind) {
	if hook := hooks[kind]; hook != nil {
		delete(hooks, kind)
		hook()
	}
}

func (s *survivor) send(request *seampb.Request, heard txn.Heard, then func(*seampb.Response, error)) {
	w := request.Write
	once(s.before, w.Txn.Kind)
	for i := range 30 {
		to := s.stores[i%len(s.stores)]
		if request.Incarnation != nil {
			*request.Incarnation = heard[to.ID()]
		}
		answer := s.answerOf(to, request)
		if answer.Error.GetCode() == seampb.Error_BAD_BIRTH {
			then(nil, txn.ErrUnknownOutcome)
			return
		} else if answer.Error != nil {
			continue
		}
		if answer.Incarnation != 0 {
			s.heard = s.heard.With(txn.Heard{to.ID(): answer.Incarnation})
		}
		if once(s.after, w.Txn.Kind); s.deaf && w.Txn.Kind == seampb.TxnCommand_COMMIT {
			s.deaf, w.Replay = false, true
			continue
		}
		then(answer, nil)
		return
	}
	s.t.Fatalf("%v was not served", request)
}

func (s *survivor) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	s.send(&seampb.Request{Write: w}, nil, then)
}

func (s *survivor) Pass(w *seampb.Write, heard txn.Heard, then func(*seampb.Response, error)) {
	s.send(&seampb.Request{Write: w, Incarnation: new(uint64)}, heard, then)
}

func (s *survivor) Range(key []byte) *seampb.Descriptor {
	return s.stores[0].env.Directory.Lookup(key).GetRange()
}

func (s *survivor) Random() uint64 {
	s.draws++
	return s.draws
}

func (s *survivor) Heard() txn.Heard                         { return s.heard }
func (s *survivor) After(_ time.Duration, fn func())         { s.due = append(s.due, fn) }
func (s *survivor) Now() int64                               { return s.stores[0].Wall() }
func (s *survivor) Mono() time.Duration                      { return s.now }
func (s *survivor) Expired() error                           { return nil }
func (s *survivor) Done(result *seampb.TxnResult, err error) { s.result, s.err = result, err }
func (s *survivor) RecoverHold(h *seampb.Hold)               { s.After(0, func() { s.co.RecoverHold(h) }) }
func (s *survivor) RecoverDecision(d *seampb.Decision) {
	s.After(0, func() { s.co.RecoverDecision(d) })
}

// transfer moves 1 from "a", which is the home, to "z".
func (s *survivor) transfer(requestID string) {
	s.result, s.err = nil, errors.New("no answer")
	s.co.Run(&seampb.Txn{RequestId: []byte(requestID), Then: []*seampb.Step{
		{Kind: seampb.Step_ADD, Key: []byte("a"), Delta: -1}, {Kind: seampb.Step_ADD, Key: []byte("z"), Delta: 1},
	}}, s)
	s.settle()
}

// settle gives the coordinator time to retry, and the leaders to recover what it has left.
func (s *survivor) settle() {
	for range 10 {
		due := s.due
		s.due = nil
		for _, fn := range due {
			fn()
		}
		s.run(200 * time.Millisecond)
	}
}

func (s *survivor) expect(err error, a, z string) {
	s.t.Helper()
	get := func(key string) string {
		return string(s.served(&seampb.Request{Read: &seampb.Read{Key: []byte(key)}}).Item.GetValue())
	}
	if gotA, gotZ := get("a"), get("z"); !errors.Is(s.err, err) || gotA != a || gotZ != z {
		s.t.Errorf("the transfer ended with %v, and left %q and %q", s.err, gotA, gotZ)
	}
}

func TestVoteThatARestoreLostIsNotCommitted(t *testing.T) {
	t.Parallel()
	s := newSurvivor(t)
	backup := s.backUp()
	s.before[seampb.TxnCommand_COMMIT] = func() { s.reboot(backup) }
	s.transfer("")
	s.expect(nil, "-1", "1")
}

func TestCommitThatARestoreLostIsNotReplayed(t *testing.T) {
	t.Parallel()
	s := newSurvivor(t)
	backup := s.backUp()
	s.deaf, s.after[seampb.TxnCommand_COMMIT] = true, func() { s.reboot(backup) }
	s.transfer("")
	s.expect(nil, "-1", "1")
}

// The backup has the hold, and not the Commit.
func TestDecisionThatARestoreLostIsNotResolved(t *testing.T) {
	t.Parallel()
	s := newSurvivor(t)
	var backup []vfs.FS
	s.before[seampb.TxnCommand_COMMIT] = func() { backup = s.backUp() }
	s.before[seampb.TxnCommand_RESOLVE] = func() { s.reboot(backup) }
	s.transfer("")
	s.expect(txn.ErrUnknownOutcome, "", "")
}

func TestRecordThatARestoreLostConfirmsNoRepeat(t *testing.T) {
	t.Parallel()
	s := newSurvivor(t)
	backup := s.backUp()
	s.transfer("a/payment")
	s.before[seampb.TxnCommand_AWAIT] = func() { s.reboot(backup) }
	s.transfer("a/payment")
	s.expect(nil, "-1", "1")
}

func TestTransferAppliesOnceWhereverThePowerIsCut(t *testing.T) {
	t.Parallel()
	for name, arm := range map[string]func(*survivor){
		"before the Commit":  func(s *survivor) { s.before[seampb.TxnCommand_COMMIT] = s.powerCut },
		"before its replay":  func(s *survivor) { s.deaf, s.after[seampb.TxnCommand_COMMIT] = true, s.powerCut },
		"before the Resolve": func(s *survivor) { s.before[seampb.TxnCommand_RESOLVE] = s.powerCut },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSurvivor(t)
			arm(s)
			s.transfer("")
			s.expect(nil, "-1", "1")
		})
	}
}

// The leaders finish the transfer, and the home forgets it, before the Commit is replayed. So no bar shows that it never applied.
func TestForgottenCommitIsNotBegunAgainAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s := newSurvivor(t)
	s.tune = append(s.tune, func(s *settings.Settings) { s.HistoryKeep = 2 * time.Second })
	s.deaf, s.after[seampb.TxnCommand_COMMIT] = true, func() {
		s.powerCut()
		s.settle()
		s.run(time.Minute)
	}
	s.transfer("")
	s.expect(txn.ErrUnknownOutcome, "-1", "1")
}

// The backup has the decision and the hold. The Close, which says that the hold is resolved, arrives after the restore.
func TestCloseThatOutlivesARestoreForgetsNoDecision(t *testing.T) {
	t.Parallel()
	other := func(s *survivor, keys ...string) {
		var steps []*seampb.Step
		for _, key := range keys {
			steps = append(steps, &seampb.Step{Kind: seampb.Step_ADD, Key: []byte(key), Delta: 1})
		}
		s.co.Run(&seampb.Txn{Then: steps}, s)
	}
	for name, deliver := range map[string]func(*survivor){
		"alone":                        func(*survivor) {},
		"with a Commit of one range":   func(s *survivor) { other(s, "b") },
		"with a Commit that predates":  func(s *survivor) { other(s, "b", "y") },
		"with a Commit that has heard": func(s *survivor) { s.hearOfAll(); other(s, "b", "y") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSurvivor(t)
			var backup []vfs.FS
			s.before[seampb.TxnCommand_RESOLVE] = func() { backup = s.backUp() }
			other(s, "a", "z")
			s.reboot(backup)
			s.due = nil // no leader has had its turn yet
			deliver(s)
			s.co.Flush()
			s.run(time.Second)
			s.settle()
			s.settle()
			s.expect(nil, "1", "1")
		})
	}
}

// Another attempt takes a key of the home once the transfer has committed, and keeps it.
func TestQuestionAfterAPowerCutIsNotAdmittedAsACommit(t *testing.T) {
	t.Parallel()
	s := newSurvivor(t)
	s.before[seampb.TxnCommand_RESOLVE] = func() {
		s.powerCut()
		s.Send(&seampb.Write{Key: []byte("a"), Mutation: &seampb.Mutation{}, Nonce: 1 << 40, Born: s.Now(), Txn: &seampb.TxnCommand{
			Kind: seampb.TxnCommand_PREPARE, Home: []byte("y"), Since: s.Now(),
			Legs: []*seampb.Leg{{Key: []byte("a"), Writes: []*seampb.LegWrite{{Kind: seampb.Step_DELETE}}}},
		}}, func(resp *seampb.Response, err error) {
			if err != nil || resp.Txn.Status != seampb.TxnReply_DONE {
				t.Fatal(resp, err)
			}
		})
	}
	s.transfer("")
	s.expect(nil, "-1", "1")
}

// The leaders resolve the hold first. To the coordinator, one that a restore has undone looks the same.
func TestResolveThatFindsNoHoldConfirmsNothingThatARestoreLost(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"restore": true, "power cut": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSurvivor(t)
			backup := s.backUp()
			s.before[seampb.TxnCommand_RESOLVE] = func() {
				if s.settle(); restored {
					s.reboot(backup)
				} else {
					s.powerCut()
				}
			}
			if s.transfer(""); restored {
				s.expect(txn.ErrUnknownOutcome, "", "")
			} else {
				s.expect(nil, "-1", "1")
			}
		})
	}
}
