package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

const locksHelp = `Show the locks on a key, or on any key from KEY up to END, or on any at all.

A transaction's lock usually lasts for a few milliseconds, and reads and writes of its key
wait meanwhile. If the node that coordinates it has died, the cluster ends it within a second
or two. One that is older waits for the range of its HOME key: see "seam status".`

// lock is one line of "seam locks".
type lock struct {
	Key string `json:"key"`
	// End is nil unless it is of a span.
	End         *string `json:"end,omitempty"`
	Seconds     float64 `json:"age_s"`
	Session     string  `json:"session"`
	Coordinator uint64  `json:"coordinator"`
	Home        string  `json:"home"`
}

func newLocks() *cobra.Command {
	cmd := &cobra.Command{Use: "locks [KEY] [END]", Short: "Show the keys that transactions have locked", Long: locksHelp}
	return dataCommand(cmd, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		var start, end []byte
		switch len(args) {
		case 1:
			start, end = args[0], append(slices.Clip(args[0]), 0)
		case 2:
			start, end = args[0], args[1]
		}
		found, err := c.Locks(ctx, start, end)
		if err != nil {
			return err
		}
		locks := []lock{}
		for _, l := range found {
			locks = append(locks, lockOf(l))
		}
		if s.json || len(locks) == 0 {
			return s.print(locks, "no locks")
		}
		t := newTable(s.out, "KEY", "AGE", "SESSION", "COORDINATOR", "HOME")
		for i, l := range locks {
			if l.End != nil {
				l.Key += ".." + *l.End
			}
			t.row(l.Key, time.Duration(found[i].Age).Round(time.Millisecond), l.Session, l.Coordinator, l.Home)
		}
		return t.Flush()
	})
}

func lockOf(l *seampb.Lock) lock {
	shown := lock{
		Key: keys.Escape(l.Key), Seconds: time.Duration(l.Age).Seconds(),
		Session: fmt.Sprintf("%016x", l.Session.GetNonce()), Coordinator: l.Session.GetCoordinator(), Home: keys.Escape(l.Session.GetHome()),
	}
	if l.End != nil {
		shown.End = new(keys.Escape(l.End))
	}
	return shown
}
