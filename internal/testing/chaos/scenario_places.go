package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/fakes3"
)

// mountedPlace is a folder of each node's own, whose link "mount" leads to the one that they share.
const mountedPlace = "/proc/self/fd/3/mount/place"

// places plays faults on a folder and on an S3 server that ignores conditional writes.
type places struct {
	*books
	rng *rand.Rand
	s3  *fakes3.Server
	// shared is where every mount leads while all is well.
	shared    string
	confirmed int
}

// A place is named in one way for the nodes, and may be in another for everyone else.
type place struct {
	forNodes, name string
	files          func() []string
	lose           func(file string) error
}

// A placeFault returns once it has begun.
type placeFault struct {
	about string
	begin func(*places, place) (end func() error, _ error)
}

var placeFaults = []placeFault{
	{"lose a manifest", losing("manifest-")},
	{"prune, and kill the prunes", (*places).prune},
	{"lose a data file", losing("data-")},
	{"make the place fail", (*places).fail},
}

// placesScript backs up while the places fail. Whenever the command reports success, a restore must equal a scan, no earlier than that.
func placesScript(full bool) Script {
	settings := []string{"range.merge-after=1s", "range.max-bytes=32KiB", "range.min-bytes=8KiB"}
	return Script{nodes: sized(full, 5, 3), settings: settings, prepare: mount, play: func(r *run) error {
		p := &places{books: &books{run: r}, rng: r.random(0), s3: fakes3.Start(true), shared: sharedBeside(r.cluster.Node(0))}
		defer p.s3.Close()
		if err := errors.Join(os.MkdirAll(p.shared, 0o755), r.insistOn("pin", "create", "for-scans", "--ttl", "1h")); err != nil {
			return err
		}
		if err := p.storm(sized(full, 4, 1)); err != nil {
			return err
		}
		p.measure("%d backups were confirmed, and each was restored", p.confirmed)
		return nil
	}}
}

func sharedBeside(n *local.Node) string {
	dir, _ := filepath.Abs(filepath.Join(filepath.Dir(n.Dir), "shared")) // the process has a folder
	return dir
}

func mountOf(n *local.Node) string { return filepath.Join(n.Dir+"-root", "mount") }

func mount(n *local.Node, cmd *exec.Cmd) {
	cmd.Env = append(cmd.Env, fakes3.Env...)
	cmd.Err = errors.Join(cmd.Err, os.MkdirAll(filepath.Dir(mountOf(n)), 0o755), repoint(n, sharedBeside(n)))
	root, err := os.Open(filepath.Dir(mountOf(n))) // which is closed once the command is garbage
	cmd.ExtraFiles, cmd.Err = []*os.File{root}, errors.Join(cmd.Err, err)
}

func repoint(n *local.Node, target string) error {
	return errors.Join(os.Symlink(target, mountOf(n)+".new"), os.Rename(mountOf(n)+".new", mountOf(n)))
}

func (p *places) storm(rounds int) error {
	defer p.startPaying()()
	defer p.startArchiving()()
	dir := filepath.Join(p.shared, "place")
	folder := place{mountedPlace, dir, func() []string { found, _ := filepath.Glob(filepath.Join(dir, "*")); return found }, os.Remove}
	bucket := place{p.s3.Place("place"), p.s3.Place("place"), p.s3.Files, p.s3.Lose}
	return inParallel(rounds, 1, func(round int) error {
		for i, at := range []place{folder, bucket} {
			if err := p.afflict(at, (round+i)%2 == 0); err != nil {
				return fmt.Errorf("%s: %w", at.name, err)
			}
		}
		return nil
	})
}

// afflict plays each fault on one job.
func (p *places) afflict(at place, follow bool) error {
	args := []string{"backup", "--to", at.forNodes}
	if follow {
		args = append(args, "--follow", "--detach")
	}
	insist := func(args ...string) (b backupStatus, _ error) {
		err := await(p.ctx, 3*time.Minute, func(ctx context.Context) error { return p.ask(ctx, &b, p.endpoints, args...) })
		return b, err
	}
	for _, fault := range placeFaults {
		// The fault finds a full backup that can be pruned, and changes that rest on another.
		for _, flags := range [][]string{nil, {"--full"}, nil} {
			if _, err := insist(append(args, flags...)...); err != nil {
				return err
			}
		}
		p.note("%s: %s", at.name, fault.about)
		began := time.Now().UnixNano()
		end, err := fault.begin(p, at)
		if err != nil {
			return err
		}
		var b backupStatus
		refusal := p.ask(p.ctx, &b, p.endpoints, args...)
		if err = end(); refusal != nil && err == nil {
			p.note("the backup fails: %v", refusal)
			b, err = insist(args...)
		}
		if err := errors.Join(err, expect(b.Timestamp >= began, "the backup ends at %d, before it began", b.Timestamp)); err != nil {
			return err
		} else if err := p.restoreAndCompare(at, b.Timestamp); err != nil {
			return fmt.Errorf("after the backup through %d: %w", b.Timestamp, err)
		}
	}
	return p.insistOn("backup", "stop", at.forNodes)
}

