//go:build unix

package backupapi

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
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
		_, err := New(Config{ClusterID: func() string { return "c" }}).claim(ctx, dir, nil, nil)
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

func TestPlaceThatIsMountedAnewWorksThoughItsOldCallsHang(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, back := New(Config{}), make(chan struct{})
		defer close(back)
		b, err := s.open(dir)
		if err != nil {
			t.Fatal(err)
		}
		var hung atomic.Int32
		for range 2000 { // for most of a day
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			go b.(limited).do(ctx, func() error { hung.Add(1); <-back; return nil })
			<-ctx.Done()
			cancel()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		defer cancel()
		err = b.Create(ctx, "data", func(io.Writer) error { return nil })
		if held := len(b.(limited).slots); err != nil || held > 0 || hung.Load() > 500 {
			t.Errorf("%d calls hang, %d have slots, and a write gives %v", hung.Load(), held, err)
		}
	})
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
