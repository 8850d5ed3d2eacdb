package main

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// A log's collector may hang or die.
func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 1})
	c.Node(0).Kill()
	for _, reader := range []string{"hung", "dead"} {
		out, in, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer out.Close()
		for in.SetWriteDeadline(time.Now().Add(time.Second)); err == nil; {
			_, err = in.Write(make([]byte, 4096))
		}
		if reader == "dead" {
			out.Close()
		}
		node := s.command(c.Node(0).Command().Args[1:]...)
		node.Stderr = in
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
		in.Close()
		eventually(t, "a write with a "+reader+" reader", func() bool {
			_, _, code := s.run("put", "k", reader)
			return code == 0
		})
		s.ok("range", "split", reader) // which is logged
		node.Process.Signal(syscall.SIGTERM)
		if err := node.Wait(); err != nil {
			t.Errorf("with a %s reader, the node ended with %v", reader, err)
		}
	}
}