// ask runs seam with credentials for the S3 server.
func (p *places) ask(ctx context.Context, answer any, endpoints []string, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	security := "--insecure"
	if p.cfg.Certs != "" {
		security = "--certs=" + p.cfg.Certs
	}
	var said strings.Builder
	cmd := exec.CommandContext(ctx, p.cfg.Binary, slices.Concat(args, p.sealing.flagsFor(args), []string{"--json", security, "--endpoints", strings.Join(endpoints, ",")})...)
	cmd.Env, cmd.Stderr = append(cmd.Environ(), fakes3.Env...), &said
	out, err := cmd.Output()
	if err != nil {
		return fmt.Errorf("seam %s: %v: %s", args[0], err, &said)
	}
	return json.Unmarshal(out, answer)
}

// restoreAndCompare asks for the latest time, as after a disaster.
func (p *places) restoreAndCompare(at place, confirmed int64) error {
	p.confirmed++
	dir := filepath.Join(p.cfg.Dir, fmt.Sprint("restored-", p.confirmed))
	c, err := local.Start(p.ctx, local.Config{Binary: p.cfg.Binary, Dir: dir, Nodes: 1, Certs: p.cfg.Certs, Prepare: func(_ *local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), fakes3.Env...)
	}})
	if err != nil {
		return err
	}
	defer c.Close()
	var restored backupStatus
	if err := p.ask(p.ctx, &restored, c.Endpoints(), "restore", "--from", at.name); err != nil {
		return err
	}
	via, err := dialGo(c.Endpoints(), p.secure)
	if err != nil {
		return err
	}
	defer via.Close()
	got, errGot := (&run{ctx: p.ctx, goClients: []*goAPI{via}}).scanAll()
	want, errWant := p.scanAll(client.AtConfirmed(restored.Timestamp))
	if err := errors.Join(errGot, errWant, expect(restored.Timestamp >= confirmed, "the restore is of %d", restored.Timestamp),
		expect(slices.EqualFunc(got, want, sameItem), "the restore of %d has %d keys, which are not the %d of a scan then", restored.Timestamp, len(got), len(want))); err != nil {
		return err
	}
	return errors.Join(c.Close(), os.RemoveAll(dir))
}

// losing removes one of the files of a kind, from the newest full backup on.
func losing(kind string) func(*places, place) (func() error, error) {
	return func(p *places, at place) (func() error, error) {
		files, base := at.files(), ""
		for _, file := range files {
			if rest, ok := strings.CutPrefix(filepath.Base(file), "manifest-"); ok && strings.HasSuffix(rest, "-full") {
				base = max(base, rest)
			}
		}
		files = slices.DeleteFunc(files, func(file string) bool {
			rest, ok := strings.CutPrefix(filepath.Base(file), kind)
			return !ok || strings.HasSuffix(rest, ".partial") || !strings.HasPrefix(rest, base) && rest < strings.TrimSuffix(base, "full")+"~"
		})
		if len(files) == 0 {
			return nil, fmt.Errorf("no file begins with %s", kind)
		}
		return func() error { return nil }, at.lose(files[p.rng.IntN(len(files))])
	}
}

// prune runs two at once, again and again, and kills most of them.
func (p *places) prune(at place) (func() error, error) {
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(p.ctx)
	for range 2 {
		wg.Go(func() {
			for limit := 10 * time.Millisecond; ctx.Err() == nil; limit += limit / 4 {
				brief, cancel := context.WithTimeout(ctx, limit)
				_ = p.ask(brief, new(any), p.endpoints, "backup", "prune", at.name, "--before", "-1ns") // only what it leaves matters
				cancel()
			}
		})
	}
	return func() error {
		cancel()
		wg.Wait()
		return nil
	}, nil
}

// fail has S3 refuse or drop a third of its requests, or takes the folder from the node that has the job, or else from any.
func (p *places) fail(at place) (func() error, error) {
	if at.forNodes != mountedPlace {
		rng := p.random(uint64(1 + p.confirmed))
		p.s3.Fail(func(*http.Request) fakes3.Fault {
			return []fakes3.Fault{fakes3.SlowDown, fakes3.Reset, fakes3.AnswerLost, 8: fakes3.None}[rng.IntN(9)]
		})
		return func() error { p.s3.Fail(nil); return nil }, nil
	}
	job, err := p.backupStatus(p.ctx)
	victim := p.cluster.Node(p.rng.IntN(len(p.endpoints)))
	if i := slices.Index(p.endpoints, job.Owner); i >= 0 {
		victim = p.cluster.Node(i)
	}
	empty, errEmpty := os.MkdirTemp(filepath.Dir(p.shared), "mount-point-")
	return func() error { return repoint(victim, p.shared) }, errors.Join(err, errEmpty, repoint(victim, empty))
}
