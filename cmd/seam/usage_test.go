package main

import (
	"net"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/base/version"
)

func TestUsageErrors(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	start := "start --data " + t.TempDir() + " --listen 127.0.0.1:0 "
	for line, why := range map[string]string{
		"chekc":                            `did you mean "check"?`,
		"range burn":                       `unknown command "burn"`,
		"status --colour":                  "unknown flag: --colour",
		"status":                           "choose --certs DIR, or --insecure",
		"status --insecure --certs x":      "exclude each other",
		"status --certs /nowhere":          "/nowhere",
		"status --insecure --endpoints db": `endpoint "db" is not HOST:PORT`,
		"get":                              "missing KEY",
		"get a b":                          `unexpected argument "b"`,
		"put k":                            "either a VALUE or --stdin",
		"add k -1 --min":                   "needs an argument",
		"get k --at yesterday":             "a time ago such as -2s",
		"scan --prefix=a/":                 "--prefix is a switch",
		"put k -x":                         `must follow "--"`,
		"range split":                      "missing KEY",
		"certs":                            "missing HOST",
		"local --nodes 0":                  "--nodes",
		"local --set x=1":                  "unknown setting",
		"start --insecure":                 `"data", "listen" not set`,

		start + "--insecure --set range.size=1":    `unknown setting "range.size"`,
		start + "--insecure --set history.keep=10": "not a time",
		start:                                 "choose --certs DIR",
		start + "--insecure --join db":        `--join "db" is not HOST:PORT`,
		start + "--insecure --log-level loud": "--log-level",
	} {
		s.fails(2, why, strings.Fields(line)...)
	}
}

func TestNoCluster(t *testing.T) {
	t.Parallel()
	s := newShell(t, "SEAM_INSECURE=1", "SEAM_ENDPOINTS=127.0.0.1:1")
	for _, line := range []string{"get k", "put k v", "scan a b", "range list", "range split k", "status", "check", "node drain"} {
		s.fails(1, "127.0.0.1:1", strings.Fields(line)...)
	}
	s.fails(1, "gave up after 300ms (--timeout): 127.0.0.1:1: connection refused", "init", "--timeout", "300ms")

	mute, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	for _, line := range []string{"get k", "status"} {
		s.fails(1, "gave up after 200ms", append(strings.Fields(line), "--timeout", "200ms", "--endpoints", mute.Addr().String())...)
	}
}

func TestHelp(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.mentions("Exit codes", "--help")
	s.mentions("range.merge-after", "start", "--help")
	s.mentions(version.Release, "version")
	decode[any](s, "version go platform", "version")
	s.mentions("complete", "completion", "bash")
	for want, words := range map[string][]string{"history.keep=": {"start", "--set", ""}, "merge": {"range", ""}, "warn": {"start", "--log-level", ""}} {
		if out, _, _ := s.run(append([]string{"__complete"}, words...)...); !strings.Contains(out, want) {
			t.Errorf("%q completes to:\n%s", words, out)
		}
	}
}
