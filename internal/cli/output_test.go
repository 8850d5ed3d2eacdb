package cli

import (
	"io"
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
