package cli

import (
	"io"
	"strings"
	"testing"
)

// Before a command's name, a flag that is not known there was taken to have the next word as its value.
func TestFlagBeforeACommandNeverRunsAnother(t *testing.T) {
	const misplaced, ran = " must come after the command's name", `endpoint "nowhere" is not HOST:PORT`
	for line, want := range map[string]string{
		"--escaped get del":                "--escaped" + misplaced,
		"--json --escaped get del":         "--escaped" + misplaced,
		"--timeout 1s --escaped get del":   "--escaped" + misplaced,
		"--escaped --escaped=true get del": "--escaped" + misplaced,
		"node --no-wait list remove":       "--no-wait" + misplaced,
		"node --force drain remove":        "--force" + misplaced,
		"--force range node remove":        "--force" + misplaced,
		"-5 get put":                       "-5" + misplaced,

		"--json get del":                 ran,
		"--at -2s get k":                 ran,
		"--escaped=true get del":         ran,
		"get --escaped del":              ran,
		"--timeout 9s range --json list": ran,
	} {
		var said strings.Builder
		code := Main(strings.Fields(line+" --endpoints nowhere"), io.Discard, &said)
		if code != exitInvalid || !strings.Contains(said.String(), want) {
			t.Errorf("seam %s: exit %d with %q", line, code, said.String())
		}
	}
}
