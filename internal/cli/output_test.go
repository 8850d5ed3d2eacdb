package cli

import (
	"io"
	"strings"
	"testing"
)

func TestUnreportedWriteHasItsOwnExitCode(t *testing.T) {
	reader, closed := io.Pipe()
	reader.Close()
	for _, json := range []bool{false, true} {
		s := &session{out: closed, json: json}
		if err := s.printApplied(1, "done"); exitCode(err) != exitUnreported {
			t.Errorf("it exits with %d, for %v", exitCode(err), err)
		}
	}
}

func TestNoCellPassesForALineOfItsOwn(t *testing.T) {
	var out strings.Builder
	table := newTable(&out)
	table.row("split", "key=k\nadmin action\t\x1b[2J")
	if table.Flush(); out.String() != `split  key=k\x0aadmin action\x09\x1b[2J`+"\n" {
		t.Errorf("it printed %q", out.String())
	}
}
