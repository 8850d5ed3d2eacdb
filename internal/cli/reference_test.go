package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/testing/reference"
)

func TestReferenceListsTheCommands(t *testing.T) {
	rows := [][]string{{"command", "what it does"}}
	var list func(*cobra.Command)
	list = func(parent *cobra.Command) {
		for _, cmd := range parent.Commands() {
			// One that only holds others has no flags to show.
			if !cmd.HasSubCommands() || cmd.HasAvailableLocalFlags() {
				rows = append(rows, []string{"`" + parent.CommandPath() + " " + cmd.Use + "`", cmd.Short + "."})
			}
			list(cmd)
		}
	}
	list(newRoot())
	reference.Check(t, "../../docs/reference.md", "commands", rows)
}

func TestGuidesUseOnlyFlagsThatExist(t *testing.T) {
	var (
		call      = regexp.MustCompile("(?m)(?:^|[`(/$] ?|^ +)seam ([a-z][^`|#;&()\n]*)")
		flag      = regexp.MustCompile(` --([a-z-]+)`)
		guides, _ = filepath.Glob("../../docs/*.md")
		root      = newRoot()
		checked   int
	)
	for _, guide := range append(guides, "../../README.md") {
		text, err := os.ReadFile(guide)
		if err != nil {
			t.Fatal(err)
		} else if filepath.Base(guide) == "upgrading-older.md" { // it names what is gone
			continue
		}
		for _, line := range call.FindAllStringSubmatch(string(text), -1) {
			cmd, _, _ := root.Find(strings.Fields(line[1]))
			if cmd == root {
				t.Errorf("%s: there is no command for %q", guide, line[1])
				continue
			}
			for _, name := range flag.FindAllStringSubmatch(line[1], -1) {
				if checked++; cmd.Flag(name[1]) == nil && name[1] != "help" {
					t.Errorf("%s: %q has no flag --%s", guide, cmd.CommandPath(), name[1])
				}
			}
		}
	}
	if checked < 100 {
		t.Errorf("only %d flags were found in the guides", checked)
	}
}
