//go:build unix

package backupapi

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// Opening a named pipe hangs as a dead mount does, whatever becomes of the context.
func TestClaimOfAFolderThatHangsEnds(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "cluster")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		_, err := New(Config{ClusterID: func() string { return "c" }}).claim(ctx, dir, nil)
		ended <- err
	}()
	select {
	case err := <-ended:
		if err == nil || !strings.Contains(err.Error(), "does not answer") {
			t.Error(err)
		}
	case <-time.After(10 * time.Second):
		t.Error("it still waits")
	}
	if f, err := os.OpenFile(pipe, os.O_WRONLY, 0); err == nil { // which waits for the claim, and frees it
		f.Close()
	}
}

func TestPlaceThatHangsHoldsFewCallsAndStopsNoOther(t *testing.T) {
	hung, well := t.TempDir(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		const rounds = 3 * callsPerPlace
		s, back, ended := New(Config{}), make(chan struct{}), make(chan error, rounds)
		defer close(back)
		create := func(ctx context.Context, to string, write func(io.Writer) error) error {
			b, err := s.open(to)
			if err != nil {
				return err
			}
			return b.Create(ctx, "data", write)
		}
		for range rounds {
			ctx, cancel := context.WithCancel(t.Context())
			go func() { ended <- create(ctx, hung, func(io.Writer) error { <-back; return io.EOF }) }()
			synctest.Wait()
			cancel()
		}
		synctest.Wait()
		if held := rounds - len(ended); held != callsPerPlace {
			t.Errorf("%d calls are held", held)
		}
		if err := create(t.Context(), well, func(io.Writer) error { return nil }); err != nil {
			t.Error(err)
		}
	})
}
