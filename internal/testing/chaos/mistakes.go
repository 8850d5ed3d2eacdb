package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// mistakes are what an operator, or the platform under the nodes, does to a cluster.
var mistakes = []fault{
	{"clone", false, strike.clone},
	{"swap-folders", false, strike.swapFolders},
	{"foreign-folder", false, strike.foreignFolder},
	{"reuse-address", true, strike.reuseAddress},
	{"new-cluster-at-old-address", false, strike.neighbor},
	{"init-again", false, strike.initAgain},
}

// scratch returns a folder that lasts as long as the run's.
func (r *run) scratch(name string) (string, error) { return os.MkdirTemp(r.cluster.Dir(), name+"-") }

func (s strike) stray(n *local.Node, dir string, atItsAddress bool, seeds ...string) (local.Stray, error) {
	ctx, cancel := context.WithTimeout(s.ctx, settleLimit)
	defer cancel()
	return n.Stray(ctx, dir, atItsAddress, seeds)
}

// refuses runs a stray that must exit, and say why.
func (s strike) refuses(n *local.Node, dir, why string) error {
	stray, err := s.stray(n, dir, false)
	if err != nil {
		return err
	}
	defer stray.Close()
	if said := stray.Refusal(10 * time.Second); !strings.Contains(said, why) {
		return fmt.Errorf("the node should have exited saying %q, and said %q", why, said)
	}
	return nil
}

// lose ends a stray that has joined the cluster, and may hold replicas.
func (s strike) lose(stray local.Stray) error {
	err := s.noteLost(stray.Node)
	s.note("kill %v", stray)
	return errors.Join(err, stray.Close())
}

// clone starts a copy of a node's folder: first beside the node, and then while it is paused.
func (s strike) clone() error {
	n := s.nodes[0]
	dir, err := s.scratch("clone")
	if err := errors.Join(err, s.awaitWhole(), s.noteLost(n)); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s.kill(n)
	if err := errors.Join(os.CopyFS(dir, os.DirFS(n.Dir)), s.start(n)); err != nil {
		return err
	}
	s.note("start a copy of %v beside it", n)
	if err := s.refuses(n, dir, "is a copy"); err != nil {
		return err
	}
	s.note("pause %v, and start the copy again", n)
	n.Pause()
	defer n.Resume()
	twin, err := s.stray(n, dir, false)
	if err != nil {
		return err
	}
	defer twin.Close()
	err = await(s.ctx, settleLimit, twin.WaitReady)
	s.note("resume %v", n)
	n.Resume()
	s.wait()
	s.note("kill the copy")
	return err
}

func (s strike) swapFolders() error {
	a, b := s.nodes[0], s.nodes[1]
	if err := s.declareLost(); err != nil { // neither will be able to prove its disk current, as after a reboot
		return err
	}
	s.kill(a, b)
	s.note("swap the folders of %v and %v", a, b)
	between := a.Dir + ".between"
	return errors.Join(os.Rename(a.Dir, between), os.Rename(b.Dir, a.Dir), os.Rename(between, b.Dir), s.start(a, b))
}

// foreignFolder brings a node over from a cluster whose ranges have changed more often. When
// that is refused the operator moves only the store, and then deletes the file that objects.
// The node joins only once the operator has moved that store away.
func (s strike) foreignFolder() error {
	n := s.nodes[0]
	dir, err := s.anotherClustersFolder()
	if err := errors.Join(err, s.awaitWhole()); err != nil {
		return err
	}
	defer os.RemoveAll(filepath.Dir(dir))
	s.note("start a node on another cluster's folder")
	if err := s.refuses(n, dir, "another cluster"); err != nil {
		return err
	}
	s.note("give it this cluster's CLUSTER file")
	ours, err := os.ReadFile(filepath.Join(n.Dir, "CLUSTER"))
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, "CLUSTER"), ours, 0o600)); err != nil {
		return err
	}
	refusal := s.refuses(n, dir, "another cluster")
	s.note("delete its CLUSTER file")
	if err := os.Remove(filepath.Join(dir, "CLUSTER")); err != nil {
		return err
	}
	if err := s.keepsStore(n, dir); err != nil {
		return errors.Join(refusal, err)
	}
	s.note("set its store aside by hand")
	if err := os.Rename(filepath.Join(dir, "store"), filepath.Join(dir, "store.aside")); err != nil {
		return err
	}
	stray, err := s.stray(n, dir, false)
	if err != nil {
		return err
	}
	defer stray.Close()
	return errors.Join(refusal, s.wait(), s.lose(stray))
}

