package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/membership/inquiry"
	"github.com/seamkv/seam/internal/ops/admin"
)

func newNode() *cobra.Command {
	return group("node", "List, drain or remove nodes", []*cobra.Command{newNodeList(), newMayStop(), newDrain(), newRemove()})
}

func newNodeList() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "list",
		Short: "List the nodes",
	}, requestTimeout, func(ctx context.Context, s *session, _ []string) error {
		r, err := s.admin.Status(ctx)
		if err != nil {
			return err
		}
		if s.json {
			return printJSON(s.out, describeCluster(r).Nodes)
		}
		return nodeTable(s.out, describeCluster(r).Nodes).Flush()
	})
}

// findNode returns the node that a command names, or else the one that it is aimed at.
func (s *session) findNode(ctx context.Context, args []string, find func(*seampb.StatusResponse, string) (*seampb.NodeStatus, error)) (*seampb.NodeStatus, error) {
	if len(args) == 0 && len(s.endpoints) > 1 {
		return nil, invalid(errors.New("there are several endpoints: name the node"))
	}
	status, err := s.admin.Status(ctx)
	if err != nil {
		return nil, err
	}
	if len(args) == 0 {
		args = []string{fmt.Sprint(status.Store)}
	}
	return find(status, args[0])
}

func newMayStop() *cobra.Command {
	var wait time.Duration
	cmd := clientCommand(&cobra.Command{
		Use:   "may-stop [NODE]",
		Short: "Say whether a node can be stopped or rebooted now",
		Long: `Succeed if each of a node's ranges would go on serving without it, and without the
nodes that are drained. Otherwise say why not. It changes nothing. Run it before each
step of a rolling restart. NODE is an address, an ID or a machine's name; the default
is the one endpoint given.`,
	}, 0, func(ctx context.Context, s *session, args []string) error {
		find := func() (*seampb.NodeStatus, error) {
			finding, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			return s.findNode(finding, args, admin.Find)
		}
		node, err := find()
		if err != nil {
			return err
		}
		for began := time.Now(); ; {
			if err = s.admin.MayStop(ctx, node); err == nil {
				return s.printApplied(map[string]any{"addr": node.Addr, "can_stop": true}, "%s can be stopped.", node.Addr)
			}
			if time.Since(began) >= wait || !sleep.For(ctx, time.Second) {
				return fmt.Errorf("%s must keep running: %w", node.Addr, err)
			}
			if found, err := find(); err == nil { // the endpoint may since have heard of a new store at that address
				node = found
			}
		}
	})
	cmd.Flags().DurationVar(&wait, "wait", 0, "keep asking for this long, as while a dead node's replicas are rebuilt")
	return cmd
}

func newDrain() *cobra.Command {
	var cancel bool
	cmd := clientCommand(&cobra.Command{
		Use:   "drain [NODE]",
		Short: "Move leaders off a node, so that it can be stopped unnoticed",
		Long: `Move leaders off a node, and keep them away until it restarts. It keeps its
replicas. NODE is an address, an ID or a machine's name; the default is the one
endpoint given.

It refuses if a range would have no majority without the node. If a range needs
either this node or another that is drained, it drains and warns you ("can_stop" is
false in JSON).`,
	}, time.Minute, func(ctx context.Context, s *session, args []string) error {
		node, err := s.findNode(ctx, args, admin.Find)
		if err != nil {
			return err
		}
		if !cancel {
			return s.drain(ctx, node)
		}
		r, err := s.admin.Drain(ctx, node.Addr, &seampb.DrainRequest{Cancel: true})
		if err != nil {
			return err
		}
		return s.printApplied(map[string]any{"addr": node.Addr, "leaders": r.Leaders}, "%s takes leaders again.", node.Addr)
	})
	cmd.Flags().BoolVar(&cancel, "cancel", false, "let the node take leaders again")
	return cmd
}

