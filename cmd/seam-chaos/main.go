// Command seam-chaos checks Seam's promises from outside, while nodes fail under
// load. docs/promises.md describes what it checks.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/testing/chaos"
	"github.com/seamkv/seam/internal/testing/checker"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{
		Use:               "seam-chaos",
		Short:             "Check Seam's promises from outside, while nodes fail under load",
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.SetErrPrefix("seam-chaos:")
	root.AddCommand(runCommand(), replayCommand(), scenarioCommand(), recordCommand(), checkCommand())
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

// The default of --rate. In a replay it bounds only the storm's load, which runs beside the replay's own.
const stormRate, replayRate = 2000, 100

// player holds the flags of the commands that play scripts.
type player struct {
	chaos.Config
	replicas int
}

func newPlayer(cmd *cobra.Command, rate int) *player {
	p := &player{Config: chaos.Config{Log: os.Stdout}}
	self, _ := os.Executable()
	flags := cmd.Flags()
	flags.StringVar(&p.Binary, "seam", filepath.Join(filepath.Dir(self), "seam"), "the seam `program`")
	flags.StringVar(&p.Dir, "dir", "", "keep the evidence in this `folder` (default: a temporary one, kept only after a failure)")
	flags.BoolVar(&p.Encrypt, "encrypt", false, "encrypt every backup and salvage")
	flags.StringVar(&p.Certs, "certs", "", "a `folder` made by seam certs (default: insecure)")
	flags.Uint64Var(&p.Seed, "seed", 0, "fixes the order of faults and the clients' choices (default: random)")
	flags.IntVar(&p.Rate, "rate", rate, "the most operations a second")
	return p
}

func newLocalPlayer(cmd *cobra.Command, rate int) *player {
	p := newPlayer(cmd, rate)
	cmd.Flags().StringArrayVar(&p.Settings, "set", nil, "a `NAME=VALUE` for every node")
	cmd.Flags().IntVar(&p.replicas, "replicas", 0, "first give every range so many replicas")
	return p
}

func (p *player) play(ctx context.Context, name string, script chaos.Script) (err error) {
	cfg := p.Config
	if cfg.Rate <= 0 {
		return errors.New("--rate must be positive")
	}
	if p.replicas != 0 {
		script = script.WithReplicas(p.replicas)
	}
	if cfg.Seed == 0 {
		cfg.Seed = 1 + rand.Uint64N(1e9)
	}
	if p.Dir != "" {
		cfg.Dir = filepath.Join(p.Dir, name)
	} else if cfg.Dir, err = os.MkdirTemp("", "seam-chaos-"+name+"-"); err != nil {
		return err
	}
	fmt.Printf("== %s, seed %d, in %s\n", name, cfg.Seed, cfg.Dir)
	verdict, err := chaos.Run(ctx, cfg, script)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w (see %s)", name, err, cfg.Dir)
	case !verdict.OK():
		return fmt.Errorf("%s failed; its report, history and logs are in %s", name, cfg.Dir)
	case p.Dir == "":
		return os.RemoveAll(cfg.Dir)
	}
	return nil
}

func runCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "run", Short: "Break a local cluster during a storm of splits and merges", Args: cobra.NoArgs}
	p := newLocalPlayer(cmd, stormRate)
	nodes := cmd.Flags().Int("nodes", 5, "the size of the cluster")
	duration := cmd.Flags().Duration("duration", 2*time.Minute, "how long to go on, once every fault has had a turn")
	faults := cmd.Flags().StringSlice("faults", chaos.FaultNames(), `the faults to deal; "damage" and "slow-disk" are two more`)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		script, err := chaos.Storm(*nodes, *duration, *faults)
		if err != nil {
			return err
		}
		return p.play(cmd.Context(), "storm", script)
	}
	return cmd
}

func replayCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "replay", Short: "Play a storm that learns the fate of every write, and judges every field of every answer", Args: cobra.NoArgs}
	p, flags := newLocalPlayer(cmd, replayRate), cmd.Flags()
	var plan chaos.ReplayPlan
	flags.IntVar(&plan.Nodes, "nodes", 5, "the size of the cluster")
	flags.DurationVar(&plan.Duration, "duration", 2*time.Minute, "how long to go on, once every fault has had a turn")
	flags.StringSliceVar(&plan.Faults, "faults", chaos.FaultNames(), "the faults to deal: those of run, and "+strings.Join(chaos.FurtherFaultNames(), ", "))
	flags.BoolVar(&plan.OddKeys, "odd-keys", false, "use keys that are prefixes of each other, full of zeros and ones, or of the greatest length")
	flags.IntVar(&plan.LargestValue, "largest-value", 20000, "the size of the largest value, in `bytes`")
	flags.BoolVar(&plan.Pins, "pins", false, "pin history again and again, and read at each pin for 20 s")
	// --threads widens races between real threads. Such delays caught five of seven planted races at least once, and a
	// plain storm none. It is off by default, as it needs a special build and slows the nodes. Give it after a change
	// to what threads share (journal/decisions/delayed-threads.md).
	flags.StringSliceVar(&plan.Threads, "threads", nil, "delay threads at these `sites`, such as holds or replica/read.go:Read")
	flags.BoolVar(&plan.Salvage, "salvage", false, "lose two disks halfway, and go on in a cluster that is restored from the salvage")
	// --strand also has writes under way during the salvage. It is off by default for the same reason (journal/runs/promise-checks.md).
	flags.BoolVar(&plan.Strand, "strand", false, "the same on three nodes, but lose one disk and reboot others while the callers go on")
	// --backup has one record judged across a backup and a restore. It is off by default for the same reason (journal/runs/promise-checks.md).
	flags.BoolVar(&plan.Backup, "backup", false, "lose every disk halfway, and go on in a cluster that is restored from a following backup")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		script, err := chaos.Replay(plan)
		if err != nil {
			return err
		}
		return p.play(cmd.Context(), "replay", script)
	}
	return cmd
}

func scenarioCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scenario [NAME...]",
		Short: "Play fixed stories of faults, and measure how the cluster copes",
		Long:  "Play the named scenarios on local clusters, or all of them:\n",
		Args:  cobra.OnlyValidArgs,
	}
	for _, s := range chaos.Scenarios {
		cmd.Long += fmt.Sprintf("\n  %-29s %s", s.Name, s.About)
		cmd.ValidArgs = append(cmd.ValidArgs, s.Name)
	}
	p := newLocalPlayer(cmd, stormRate)
	small := cmd.Flags().Bool("small", false, "play what go test does: the scenarios that have a small size, at that size")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		var errs []error
		for _, s := range chaos.Scenarios {
			switch named := slices.Contains(names, s.Name); {
			case cmd.Context().Err() != nil, len(names) > 0 && !named:
			case !*small || s.Suite == chaos.Quick:
				errs = append(errs, p.play(cmd.Context(), s.Name, s.Script(!*small)))
			case named:
				errs = append(errs, fmt.Errorf("%s has no small size", s.Name))
			}
		}
		return errors.Join(errs...)
	}
	return cmd
}

func recordCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "record --endpoints ADDR,... --http ADDR,...",
		Short: "Load and judge a cluster that someone else runs and breaks",
		Long: "Load and judge a cluster that someone else runs and breaks. Heal it before the\n" +
			"duration is over, and watch for its processes' exits yourself. Start its nodes with\n\n  --set " +
			strings.Join(chaos.StormSettings, " --set "),
		Args: cobra.NoArgs,
	}
	p := newPlayer(cmd, stormRate)
	endpoints := cmd.Flags().StringSlice("endpoints", nil, "every node's `address`, or a few, for a weaker verdict that says PARTIAL")
	metrics := cmd.Flags().StringSlice("http", nil, "every node's --http `address`")
	duration := cmd.Flags().Duration("duration", 2*time.Minute, "how long to record")
	cmd.Flags().BoolVar(&p.Partitioned, "partitioned", false, "you will cut links between nodes, so all may rightly think that ranges are unavailable")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(*endpoints) == 0 || len(*metrics) < len(*endpoints) {
			return errors.New("--http must name every node, and --endpoints all or some of them")
		}
		return p.play(cmd.Context(), "record", chaos.Watch(*endpoints, *metrics, *duration))
	}
	return cmd
}

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "check " + chaos.HistoryFile, Short: "Judge a saved history", Args: cobra.ExactArgs(1)}
	timeout := cmd.Flags().Duration("timeout", chaos.SearchLimit, "fail if one key's linearization takes longer to find")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		file, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		history, err := checker.Read(file)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		verdict := checker.Judge(history, *timeout)
		verdict.Print(os.Stdout)
		if !verdict.OK() {
			return fmt.Errorf("%s fails", args[0])
		}
		return nil
	}
	return cmd
}
