package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
	"github.com/seamkv/seam/internal/testing/replay"
)

// replayedFile has the operations of a replay that failed.
const replayedFile = "replay.txt"

// ReplayPlan describes a storm for package replay.
type ReplayPlan struct {
	Nodes    int
	Duration time.Duration
	// Faults are any of a storm's, and of FurtherFaultNames.
	Faults []string
	// OddKeys and LargestValue are those of a replay.Config.
	OddKeys      bool
	LargestValue int
	// Pins has a caller pin history, and read there.
	Pins bool
	// Threads, if there are any, are the sites at which the nodes' threads are delayed.
	Threads []string
	// Salvage has the cluster lose two disks halfway. The callers go on in one that is restored from its salvage.
	Salvage bool
	// Strand makes that one disk and a reboot, under full load.
	Strand bool
	// Backup has a backup follow the first half. The callers go on in a cluster that is restored from it.
	Backup bool
}

// FurtherFaultNames lists the faults that only a replay has.
func FurtherFaultNames() []string { return slices.Sorted(maps.Keys(furtherFaults)) }

// Replay is a storm whose callers learn the fate of every write, so that each field of
// each answer can be judged. A storm's own load runs beside them, and is judged as ever.
func Replay(p ReplayPlan) (Script, error) {
	if p.Nodes < 1 || len(p.Faults) == 0 || p.LargestValue < 1 {
		return Script{}, errors.New("a replay needs a node, a fault, and a size for its largest value")
	}
	if p.Strand && (p.Nodes != 3 || p.Pins) {
		return Script{}, errors.New("a replay that strands its ranges needs three nodes, and no pins")
	}
	if p.Salvage = p.Salvage || p.Strand; p.Salvage && p.Nodes < 3 {
		return Script{}, errors.New("a replay with a salvage needs three nodes or more")
	}
	if p.Backup && (p.Salvage || p.Pins) {
		return Script{}, errors.New("a replay with a backup can have no salvage, and no pins")
	}
	var deck []fault
	for _, name := range p.Faults {
		if do := furtherFaults[name]; do != nil {
			deck = append(deck, fault{name, false, do})
			continue
		}
		one, err := deckOf(name)
		if err != nil {
			return Script{}, fmt.Errorf("%w; a replay also has %v", err, FurtherFaultNames())
		}
		deck = append(deck, one...)
	}
	script := Script{nodes: p.Nodes}
	script.play = func(r *run) error { return p.play(r, deck, script) }
	script.settings = override(StormSettings, []string{"range.max-bytes=128KiB", "range.min-bytes=16KiB", "range.check-every=3s",
		"history.keep=" + replay.HistoryKeep.String(), "request.keep=" + replay.RequestKeep.String()})
	if p.Salvage { // or the first disk would be replaced before the second is lost
		script.settings = override(script.settings, []string{"node.dead-after=1m"})
	}
	if p.has(damageName) {
		script.settings = append(script.settings, damageSetting)
	}
	switch clocks := p.has("clock-one", "clock-most", "clock-all"); {
	case clocks && len(p.Threads) > 0:
		return Script{}, errors.New("no build has both wrong clocks and delayed threads")
	case clocks:
		script.build = buildWithSkew
	case len(p.Threads) > 0:
		script.build, script.env = buildDelayed, aim{p.Threads, 10, 50 * time.Millisecond}.env
	}
	return script, nil
}

func (p ReplayPlan) has(faults ...string) bool {
	return slices.ContainsFunc(faults, func(name string) bool { return slices.Contains(p.Faults, name) })
}

