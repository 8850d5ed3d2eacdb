// Package cli is the seam command. Results go to standard output, as text or as
// JSON. A failure is one line on standard error, and an exit code that a script
// can act on.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/seamkv/seam/internal/client"
)

// Exit codes, besides 0.
const (
	exitFailed     = 1
	exitInvalid    = 2
	exitNo         = 3
	exitUnknown    = 4
	exitUnreported = 5
)

const rootHelp = `Seam is a replicated key-value store.

To try it, run "seam local" in one terminal, and the commands it suggests in another.

Exit codes:
  0  success
  1  failure
  2  the command or its input is invalid
  3  the answer is no: the key is absent, or a condition does not hold
  4  a write may or may not have happened
  5  a write has happened, but its result could not be printed`

func init() { cobra.EnableCommandSorting = false }

// Main runs a command line, and returns its exit code. The first interrupt asks
// the command to end, and a second ends the process.
func Main(args []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root := newRoot()
	if err := cmp.Or(checkEarlyFlags(root, args), checkFlagValues(root, args)); err != nil {
		fmt.Fprintln(stderr, "seam:", err)
		return exitInvalid
	}
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.SetArgs(shieldNegatives(root, args))
	running := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		running = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if help, _ := cmd.Flags().GetBool("help"); err == nil && help && cmd.Flags().NArg() > 0 && !cmd.HasSubCommands() {
		err, running = invalid(errors.New(`nothing was done, since -h and --help ask for help; a key or value that begins with a dash must follow "--"`)), true
	} else if err == nil {
		return 0
	}
	if !running {
		err = invalid(fmt.Errorf("%w (see \"%s --help\")", err, cmd.CommandPath()))
	}
	fmt.Fprintln(stderr, "seam:", oneLine(err))
	return exitCode(err)
}

func exitCode(err error) int {
	switch e, own := errors.AsType[exitError](err); {
	case own:
		return e.code
	case errors.Is(err, client.ErrUnknownOutcome):
		return exitUnknown
	case errors.Is(err, client.ErrConditionFailed):
		return exitNo
	case errors.Is(err, client.ErrInvalid):
		return exitInvalid
	}
	return exitFailed
}

func newRoot() *cobra.Command {
	root := group("seam", "", nil)
	root.Long, root.Version = rootHelp, version()
	root.SilenceErrors, root.SilenceUsage = true, true
	for _, g := range []struct {
		title    string
		commands []*cobra.Command
	}{
		{"Run a cluster:", []*cobra.Command{newStart(), newInit(), newCerts(), newLocal()}},
		{"Read and write:", []*cobra.Command{newPut(), newGet(), newDel(), newScan(), newWatch(), newCursor(), newDelRange(), newAdd(), newTransfer(), newRequestStatus(), newImport(), newExport(), newArchive()}},
		{"Operate a cluster:", []*cobra.Command{newStatus(), newEvents(), newAudit(), newConfig(), newPolicy(), newPin(), newCheck(), newRange(), newNode(), newLocks(), newUpgrade(), newBackup(), newSalvage(), newRestore(), newDoubt(), newOpen()}},
		{"Try it and measure it:", []*cobra.Command{newDemo(), newBench()}},
	} {
		root.AddGroup(&cobra.Group{ID: g.title, Title: g.title})
		for _, cmd := range g.commands {
			cmd.GroupID = g.title
			root.AddCommand(cmd)
		}
	}
	root.AddCommand(newVersion())
	tightenFlags(root)
	root.SetFlagErrorFunc(explainFlagError)
	return root
}

// group returns a command that only holds others.
func group(name, short string, commands []*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, SuggestionsMinimumDistance: 2}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return nil
		}
		if like := cmd.SuggestionsFor(args[0]); len(like) > 0 {
			return fmt.Errorf("unknown command %q: did you mean %q?", args[0], like[0])
		}
		return fmt.Errorf("unknown command %q", args[0])
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	cmd.AddCommand(commands...)
	// Knowing the client flags here lets them come before a subcommand's name.
	new(session).addFlags(cmd, 0)
	cmd.Flags().VisitAll(func(f *pflag.Flag) { f.Hidden = true })
	return cmd
}

