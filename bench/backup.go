package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"
)

// backedUp is what became of a backup that followed the traffic.
type backedUp struct {
	// first is how long the full backup took, and behind the most that the cluster was then ahead of the files.
	first, behind time.Duration
}

func (b backedUp) String() string {
	if b.first == 0 {
		return ""
	}
	return fmt.Sprintf(" backup=%.1fs behind=%.1fs", b.first.Seconds(), b.behind.Seconds())
}

// backUp has a backup follow until the traffic ends.
func (r *run) backUp(ctx context.Context) error {
	s, ok := r.system.(seam)
	if !ok {
		return errors.New("--backup is for Seam")
	}
	dir, err := os.MkdirTemp(r.backupDir, "backup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	traffic, cancel := context.WithTimeout(ctx, r.duration)
	defer cancel()
	began, b := time.Now(), &r.result.backup
	follow := exec.CommandContext(traffic, s.program, "backup", "--to", dir, "--follow", "--json", s.security, "--endpoints", endpoints(r.nodes))
	follow.Stderr = os.Stderr
	out, err := follow.StdoutPipe()
	if err == nil {
		err = follow.Start()
	}
	if err != nil {
		return err
	}
	var latest struct {
		Timestamp int64 `json:",string"`
	}
	// The first changes begin where the full backup did, so the lag counts only from the second.
	for lines, n := bufio.NewScanner(out), 0; err == nil; n++ {
		more := lines.Scan()
		if n > 1 {
			b.behind = max(b.behind, time.Since(time.Unix(0, latest.Timestamp)))
		}
		if !more {
			break
		}
		b.first, err = cmp.Or(b.first, time.Since(began)), json.Unmarshal(lines.Bytes(), &latest)
	}
	if _ = follow.Wait(); b.first == 0 { // it is killed
		err = errors.New("no backup finished during the traffic")
	}
	_, unstopped := s.run(ctx, endpoints(r.nodes), "backup", "stop", dir)
	return errors.Join(err, unstopped)
}
