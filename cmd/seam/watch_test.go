package main

import (
	"bufio"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/ops/local"
)

func TestWatchPrintsChangesUntilInterruptedAndResumes(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1})
	stamps := regexp.MustCompile(`\d{19}`)
	positions := regexp.MustCompile(`\d{19}@\w+`)
	// watch returns the first position, and the changes up to the checkpoint that follows a deletion.
	watch := func(meanwhile func(), flags ...string) (from, changes string) {
		cmd := s.command(append([]string{"watch", "--prefix", "a/"}, flags...)...)
		out, err := cmd.StdoutPipe()
		must(t, err)
		must(t, cmd.Start())
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if line := lines.Text(); from == "" {
				from = positions.FindString(line)
				meanwhile()
			} else if !strings.Contains(line, "checkpoint") {
				changes += stamps.ReplaceAllString(line, "T") + "\n"
			} else if strings.Contains(changes, "delete") {
				break
			}
		}
		must(t, cmd.Process.Signal(os.Interrupt))
		must(t, cmd.Wait())
		return from, changes
	}
	from, got := watch(func() {
		s.ok("transfer", "a/1", "b/1", "5")
		s.ok("del-range", "--prefix", "a/")
	}, "--json")
	if got != `{"key":"a/1","value":"-5","timestamp":"T","created":"T","version":1}`+"\n"+`{"key":"a/1","deleted":true,"timestamp":"T"}`+"\n" {
		t.Errorf("from now it printed\n%s", got)
	}
	for _, given := range []string{from, `"` + from + `"`, stamps.FindString(from)} {
		if again, got := watch(func() {}, "--from", given); again != from || got != "T\tput\ta/1\t-5\nT\tdelete\ta/1\n" {
			t.Errorf("from %s it began at %s, and printed\n%s", given, again, got)
		}
	}
	s.fails(2, "another cluster", "watch", "a", "b", "--from", stamps.FindString(from)+"@OTHER")
	s.fails(2, "not a feed's position", "watch", "a", "b", "--from", stamps.FindString(from)+"@")
	s.fails(2, "after its end", "watch", "b", "a")
	s.fails(2, "give a timestamp", "watch", "a", "b", "--from", "0")
}
