package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/logqueue"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/node"
)

func newStart() *cobra.Command {
	var cfg node.Config
	var set []string
	var logFormat, logLevel string
	cmd := &cobra.Command{
		Use:   "start",
		Short: "Run a node",
		Long: `Run a node until it is interrupted, when it transfers its leaderships and exits.

A node always starts with the same command line, whether its data folder is
current, old or empty. It never forms a cluster by itself: run "seam init" once.

` + settingsHelp(),
		Example: "  seam start --data /var/lib/seam --listen :7400 --http :7401 --join a:7400,b:7400,c:7400 --certs /etc/seam/certs",
		Args:    usageArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Settings, err = settings.ParseOwn(set); err != nil {
				return invalid(err)
			}
			log := logqueue.New(cmd.ErrOrStderr(), func(lines int) { cfg.Logger.Warn("the log was not being read, and lost lines", "lines", lines) })
			defer log.Flush(time.Second)
			if cfg.Logger, err = newLogger(log, logFormat, logLevel); err != nil {
				return invalid(err)
			}
			if err := cmp.Or(cleanAddrs("--join", cfg.Join), cfg.Validate()); err != nil {
				return invalid(err)
			}
			if warning := warningAbout(set); warning != "" {
				cfg.Logger.Warn(warning)
			}
			cfg.Version = version()
			return serve(cmd.Context(), cfg)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&cfg.Dir, "data", "", "the `DIR` that holds the node's data")
	f.StringVar(&cfg.LogDir, "log-dir", "", "a `DIR` on another disk for the Raft log, which must exist")
	f.StringVar(&cfg.Listen, "listen", "", "the `HOST:PORT` for peers, Go clients, gRPC and the etcd API")
	f.StringVar(&cfg.Advertise, "advertise", "", "the `HOST:PORT` that others dial, if it is not --listen")
	// --http, --cluster, --zone, --certs and --insecure are off by default. Their fields in node.Config say what each
	// gains, why it is off, and when to turn it on.
	f.StringVar(&cfg.HTTP, "http", "", "the `HOST:PORT` for the HTTP API, metrics, health probes and the console")
	f.StringSliceVar(&cfg.Join, "join", nil, "a few nodes of the cluster, as `ADDR,...`; may include this one")
	f.StringVar(&cfg.Cluster, "cluster", "", "the `ID` of the only cluster that the node may join, as \"seam status\" shows it")
	f.StringVar(&cfg.Machine, "machine", "", "the `NAME` shared by nodes on one machine (default the host's name)")
	f.StringVar(&cfg.Zone, "zone", "", "the `NAME` shared by machines that may fail together")
	f.StringVar(&cfg.CertsDir, "certs", "", "the `DIR` that holds ca.crt, node.crt and node.key")
	f.BoolVar(&cfg.Insecure, "insecure", false, "run without encryption or authentication")
	addSetFlag(cmd, &set)
	f.StringVar(&cfg.SyncCounterDir, "sync-counter-dir", sharedMemory(), "a `DIR` in memory, by which a restarted node proves that its disk is current")
	f.StringVar(&logFormat, "log-format", "text", "the log's `FORMAT`: text or json")
	f.StringVar(&logLevel, "log-level", "info", "the least `LEVEL` to log: debug, info, warn or error")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("data"), cmd.MarkFlagRequired("listen"),
		cmd.MarkFlagDirname("data"), cmd.MarkFlagDirname("log-dir"), cmd.MarkFlagDirname("certs"), cmd.MarkFlagDirname("sync-counter-dir")))
	suggest(cmd, "log-format", "text", "json")
	suggest(cmd, "log-level", "debug", "info", "warn", "error")
	return cmd
}

func serve(ctx context.Context, cfg node.Config) error {
	signal.Ignore(syscall.SIGPIPE) // a node outlives the reader of its log
	slog.SetDefault(cfg.Logger)    // for libraries, which would write to standard error themselves
	cfg.FitToMachine()
	node.TuneRuntime(cfg.Settings)
	node.KeepFilesPrivate()
	n, err := node.Start(cfg)
	if err != nil {
		return err
	}
	select {
	case err := <-n.Failed():
		return errors.Join(err, n.Close())
	case <-ctx.Done():
		return n.Stop(context.WithoutCancel(ctx))
	}
}

func sharedMemory() string {
	if _, err := os.Stat("/dev/shm"); err != nil {
		return ""
	}
	return "/dev/shm"
}

func newLogger(w io.Writer, format, levelName string) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, fmt.Errorf("--log-level %q is not debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(w, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(w, options)), nil
	}
	return nil, fmt.Errorf("--log-format %q is not text or json", format)
}

func addSetFlag(cmd *cobra.Command, set *[]string) {
	cmd.Flags().StringSliceVar(set, "set", nil, "a setting, as `NAME=VALUE`; may be repeated")
	var choices []cobra.Completion
	for _, d := range new(settings.Default()).Definitions() {
		choices = append(choices, cobra.CompletionWithDesc(d.Name+"=", d.Meaning))
	}
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("set",
		cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoSpace|cobra.ShellCompDirectiveNoFileComp)))
}

func settingsHelp() string {
	var b strings.Builder
	t := newTable(&b)
	for _, d := range new(settings.Default()).Definitions() {
		if !d.ClusterOnly() {
			t.row("  "+d.Name, d.Value(), d.Meaning)
		}
	}
	t.Flush()
	return "Settings for --set, and their defaults:\n" + b.String()
}
