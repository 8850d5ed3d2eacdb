package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/admin"
	"github.com/seamkv/seam/internal/sleep"
)

func newNode() *cobra.Command {
	return group("node", "Drain or remove a node", []*cobra.Command{newDrain(), newRemove()})
}

func newDrain() *cobra.Command {
	req := new(seampb.DrainRequest)
	cmd := clientCommand(&cobra.Command{
		Use:   "drain [NODE]",
		Short: "Move leaders off a node, so that it can be stopped unnoticed",
		Long: `Move leaders off a node, and keep them away until it restarts. It keeps its
replicas. NODE is an address or an ID; the default is the one endpoint given.`,
	}, time.Minute, func(ctx context.Context, s *session, args []string) error {
		addr, err := s.resolve(ctx, args)
		if err != nil {
			return err
		}
		var leaders uint32
		err = s.countDown(ctx, "Moving leaders", "leader", func() (uint32, error) {
			r, err := s.admin.Drain(ctx, addr, req)
			if leaders = r.GetLeaders(); req.Cancel {
				return 0, err
			}
			return leaders, err
		})
		if err != nil {
			return err
		}
		result := map[string]any{"addr": addr, "leaders": leaders}
		if req.Cancel {
			return s.print(result, "%s takes leaders again.", addr)
		}
		return s.print(result, "%s leads no ranges, and can be stopped.", addr)
	})
	cmd.Flags().BoolVar(&req.Cancel, "cancel", false, "let the node take leaders again")
	return cmd
}

// resolve returns the address of the node that a command names or is aimed at.
func (s *session) resolve(ctx context.Context, args []string) (string, error) {
	if len(args) == 0 {
		if len(s.endpoints) > 1 {
			return "", invalid(errors.New("there are several endpoints: name the node"))
		}
		return s.endpoints[0], nil
	}
	store, err := strconv.ParseUint(args[0], 10, 64)
	if err != nil {
		if _, _, err := net.SplitHostPort(args[0]); err != nil {
			return "", invalid(fmt.Errorf("node %q is neither HOST:PORT nor an ID", args[0]))
		}
		return args[0], nil
	}
	status, err := s.admin.Status(ctx)
	if err != nil {
		return "", err
	}
	if addr := admin.Addr(status, store); addr != "" && addr != args[0] {
		return addr, nil
	}
	return "", fmt.Errorf(`no node has the ID %d: see "seam status"`, store)
}

func newRemove() *cobra.Command {
	req := new(seampb.RemoveRequest)
	var noWait bool
	cmd := clientCommand(&cobra.Command{
		Use:   "remove NODE",
		Short: "Move all replicas off a node, for good",
		Long: `Move all replicas off a node, and wait until it can be shut down for good. NODE
is an address or an ID. The move goes on if this command is interrupted, and
running it again shows the progress.

With --force, declare that a node which is down will never return, so that no
restarted replica waits for it. Do that only if its disk is lost, or no other
node's disk was restored from a copy: see "Lose a majority" in docs/operations.md.`,
	}, 0, func(ctx context.Context, s *session, args []string) error {
		req.Node = args[0]
		r, err := s.admin.Remove(ctx, req)
		if err != nil {
			return err
		}
		node, name := r.Node, cmp.Or(r.Node.Addr, args[0])
		switch {
		case req.Cancel:
			return s.print(describeNode(node), "%s stays in the cluster.", name)
		case req.Force:
			return s.print(describeNode(node), "%s is declared gone. Its %s will be rebuilt on other nodes.", name, plural(node.Replicas, "replica"))
		case noWait:
			return s.print(describeNode(node), "%s is leaving, and has %s left.", name, plural(node.Replicas, "replica"))
		}
		err = s.countDown(ctx, "Moving replicas", "replica", func() (uint32, error) {
			status, err := s.admin.Status(ctx)
			node.Replicas, node.Leaders = 0, 0 // an empty node that is down is not listed
			for _, n := range status.GetNodes() {
				if n.Store == node.Store {
					node = n
				}
			}
			return node.Replicas, err
		})
		if err != nil {
			return err
		}
		return s.print(describeNode(node), "%s has no replicas, and can be shut down for good.", name)
	})
	cmd.Flags().BoolVar(&req.Force, "force", false, "declare that a node which is down will never return")
	cmd.Flags().BoolVar(&req.Cancel, "cancel", false, "call off a removal that was not forced")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the move has begun")
	cmd.MarkFlagsMutuallyExclusive("force", "cancel")
	return cmd
}

// countDown polls until nothing is left. It shows a bar on a terminal, and
// otherwise a line every few seconds.
func (s *session) countDown(ctx context.Context, doing, noun string, poll func() (left uint32, err error)) error {
	bar := s.progress(doing)
	defer bar.clear()
	var most, last uint32
	var told time.Time
	for {
		left, err := poll()
		if err == nil && left == 0 {
			return nil
		}
		if err == nil {
			most, last = max(most, left), left
			bar.update(int(most-left), int(left))
			if !s.json && !isTerminal(s.err) && time.Since(told) > 5*time.Second {
				fmt.Fprintf(s.out, "%s: %d left\n", doing, left)
				told = time.Now()
			}
			sleep.For(ctx, 250*time.Millisecond)
			err = ctx.Err()
		}
		if err != nil && ctx.Err() != nil && last > 0 {
			return fmt.Errorf("the node still has %s", plural(last, noun))
		}
		if err != nil {
			return err
		}
	}
}
