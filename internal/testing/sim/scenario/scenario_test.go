package scenario

import (
	"flag"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/seamkv/seam/internal/testing/sim"
)

var trace = flag.String("trace", "", "print the stores' logs, and the packets that match this regular expression")

// TestScripts runs the files in testdata; -rewrite records their output. Each
// begins with "cluster", which takes nodes, zones, workers, seed, cold, policies and any setting. The
// body of that directive, and of each "do" after it, is commands.
func TestScripts(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		var s *Script
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			switch {
			case d.Cmd == "cluster":
				s = start(t, configure(t, d))
			case d.Cmd != "do" || s == nil:
				d.Fatalf(t, `expected "cluster", and then "do"`)
			}
			out, err := s.Run(d.Input)
			if err != nil {
				d.Fatalf(t, "%s%s", out, s.Named(err.Error()))
			}
			return out
		})
	})
}

// start starts a script whose answers are all judged when the test ends.
func start(t *testing.T, config sim.Config) *Script {
	s := open(config)
	t.Cleanup(func() { finish(t, s) })
	return s
}

func open(config sim.Config) *Script {
	if *trace != "" {
		config.Log = sim.Log{To: os.Stdout, Messages: regexp.MustCompile(*trace)}
	}
	return New(config)
}

func finish(t *testing.T, s *Script) {
	s.Judge()
	if s.Close(); s.Err() != nil && !t.Failed() {
		t.Error(s.Err())
	}
}

// do runs commands, and returns their output.
func do(t *testing.T, s *Script, commands ...string) string {
	t.Helper()
	out, err := s.Run(strings.Join(commands, "\n"))
	if err != nil {
		t.Fatalf("%s%s", out, s.Named(err.Error()))
	}
	return out
}

func configure(t *testing.T, d *datadriven.TestData) sim.Config {
	config := Config()
	for _, arg := range d.CmdArgs {
		var err error
		switch value := arg.SingleVal(t); arg.Key {
		case "nodes":
			config.Nodes, err = strconv.Atoi(value)
		case "workers":
			config.Workers, err = strconv.Atoi(value)
		case "zones":
			config.Zones, err = strconv.Atoi(value)
		case "policies":
			config.Policies, err = strconv.ParseBool(value)
		case "cold":
			config.Cold, err = strconv.ParseBool(value)
		case "seed":
			config.Seed, err = strconv.ParseUint(value, 10, 64)
		default:
			err = config.Settings.Set(arg.Key, value)
		}
		if err != nil {
			d.Fatalf(t, "%v", err)
		}
	}
	return config
}
