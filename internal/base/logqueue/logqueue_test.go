package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"time"
)

func TestLinesOfAStalledLogAreKeptInOrderOrCounted(t *testing.T) {
	const lines, format = 30_000, "%0100d\n"
	out, in := io.Pipe()
	dropped := 0
	w := New(in, func(n int) { dropped += n })
	for i := range lines {
		fmt.Fprintf(w, format, i)
	}
	go func() {
		w.Flush(time.Minute)
		in.Close()
	}()
	kept, last := 0, ""
	for read := bufio.NewScanner(out); read.Scan(); kept++ {
		if len(read.Text()) != 100 || read.Text() <= last {
			t.Fatalf("%q follows %q", read.Text(), last)
		}
		last = read.Text()
	}
	if dropped == 0 || kept+dropped != lines {
		t.Errorf("of %d lines, %d were written and %d counted as dropped", lines, kept, dropped)
	}
}