func (p ReplayPlan) play(r *run, deck []fault, script Script) error {
	cfg, err := p.config(r)
	if err != nil {
		return err
	}
	recorder := replay.Start(r.ctx, cfg)
	if p.Salvage || p.Backup {
		halfway := p.salvageHalfway
		if p.Strand {
			halfway = p.strandHalfway
		} else if p.Backup {
			halfway = p.restoreHalfway
		}
		if err := halfway(r, deck, script, recorder); err != nil {
			return err
		}
		p.Duration = r.now() + p.Duration/2
	}
	r.startWorkload()
	err = errors.Join(r.deal(deck, p.Duration), r.heal(), r.stopDelays())
	recorder.Stop()
	sleep(r.ctx, 5*time.Second) // for the writes that were never answered
	for _, addr := range r.endpoints {
		if unread := await(r.ctx, settleLimit, func(ctx context.Context) error { return recorder.ReadBack(ctx, addr) }); unread != nil {
			err = errors.Join(err, fmt.Errorf("reading back through %s: %w", addr, unread))
			break
		}
	}
	r.findings = func() []checker.Finding {
		found := append(recorder.Judge(), r.alarms(p.has(damageName))...)
		r.note("%s", recorder.Summary())
		if len(found) > 0 {
			if err := writeFile(filepath.Join(r.cfg.Dir, replayedFile), recorder.Write); err != nil {
				r.note("the replayed operations are not saved: %v", err)
			}
		}
		return found
	}
	return err
}

// salvageHalfway loses two disks. The first has been down for a while by the time that the
// second goes, so the others have all that was committed, and nothing may be lost.
func (p ReplayPlan) salvageHalfway(r *run, deck []fault, script Script, recorder *replay.Recorder) error {
	err := errors.Join(r.deal(deck, p.Duration/2), r.heal(), r.awaitWhole())
	rg, undescribed := r.goClients[0].Describe(r.ctx, []byte(replay.EntryPrefix))
	if err := errors.Join(err, undescribed); err != nil {
		recorder.Stop()
		return err
	}
	old := r.cluster
	victim := func(i int) *local.Node { return old.Node(slices.Index(r.endpoints, rg.Replicas[i].Addr)) }
	r.kill(victim(0))
	sleep(r.ctx, 3*time.Second)
	recorder.Stop()
	sleep(r.ctx, 5*time.Second) // for the writes that were never answered
	r.kill(victim(1))
	cfg, err := p.replaceCluster(r, script)
	if err == nil {
		recorder.Resume(cfg)
	}
	return err
}

// strandHalfway loses a disk and reboots one or both of the other machines, straight after a fault. Nobody is declared
// gone, and the callers never stop. The operator salvages once status names the node that is awaited, and nothing may be lost.
func (p ReplayPlan) strandHalfway(r *run, deck []fault, script Script, recorder *replay.Recorder) error {
	if err := r.deal(deck, p.Duration/2); err != nil {
		return err
	}
	rng, nodes := r.random(1), slices.Clone(r.cluster.Nodes())
	rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	struck := nodes[:2+rng.IntN(2)]
	r.isolate(nodes[2])
	sleep(r.ctx, time.Duration(rng.Int64N(1<<(24+rng.IntN(9)))))
	r.kill(struck...)
	r.network.sever()
	r.network.set(nil)
	return recorder.Move(func() (replay.Config, error) {
		if err := errors.Join(r.reboot(struck[1:]...), r.start(struck[1:]...), await(r.ctx, settleLimit, r.namesAwaited(struck[1], struck[0]))); err != nil {
			return replay.Config{}, err
		}
		return p.replaceCluster(r, script)
	})
}

// restoreHalfway loses every disk once the callers have stopped and the backup has caught up, so nothing may be lost.
func (p ReplayPlan) restoreHalfway(r *run, deck []fault, script Script, recorder *replay.Recorder) error {
	dir := filepath.Join(r.cfg.Dir, "backup")
	err := errors.Join(r.insistOn("backup", "--to", dir, "--follow", "--detach"), r.deal(deck, p.Duration/2), r.heal(), r.awaitWhole())
	recorder.Stop()
	sleep(r.ctx, 5*time.Second) // for the writes that were never answered
	if err := errors.Join(err, r.insistOn("backup", "--to", dir)); err != nil {
		return err
	}
	if alarms := r.alarms(p.has(damageName)); len(alarms) > 0 {
		return errors.New(alarms[0].What)
	}
	r.kill(r.cluster.Nodes()...)
	if err := errors.Join(r.seam(r.ctx, nil, "backup", "verify", dir), r.foundSuccessor(script)); err != nil {
		return err
	}
	if err := r.restoreRoughly("--from", dir); err != nil {
		return err
	}
	cfg, err := p.config(r)
	if err == nil {
		recorder.Resume(cfg)
	}
	return err
}

