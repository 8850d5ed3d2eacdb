package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/ops/local"
)

// earlierCommit is the oldest that this one must be able to replace, node by node.
const earlierCommit = "91e8acee4a43ef9206ea7c6a151c97a2371594b9"

// upgradeScript begins with nodes of the earlier commit. Under the storms' load, and while ranges
// split and merge, it upgrades one, takes that back, and then upgrades all, one of them after a kill.
func upgradeScript() Script {
	return Script{nodes: 4, direct: true, settings: StormSettings, build: buildEarlier, play: func(r *run) error {
		r.startWorkload()
		r.startReshaping()
		nodes, earlier := r.cluster.Nodes(), filepath.Join(r.cfg.Dir, "seam")
		replace := func(n *local.Node, program string) func() error {
			return func() error {
				r.note("%v becomes %s", n, program)
				err := n.Stop(r.ctx)
				n.Binary = program
				return errors.Join(err, sleep(r.ctx, time.Second), r.start(n), r.awaitWhole(), sleep(r.ctx, 2*time.Second))
			}
		}
		return inOrder(
			func() error { return sleep(r.ctx, 3*time.Second) },
			replace(nodes[0], r.cfg.Binary), replace(nodes[0], earlier),
			replace(nodes[0], r.cfg.Binary), replace(nodes[1], r.cfg.Binary),
			func() error { r.kill(nodes[2]); return nil },
			replace(nodes[2], r.cfg.Binary), replace(nodes[3], r.cfg.Binary),
			func() error {
				return await(r.ctx, settleLimit, func(context.Context) error {
					at := r.metric(nodes[0], "seam_cluster_version")
					return expect(at == int(version.Newest), "the cluster is at version %v", at)
				})
			},
		)
	}}
}

// buildEarlier needs Go, and a working folder within a clone that has the commit.
func buildEarlier(ctx context.Context, dir string) (string, error) {
	source, err := os.MkdirTemp("", "seam-earlier")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(source)
	export := `git -C "$(git rev-parse --show-toplevel)" archive -o "$1/source.tar" "$0" && tar -xf "$1/source.tar" -C "$1"`
	if out, err := exec.CommandContext(ctx, "sh", "-c", export, earlierCommit, source).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", errNoHistory, out)
	}
	program, err := filepath.Abs(filepath.Join(dir, "seam"))
	if err != nil {
		return "", err
	}
	return program, command(ctx, "go", "-C", source, "build", "-pgo=off", "-o", program, "./cmd/seam")
}

var errNoHistory = errors.New("the earlier commit is not in this clone")
