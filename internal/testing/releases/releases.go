// Package releases builds the programs of earlier releases, for tests that run them beside this one.
package releases

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// Previous is the release whose nodes can run beside this one's.
const Previous = "0.4"

// Commits has each release's commit.
var Commits = map[string]string{"0.1": "9dd52c34", "0.2": "ef3e152a", "0.3": "0ef29376", "0.4": "a7c05e38"}

// With -trimpath, Go's cache has a release's packages whichever folder they were unpacked in.
const script = `mkdir "$2.source" && git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2.source" &&
	go -C "$2.source" build -trimpath -pgo=off -buildvcs=false -o "$2" ./cmd/seam`

// Build puts a release's program in a folder. It needs Go and git, and must be called within a clone that has its history.
func Build(ctx context.Context, release, dir string) (program string, err error) {
	if program, err = filepath.Abs(filepath.Join(dir, "seam-"+release)); err != nil {
		return "", err
	}
	defer os.RemoveAll(program + ".source")
	if out, err := exec.CommandContext(ctx, "bash", "-o", "pipefail", "-c", script, "-", Commits[release], program).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building release %s from this clone's history: %w: %s", release, err, out)
	}
	return program, nil
}