// keepsStore runs a node on the only copy of some ranges, which it must neither serve nor set aside.
func (s strike) keepsStore(n *local.Node, dir string) error {
	stray, err := s.stray(n, dir, false)
	if err != nil {
		return err
	}
	defer stray.Close()
	held := func(context.Context) error { return stray.Logged("the store serves nobody") }
	if err := errors.Join(await(s.ctx, settleLimit, held), s.wait()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, 200*time.Millisecond)
	defer cancel()
	if aside := setAside(stray.Node); len(aside) > 0 || stray.WaitReady(ctx) == nil {
		return fmt.Errorf("%v is ready, or has set a store aside: %v", stray, aside)
	}
	return nil
}

func (s strike) anotherClustersFolder() (string, error) {
	ctx, cancel := context.WithTimeout(s.ctx, settleLimit)
	defer cancel()
	dir, err := s.scratch("foreign")
	if err != nil {
		return "", err
	}
	other, err := local.Start(ctx, local.Config{Binary: s.cfg.Binary, Dir: dir, Nodes: 1, Certs: s.cfg.Certs})
	if err != nil {
		return "", err
	}
	defer other.Close()
	// Each split raises the generation of all the keys before it.
	split := []string{"range", "split"}
	for i := 200; i > 0; i-- {
		split = append(split, fmt.Sprintf("z%03d", i))
	}
	_, err = other.Run(ctx, split...)
	return other.Node(0).Dir, err
}

// reuseAddress is forgetful, while a new node has the address of the one that knows better.
func (s strike) reuseAddress() error {
	a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
	dir, err := s.scratch("heir")
	if err := errors.Join(err, s.awaitWhole()); err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s.isolate(c)
	backup, err := s.backUp(a)
	if err != nil {
		return err
	}
	defer os.RemoveAll(backup)
	if err := errors.Join(s.wait(), s.forget(a, b, backup, false, false)); err != nil {
		return err
	}
	s.note("start a new node at the address of %v", b)
	heir, err := s.stray(b, dir, true)
	if err != nil {
		return err
	}
	defer heir.Close()
	return errors.Join(s.wait(), s.wait(), s.lose(heir), s.start(b))
}

// neighbor founds another cluster at the address of a node that is down. The Go
// clients go on calling there, and must notice.
func (s strike) neighbor() error {
	n := s.nodes[0]
	dir, err := s.scratch("neighbor")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s.etcd[n.Index].withdrawn.Lock()
	defer s.etcd[n.Index].withdrawn.Unlock()
	s.kill(n)
	s.note("start a node of a new cluster at the address of %v", n)
	// Its --join has an address that the cluster does not know, and that answers.
	stray, err := s.stray(n, dir, true, n.Addr, strings.Replace(n.Addr, "127.0.0.1", "localhost", 1))
	if err != nil {
		return err
	}
	defer stray.Close()
	s.wait()
	if _, err = s.cluster.Run(s.ctx, "init", "--endpoints", n.Addr); err != nil {
		err = fmt.Errorf("the new cluster could not be founded: %w", err)
	}
	s.note("kill %v", stray)
	return errors.Join(err, stray.Close(), s.start(n))
}

// initAgain runs init on a node as it returns empty, with only itself in --join.
func (s strike) initAgain() error {
	n := s.nodes[0]
	dir, err := s.scratch("empty")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s.kill(n)
	s.note("start %v without its volume, and run init on it", n)
	stray, err := s.stray(n, dir, true, n.Addr)
	if err != nil {
		return err
	}
	defer stray.Close()
	// A busy machine may need longer than init would wait for the others to call.
	await(s.ctx, settleLimit, func(context.Context) error { return stray.Logged("is looking for a node") })
	if out, refusal := s.cluster.Run(s.ctx, "init", "--endpoints", n.Addr); refusal == nil {
		err = fmt.Errorf("init founded a second cluster: %s", out)
	}
	return errors.Join(err, stray.Close(), s.start(n))
}
