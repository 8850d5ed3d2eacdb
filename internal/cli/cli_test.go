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

func TestNoArgumentIsDroppedInSilence(t *testing.T) {
	for line, want := range map[string]string{
		"add a 70 --request-id --json":            "--request-id has no value",
		"put a 1 --if-value --timeout=1s":         "--if-value has no value",
		"put a 1 --if-value=--json":               `"nowhere" is not HOST:PORT`,
		"put a 1 --help=false":                    `"nowhere" is not HOST:PORT`,
		"put option -h":                           "nothing was done",
		"transfer a b --help":                     "nothing was done",
		"add a -5 --min 0 --min -9":               "only one could count",
		"put a 1 --request-id x --request-id y":   "only one could count",
		"put a 1 --request-id x --request-id x":   `"nowhere" is not HOST:PORT`,
		"put a 1 --if-value old --if-value older": "only one could count",
	} {
		var said strings.Builder
		if code := Main(strings.Fields(line+" --endpoints nowhere"), io.Discard, &said); code != exitInvalid || !strings.Contains(said.String(), want) {
			t.Errorf("seam %s: exit %d with %q", line, code, said.String())
		}
	}
	if code := Main([]string{"put", "-h"}, io.Discard, io.Discard); code != 0 {
		t.Errorf("seam put -h: exit %d", code)
	}
}

func TestFlagWithTwoValuesIsRefused(t *testing.T) {
	for line, refused := range map[string]bool{
		"certs issue ann --role reader --role admin": true,
		"certs --dir a revoke ann.crt --dir b":       true,
		"backup --to a --to b":                       true,
		"--certs a get k --certs b":                  true,
		"restore --at -1s --at -2s":                  true,
		"scan --limit 1 --limit 2":                   true,
		"import - --overwrite=false --overwrite":     true,

		"--json get k --json":                   false,
		"certs issue ann --prefix a --prefix b": false,
		"get k --timeout 1s --timeout 2s":       false,
		"start --zone= --zone a":                false,
		"bench transfers --ranges 9 --ranges 3": false,
	} {
		cmd, flags, _ := newRoot().Find(strings.Fields(line))
		if err := explainFlagError(cmd, cmd.ParseFlags(flags)); (err != nil) != refused || refused && !strings.Contains(err.Error(), "only one could count") {
			t.Errorf("seam %s: %v", line, err)
		}
	}
}