func (s *session) drain(ctx context.Context, node *seampb.NodeStatus) error {
	if err := s.admin.MayStop(ctx, node); err != nil && !errors.Is(err, inquiry.ErrOthersDrain) {
		return err
	}
	count := s.countDown("Moving leaders")
	defer count.clear()
	for left := uint32(0); ; sleep.For(ctx, 250*time.Millisecond) {
		r, err := s.admin.Drain(ctx, node.Addr, &seampb.DrainRequest{})
		if err != nil && left > 0 && ctx.Err() != nil {
			return fmt.Errorf("the node still has %s", plural(left, "leader"))
		} else if err != nil {
			return err
		}
		if left = r.Leaders; left == 0 {
			break
		}
		count.show(left)
	}
	// This is the answer that counts: from now on, other operators see the drain.
	err := s.admin.MayStop(ctx, node)
	count.clear()
	result := map[string]any{"addr": node.Addr, "leaders": 0, "can_stop": err == nil}
	switch {
	case errors.Is(err, inquiry.ErrOthersDrain):
		return s.printApplied(result, "%s leads no ranges. Do not stop both: %v.", node.Addr, err)
	case err != nil:
		return fmt.Errorf("%s is drained, but must keep running: %w", node.Addr, err)
	}
	return s.printApplied(result, "%s leads no ranges, and can be stopped.", node.Addr)
}

func newRemove() *cobra.Command {
	var force, cancel, noWait bool
	cmd := clientCommand(&cobra.Command{
		Use:   "remove NODE",
		Short: "Move all replicas off a node, for good",
		Long: `Move all replicas off a node, and wait until every range has confirmed that it can
be shut down for good. NODE is an address, an ID or a machine's name. The move goes
on if this command is interrupted: run it again to finish the removal.

With --force, declare that a node which is down will never return, and wait until its
ranges have dropped it, so that no later reboot makes them wait for it. It refuses
unless every range has a safe quorum without the node. One whose other voter has already
rebooted has none, and needs the node's disk or "seam salvage": see "A rebooted node
waits" in docs/runbooks.md.`,
	}, 0, func(ctx context.Context, s *session, args []string) error {
		find := admin.Find
		if force {
			find = admin.FindDown
		}
		node, err := s.findNode(ctx, args, find)
		if err != nil {
			return err
		}
		switch {
		case cancel:
			if err := s.admin.Stay(ctx, node); err != nil {
				return err
			}
			node.Leaving = false
			return s.printApplied(describeNode(node), "%s stays in the cluster.", node.Name())
		case force:
			return s.removeByForce(ctx, node, noWait)
		}
		return s.remove(ctx, node, noWait)
	})
	cmd.Flags().BoolVar(&force, "force", false, "declare that a node which is down will never return")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "call off a removal that is not finished")
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "return once the removal has begun")
	cmd.MarkFlagsMutuallyExclusive("force", "cancel")
	return cmd
}

func (s *session) removeByForce(ctx context.Context, node *seampb.NodeStatus, noWait bool) error {
	const noReboot = `Reboot no machine until "seam status" no longer lists it`
	if err := s.admin.DeclareGone(ctx, node); err != nil {
		return err
	}
	if node.State = seampb.NodeStatus_GONE; noWait {
		return s.printApplied(describeNode(node), "%s is declared gone. %s.", node.Name(), noReboot)
	}
	if err := s.admin.AwaitDropped(ctx, node); err != nil {
		return fmt.Errorf("%s is declared gone, but %w. %s", node.Name(), err, noReboot)
	}
	node.Replicas, node.Leaders = 0, 0
	return s.printApplied(describeNode(node), "%s is declared gone, and every range has dropped it. Its replicas are rebuilt if there are enough nodes.", node.Name())
}

func (s *session) remove(ctx context.Context, node *seampb.NodeStatus, noWait bool) error {
	if err := s.admin.Leave(ctx, node); err != nil {
		return err
	}
	if node.Leaving = true; noWait {
		return s.printApplied(describeNode(node), "%s is leaving, and has %s left.", node.Name(), plural(node.Replicas, "replica"))
	}
	count := s.countDown("Moving replicas")
	err := s.admin.Retire(ctx, node, count.show)
	if count.clear(); err != nil {
		return err
	}
	node.State, node.Replicas, node.Leaders = seampb.NodeStatus_GONE, 0, 0
	return s.printApplied(describeNode(node), "%s has no replicas, and can be shut down for good.", node.Name())
}

// A countDown shows a bar on a terminal, and otherwise a line every few seconds.
type countDown struct {
	*progress
	s     *session
	doing string
	most  uint32
	told  time.Time
}

func (s *session) countDown(doing string) *countDown {
	return &countDown{progress: s.progress(doing), s: s, doing: doing}
}

func (c *countDown) show(left uint32) {
	c.most = max(c.most, left)
	c.update(int(c.most-left), int(left))
	if !c.s.json && !isTerminal(c.s.err) && time.Since(c.told) > 5*time.Second {
		fmt.Fprintf(c.s.out, "%s: %d left\n", c.doing, left)
		c.told = time.Now()
	}
}
