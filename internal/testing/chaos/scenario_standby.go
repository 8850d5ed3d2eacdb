package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/client"
)

// standbyStatus is what "seam status" and "seam open" print of a standby.
type standbyStatus struct {
	Timestamp int64   `json:",string"`
	Lag       float64 `json:"lag_seconds"`
}

// A standbyStory has a standby follow payments and archival, while its commands and nodes are killed, full backups are
// written and the place is pruned. The first cluster then dies, and the standby is opened. It must equal a restore
// of its time and a scan of the first cluster then, and no repeat may pay twice.
type standbyStory struct {
	*books
	standby *run
	place   string
}

// standbyFaults are those of strike.
const standbyFaults = 5

// standbyScript may lose the place too, in the middle of a round.
func standbyScript(placeLost bool) Script {
	settings := []string{"range.merge-after=1s", "range.max-bytes=32KiB", "range.min-bytes=8KiB", "log.max-entries=64", "history.keep=1s"}
	return Script{nodes: 3, settings: settings, play: func(r *run) error {
		s := standbyStory{&books{run: r}, &run{cfg: r.cfg, ctx: r.ctx, sealing: r.sealing}, filepath.Join(r.cfg.Dir, "backup")}
		s.standby.cfg.Dir, s.standby.began, s.standby.log = filepath.Join(r.cfg.Dir, "standby"), r.began, r.log
		r.cleanups = append(r.cleanups, s.standby.close)
		if err := errors.Join(os.MkdirAll(s.standby.cfg.Dir, 0o755), s.standby.connect(Script{nodes: 4, settings: settings})); err != nil {
			return fmt.Errorf("the standby: %w", err)
		}
		at, want, err := s.followAndOpen(placeLost)
		if err != nil {
			return err
		}
		s.moveToStandby()
		got, err := r.scanAll()
		if err != nil || !slices.EqualFunc(got, want, sameItem) {
			return errors.Join(err, fmt.Errorf("the standby was opened at %d with %d keys, which are not the %d of a scan then", at, len(got), len(want)))
		}
		for _, p := range s.payments {
			if p.at > at { // it is as if it had never been answered
				p.at = 0
			}
		}
		return s.judge()
	}}
}

// followAndOpen returns the standby's time, and what the first cluster had then.
func (s standbyStory) followAndOpen(placeLost bool) (at int64, items []client.Item, _ error) {
	stopPaying, stopArchiving := sync.OnceFunc(s.startPaying()), sync.OnceFunc(s.startArchiving())
	defer stopPaying()
	defer stopArchiving()
	sleep(s.ctx, 2*time.Second)
	if err := s.seam(s.ctx, nil, "backup", "--to", s.place, "--follow", "--detach"); err != nil {
		return 0, nil, err
	}
	stopFollowing := sync.OnceFunc(s.startFollowing())
	defer func() { stopFollowing() }()
	for i := range standbyFaults {
		if err := errors.Join(s.awaitStandby(), s.strike(i, &stopFollowing)); err != nil {
			return 0, nil, err
		}
	}
	if err := errors.Join(s.seam(s.ctx, nil, "pin", "create", "scan", "--ttl", "10m"), s.awaitStandby()); err != nil {
		return 0, nil, err
	}
	open := []string{"open"}
	var last backupStatus
	if placeLost {
		stopFollowing()
		if err := s.breakARound(); err != nil {
			return 0, nil, err
		}
		open = append(open, "--as-it-is")
	} else if err := s.seam(s.ctx, &last, "backup", "--to", s.place); err != nil {
		return 0, nil, err
	}
	s.note("pause the first cluster")
	for _, n := range s.cluster.Nodes() {
		n.Pause()
	}
	var opened standbyStatus
	began := time.Now()
	if err := s.standby.seamRoughly(&opened, s.killStandbyNode, open...); err != nil {
		return 0, nil, err
	}
	s.measure("the standby was opened in %v, with a node killed and after two runs that were", rounded(time.Since(began)))
	for _, n := range s.cluster.Nodes() { // only to be asked what it had
		n.Resume()
	}
	stopPaying()
	stopArchiving()
	items, err := s.scanAll(client.AtConfirmed(opened.Timestamp))
	s.kill(s.cluster.Nodes()...)
	return opened.Timestamp, items, errors.Join(err, expect(opened.Timestamp >= last.Timestamp, "the standby was opened at %d, and its place had %d", opened.Timestamp, last.Timestamp))
}

