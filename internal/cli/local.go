package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/ops/local"
)

const localVerbs = "kill N, stop N, start N, pause N, resume N, wipe N, add, status, quit"

func newLocal() *cobra.Command {
	var cfg local.Config
	cmd := &cobra.Command{
		Use:   "local",
		Short: "Run a cluster on this machine, until Ctrl-C",
		Long: `Run a cluster of node processes on this machine. Ctrl-C ends them, and removes
their data unless --data was given.

On a terminal, type these to break and mend the cluster:
  ` + localVerbs,
		Args: usageArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := settings.ParseOwn(cfg.Settings); err != nil {
				return invalid(err)
			}
			if cfg.Nodes < 1 {
				return invalid(errors.New("--nodes must be at least 1"))
			}
			ctx, out := cmd.Context(), cmd.OutOrStdout()
			if !signal.Ignored(syscall.SIGHUP) {
				var stop context.CancelFunc
				ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
				defer stop()
			}
			cfg.OnCrash = func(_ *local.Node, err error) { fmt.Fprintln(out, err) }
			fmt.Fprintf(out, "Starting %s...\n", plural(cfg.Nodes, "node"))
			c, err := local.Start(ctx, cfg)
			if errors.Is(err, local.ErrPortInUse) && !cmd.Flags().Changed("port") {
				cfg.Port = 0
				c, err = local.Start(ctx, cfg)
			}
			if ctx.Err() != nil && err != nil {
				return nil
			} else if err != nil {
				return err
			}
			describeLocal(out, c, cfg)
			attend(ctx, c, cmd.InOrStdin(), out)
			fmt.Fprintln(out, "\nStopping.")
			return c.Close()
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.IntVar(&cfg.Nodes, "nodes", 3, "how many nodes to run")
	f.IntVar(&cfg.Zones, "zones", 0, "how many zones to spread them over")
	f.StringVar(&cfg.Dir, "data", "", "a `DIR` in which to keep the cluster for next time")
	f.IntVar(&cfg.Port, "port", defaultPort, "the first node's port; 0 picks free ones, as does the default if it is taken")
	f.StringVar(&cfg.Certs, "certs", "", "use TLS, with the certificates in `DIR`")
	f.Bool("insecure", true, "run without TLS")
	addSetFlag(cmd, &cfg.Settings)
	cmd.MarkFlagsMutuallyExclusive("certs", "insecure")
	return cmd
}

func describeLocal(w io.Writer, c *local.Cluster, cfg local.Config) {
	fmt.Fprintln(w)
	t := newTable(w, "NODE", "ADDRESS", "CONSOLE", "PID", "LOG")
	for _, n := range c.Nodes() {
		t.row(n, n.Addr, n.URL(), n.PID(), n.Log)
	}
	t.Flush()
	security := "SEAM_INSECURE=1"
	if cfg.Certs != "" {
		security = "SEAM_CERTS=" + cfg.Certs
	}
	fmt.Fprintf(w, `
The cluster is ready. In another terminal:

  export SEAM_ENDPOINTS=%s %s
  seam put greeting hello
  seam get greeting
  seam status

Ctrl-C stops it.
`, strings.Join(c.Endpoints()[:min(3, cfg.Nodes)], ","), security)
}

// attend takes orders from a terminal, until the context ends or one is to quit.
func attend(ctx context.Context, c *local.Cluster, in io.Reader, out io.Writer) {
	ctx, quit := context.WithCancel(ctx)
	defer quit()
	if isTerminal(in) {
		// A job in the background would be stopped for reading its terminal.
		signal.Ignore(syscall.SIGTTIN)
		fmt.Fprintf(out, "Or type: %s\n", localVerbs)
		go func() {
			for lines := bufio.NewScanner(in); lines.Scan(); {
				words := strings.Fields(lines.Text())
				if len(words) > 0 && words[0] == "quit" {
					quit()
				} else if len(words) > 0 {
					fmt.Fprintln(out, obey(ctx, c, words))
				}
			}
		}()
	}
	<-ctx.Done()
}

// obey carries out one order, and returns what to tell the user.
func obey(ctx context.Context, c *local.Cluster, words []string) any {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	switch words[0] {
	case "add":
		n, err := c.Add(ctx)
		if err != nil {
			return err
		}
		return fmt.Sprintf("%s has joined at %s.", n, n.Addr)
	case "status":
		out, err := c.Run(ctx, "status")
		if err != nil {
			return err
		}
		return strings.TrimSpace(string(out))
	}
	i, _ := strconv.Atoi(strings.TrimPrefix(words[len(words)-1], "node"))
	if i < 1 || i > len(c.Nodes()) {
		return fmt.Sprintf("Try %s, with N from 1 to %d.", localVerbs, len(c.Nodes()))
	}
	var err error
	switch n := c.Node(i - 1); words[0] {
	case "kill":
		n.Kill()
	case "stop":
		err = n.Stop(ctx)
	case "start":
		err = n.Start(ctx)
	case "pause":
		n.Pause()
	case "resume":
		n.Resume()
	case "wipe":
		err = n.Wipe()
	default:
		return "Try " + localVerbs + "."
	}
	if err != nil {
		return err
	}
	return "Done."
}
