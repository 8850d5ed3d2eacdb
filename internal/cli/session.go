package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/admin"
)

const (
	// "seam local" puts its first node here if it can.
	defaultPort     = 7400
	defaultEndpoint = "127.0.0.1:7400"
	// requestTimeout outlasts a change of leader.
	requestTimeout = 15 * time.Second
)

// A session is one run of a client command: its flags, and its way to the cluster.
type session struct {
	endpoints []string
	certsDir  string
	insecure  bool
	json      bool
	timeout   time.Duration
	given     func(flag string) bool

	tls      *tls.Config // nil if insecure
	admin    *admin.Client
	out, err io.Writer
}

// clientCommand gives cmd the flags that all client commands share, and has it
// call run with a context that ends at the timeout, if that is not 0.
func clientCommand(cmd *cobra.Command, timeout time.Duration, run func(context.Context, *session, []string) error) *cobra.Command {
	s := new(session)
	s.addFlags(cmd, timeout)
	cmd.Args, cmd.ValidArgsFunction = usageArgs, cobra.NoFileCompletions
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := s.configure(); err != nil {
			return invalid(err)
		}
		s.out, s.err = cmd.OutOrStdout(), cmd.ErrOrStderr()
		s.admin = admin.New(s.endpoints, s.tls)
		defer s.admin.Close()
		if inClear, _ := cmd.Flags().GetBool(inClearFlag); inClear {
			s.admin.SendIdentitiesInClear()
		}
		ctx := cmd.Context()
		if s.timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, s.timeout)
			defer cancel()
		}
		return s.explain(ctx, run(ctx, s, args))
	}
	return cmd
}

func (s *session) addFlags(cmd *cobra.Command, timeout time.Duration) {
	f := cmd.Flags()
	s.given = f.Changed
	f.StringSliceVar(&s.endpoints, "endpoints", nil, "any nodes of the cluster, as `ADDR,...` (or SEAM_ENDPOINTS; default "+defaultEndpoint+")")
	// --certs and --insecure, like SEAM_CERTS and SEAM_INSECURE, are both off by default, so that nothing goes in the
	// clear by accident. Give the one that the nodes have. node.Config says what each gains (journal/decisions/access.md).
	f.StringVar(&s.certsDir, "certs", "", "the `DIR` that holds ca.crt and an admin or client certificate (or SEAM_CERTS)")
	f.BoolVar(&s.insecure, "insecure", false, "connect without TLS (or SEAM_INSECURE=1)")
	f.BoolVar(&s.json, "json", false, "print JSON")
	f.DurationVar(&s.timeout, "timeout", timeout, "give up after this long in all")
	cobra.CheckErr(cmd.MarkFlagDirname("certs"))
}

// configure fills in from the environment what the flags left out. An empty one, as from an unset variable, must not lead to another cluster.
func (s *session) configure() (err error) {
	switch {
	case len(s.endpoints) == 0 && s.given("endpoints"):
		return errors.New("--endpoints is empty; leave it out to use SEAM_ENDPOINTS")
	case s.certsDir == "" && !s.insecure && s.given("certs"):
		return errors.New("--certs is empty; leave it out to use SEAM_CERTS")
	case len(s.endpoints) == 0:
		s.endpoints = strings.Split(cmp.Or(os.Getenv("SEAM_ENDPOINTS"), defaultEndpoint), ",")
	}
	if s.timeout < 0 {
		return errors.New("--timeout is negative; 0 means none")
	}
	if err := cleanAddrs("endpoint", s.endpoints); err != nil {
		return err
	}
	if s.certsDir == "" && !s.insecure {
		s.certsDir = os.Getenv("SEAM_CERTS")
		if s.insecure, err = client.InsecureByEnvironment(); err != nil && s.certsDir == "" {
			return err
		}
	}
	switch {
	case s.certsDir == "" && !s.insecure:
		return errors.New("choose --certs DIR, or --insecure for a cluster that was started with it")
	case s.certsDir != "" && s.insecure:
		return errors.New("--certs and --insecure exclude each other")
	case s.certsDir != "":
		s.tls, err = certs.ClientTLS(s.certsDir, certs.Admin, certs.Client, certs.Node)
	}
	return err
}

// explain says so when a command failed because its time ran out.
func (s *session) explain(ctx context.Context, err error) error {
	switch {
	case err == nil || ctx.Err() == nil:
		return err
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return fmt.Errorf("gave up after %v (--timeout): %w", s.timeout, err)
	}
	return fmt.Errorf("interrupted: %w", err)
}