// startFollowing keeps two commands running, and kills each after a few seconds. None may fail by itself.
func (s standbyStory) startFollowing() (stop func()) {
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(s.ctx)
	for range 2 {
		wg.Go(func() {
			for ctx.Err() == nil {
				life, end := context.WithTimeout(ctx, rand.N(12*time.Second))
				err := s.standby.seam(life, nil, "restore", "--from", s.place, "--follow")
				killed := life.Err() != nil
				if end(); !killed {
					if status, errStatus := s.standbyStatus(ctx); errStatus == nil && status.Standby != nil && !status.Standby.Opening {
						s.fail("the command that follows has ended: %v", err)
					}
					sleep(ctx, time.Second)
				}
			}
		})
	}
	return func() {
		cancel()
		wg.Wait()
	}
}

type standbyAnswer struct {
	Standby *struct {
		standbyStatus
		Opening bool
	}
}

func (s standbyStory) standbyStatus(ctx context.Context) (status standbyAnswer, _ error) {
	err := s.standby.seam(ctx, &status, "status")
	return status, err
}

// awaitStandby waits until it has reached the present, and refuses a client meanwhile.
func (s standbyStory) awaitStandby() error {
	now := s.goClients[0].Now()
	return await(s.ctx, settleLimit, func(ctx context.Context) error {
		status, err := s.standbyStatus(ctx)
		if err != nil || status.Standby == nil || status.Standby.Timestamp < now {
			return errors.Join(err, errors.New("the standby has not caught up"))
		}
		if _, err := s.standby.goClients[0].Put(ctx, []byte("k/early"), nil); err == nil {
			s.fail("the standby has taken a write")
		}
		return s.standby.cluster.WaitReplicated(ctx)
	})
}

func (s standbyStory) strike(turn int, stopFollowing *func()) error {
	switch turn {
	case 0:
		return s.killStandbyNode()
	case 1:
		s.note("write a full backup, and prune")
		return s.renewPlace()
	case 2:
		return s.strikeOwner(0)
	case 3:
		s.note("with no command running, delete the standby's marks, write a full backup, and prune")
		(*stopFollowing)()
		defer func() { *stopFollowing = sync.OnceFunc(s.startFollowing()) }()
		marks, err := filepath.Glob(filepath.Join(s.place, "restoring-*"))
		for _, mark := range marks {
			err = errors.Join(err, os.Remove(mark))
		}
		return errors.Join(err, expect(len(marks) > 0, "the standby has no mark"), sleep(s.ctx, 5*time.Second), s.renewPlace())
	}
	s.standby.kill(s.standby.cluster.Nodes()...)
	return s.standby.start(s.standby.cluster.Nodes()...)
}

func (s standbyStory) renewPlace() error {
	var full backupStatus
	if err := s.seam(s.ctx, &full, "backup", "--to", s.place, "--full"); err != nil {
		return err
	}
	return s.seam(s.ctx, nil, "backup", "prune", s.place, "--before", fmt.Sprint(full.Timestamp))
}

func (s standbyStory) killStandbyNode() error {
	victim := s.standby.cluster.Node(rand.N(len(s.standby.endpoints)))
	s.standby.kill(victim)
	return errors.Join(sleep(s.ctx, rand.N(4*time.Second)), s.standby.start(victim))
}

// breakARound has a round load only some of its files, and then loses the place.
func (s standbyStory) breakARound() error {
	var last backupStatus
	if err := errors.Join(sleep(s.ctx, 3*time.Second), s.seam(s.ctx, &last, "backup", "--to", s.place), s.seam(s.ctx, nil, "backup", "stop", s.place)); err != nil {
		return err
	}
	files, err := filepath.Glob(filepath.Join(s.place, "data-*-since-*"))
	if err != nil || len(files) == 0 {
		return errors.Join(err, errors.New("the place has no changes"))
	}
	s.note("delete the newest file of changes, follow, and delete the place")
	if err := os.Remove(files[len(files)-1]); err != nil {
		return err
	}
	errFollow, errOpen := s.standby.seam(s.ctx, nil, "restore", "--from", s.place, "--follow"), s.standby.seam(s.ctx, nil, "open")
	return errors.Join(expect(errFollow != nil && errOpen != nil, "without a file, following got %v and opening %v", errFollow, errOpen), os.RemoveAll(s.place))
}

// moveToStandby has the run go on with it.
func (s standbyStory) moveToStandby() {
	r, next := s.run, s.standby
	r.cluster, next.cluster = next.cluster, r.cluster
	r.network, next.network = next.network, r.network
	r.goClients, next.goClients = next.goClients, r.goClients
	r.etcd, next.etcd = next.etcd, r.etcd
	r.endpoints, r.meters = slices.Clone(next.endpoints), next.meters
}
