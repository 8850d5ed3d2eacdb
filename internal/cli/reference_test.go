package cli

import (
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