func (p ReplayPlan) replaceCluster(r *run, script Script) (cfg replay.Config, _ error) {
	if report, err := r.salvage(); err != nil {
		return cfg, err
	} else if len(report.Doubtful) == 0 {
		return cfg, errors.New("no range had lost its majority")
	}
	if alarms := r.alarms(p.has(damageName)); len(alarms) > 0 {
		return cfg, errors.New(alarms[0].What)
	}
	r.kill(r.cluster.Nodes()...)
	if err := errors.Join(r.restoreInto(script), r.seam(r.ctx, nil, "doubt", "clear", "", "")); err != nil {
		return cfg, err
	}
	return p.config(r)
}

func (p ReplayPlan) config(r *run) (cfg replay.Config, err error) {
	web := &http.Transport{TLSClientConfig: r.secure.Clone(), MaxIdleConnsPerHost: 16}
	r.cleanups = append(r.cleanups, web.CloseIdleConnections)
	conns, meters := r.etcd, r.meters // those of this cluster, though the run may get another
	cfg = replay.Config{
		Endpoints: r.endpoints, TLS: r.secure, Admin: r.goClients[0].Client, Seed: r.cfg.Seed, Began: r.began,
		OddKeys: p.OddKeys, LargestValue: p.LargestValue, TimeMayJump: p.Salvage || p.Backup || p.has("clock-most", "clock-all"),
		Web: web,
		Node: func(endpoint int, f func(grpc.ClientConnInterface, string)) {
			if e := conns[endpoint]; e.withdrawn.TryRLock() {
				defer e.withdrawn.RUnlock()
				f(e.ClientConn, meters[endpoint].url)
			}
		},
	}
	if p.Pins {
		cfg.Pin = func(ctx context.Context, answer any, args ...string) error {
			return r.seam(ctx, answer, append([]string{"pin"}, args...)...)
		}
	}
	for _, via := range r.goClients {
		cfg.Clients = append(cfg.Clients, via.Client)
	}
	if r.secure == nil {
		return cfg, nil
	}
	limited, err := r.dialLimited("limited", replay.Prefix)
	if err != nil {
		return cfg, err
	}
	cfg.Clients = append(cfg.Clients, limited)
	cfg.Intruder, err = r.dialLimited("intruder", replay.EntryPrefix)
	return cfg, err
}

// dialLimited returns a client with a new certificate, which allows only the keys with a prefix.
func (r *run) dialLimited(name, prefix string) (*client.Client, error) {
	secure, err := r.issue(certs.Grant{Role: certs.Client, Name: name, Prefixes: [][]byte{[]byte(prefix)}})
	if err != nil {
		return nil, err
	}
	via, err := r.dialAs(secure)
	return via.Client, err
}

// alarms finds in the nodes' logs what no client sees, since it is rebuilt in silence: a replica
// that went wrong, or a store that was called damaged though nothing had damaged it.
func (r *run) alarms(damaged bool) (found []checker.Finding) {
	signs := []string{"different data", "data is wrong"}
	if !damaged {
		signs = append(signs, "damaged", "corrupt")
	}
	for _, n := range r.cluster.Nodes() {
		log, err := os.ReadFile(n.Log)
		if err != nil {
			found = append(found, checker.Finding{Check: checker.Alarm, What: err.Error()})
		}
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, "level=ERROR") && slices.ContainsFunc(signs, func(sign string) bool { return strings.Contains(line, sign) }) {
				found = append(found, checker.Finding{Check: checker.Alarm, What: fmt.Sprintf("%v: %s", n, strings.TrimSpace(line))})
			}
		}
	}
	return found
}