// suggest has shells complete a flag with one of its values.
func suggest(cmd *cobra.Command, flag string, values ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

// usageArgs checks arguments against the command's usage line, in which an
// optional one is [LIKE THIS] and a repeated one is LIKE...
func usageArgs(cmd *cobra.Command, args []string) error {
	names := strings.Fields(cmd.Use)[1:]
	required := len(names) - strings.Count(cmd.Use, "[")
	switch {
	case len(args) < required:
		return fmt.Errorf("missing %s", strings.TrimSuffix(strings.Join(names[len(args):required], " and "), "..."))
	case len(args) > len(names) && !strings.Contains(cmd.Use, "..."):
		return fmt.Errorf("unexpected argument %q", args[len(names)])
	}
	return nil
}

// checkEarlyFlags refuses a flag that may have hidden a command's name. In looking for the command, cobra skips the word
// after any flag that it does not know yet, which is right only if that flag turns out to take a value.
func checkEarlyFlags(root *cobra.Command, args []string) error {
	found, _, _ := root.Find(args)
	for at, i := root, 0; at != found && i < len(args); i++ {
		arg := args[i]
		name := strings.TrimPrefix(arg, "--")
		switch known, own := at.Flag(name), found.Flag(name); {
		case !strings.HasPrefix(arg, "-"):
			at, _, _ = at.Find([]string{arg})
		case strings.Contains(arg, "="), known != nil && known.NoOptDefVal != "":
		case known != nil, own != nil && own.NoOptDefVal == "":
			i++
		default:
			return fmt.Errorf("%s must come after the command's name", arg)
		}
	}
	return nil
}

// checkFlagValues refuses a flag that would take the next flag for its value, as after a variable that was never set.
func checkFlagValues(root *cobra.Command, args []string) error {
	cmd, _, _ := root.Find(args)
	flagIn := func(arg string) *pflag.Flag {
		if name, ok := strings.CutPrefix(arg, "--"); ok {
			return cmd.Flag(name)
		}
		return nil
	}
	for i := 0; i+1 < len(args) && args[i] != "--"; i++ {
		if f := flagIn(args[i]); f != nil && f.NoOptDefVal == "" {
			i++
			if next, _, _ := strings.Cut(args[i], "="); flagIn(next) != nil || next == "--" {
				return fmt.Errorf("--%s has no value, but is followed by %s; if that is its value, write --%[1]s=%[2]s", f.Name, args[i])
			}
		}
	}
	return nil
}

// shieldNegatives moves a command's arguments behind a "--" if one is a negative
// number, which would otherwise be taken for a flag.
func shieldNegatives(root *cobra.Command, args []string) []string {
	negative := func(arg string) bool { return len(arg) > 1 && arg[0] == '-' && '0' <= arg[1] && arg[1] <= '9' }
	cmd, rest, err := root.Find(args)
	if err != nil || cmd.HasSubCommands() || !slices.ContainsFunc(rest, negative) {
		return args
	}
	flags, plain := strings.Fields(cmd.CommandPath())[1:], []string{"--"}
	for len(rest) > 0 {
		arg := rest[0]
		rest = rest[1:]
		switch f := cmd.Flags().Lookup(strings.TrimPrefix(arg, "--")); {
		case arg == "--":
			plain, rest = append(plain, rest...), nil
		case negative(arg) || arg == "-" || !strings.HasPrefix(arg, "-"):
			plain = append(plain, arg)
		case f == nil || f.NoOptDefVal != "":
			flags = append(flags, arg)
		case len(rest) == 0:
			return append(flags, arg) // for the complaint that it lacks a value
		default:
			flags, rest = append(flags, arg, rest[0]), rest[1:]
		}
	}
	return append(flags, plain...)
}

// exitError is an error with an exit code of its own.
type exitError struct {
	code int
	error
}

func (e exitError) Unwrap() error { return e.error }

func invalid(err error) error { return exitError{exitInvalid, err} }

func oneLine(err error) string {
	return strings.ReplaceAll(strings.TrimPrefix(strings.TrimSpace(err.Error()), "seam: "), "\n", "; ")
}
