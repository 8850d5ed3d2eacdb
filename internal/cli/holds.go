package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/keys"
)

const holdsHelp = `Show the transactions that hold a key, or any key from KEY up to END, or any at all.

A hold usually lasts for a few milliseconds. If its caller has died, the cluster ends
it within half a second. One that is older waits for the range of its HOME key, which
decides the transaction: see "seam status".

  shared     the transaction reads the key; writes wait
  reserved   it adds to the key, beside other such adds; reads and other writes wait
  exclusive  everything else waits
  committed  its add waits to be written behind an earlier one that is not decided`

// hold is one line of "seam holds".
type hold struct {
	Key string `json:"key"`
	// End is nil unless it is of a span.
	End         *string  `json:"end,omitempty"`
	Mode        string   `json:"mode"`
	Seconds     float64  `json:"age_s"`
	Transaction string   `json:"transaction"`
	Home        string   `json:"home"`
	Writes      []string `json:"writes"`
}

func newHolds() *cobra.Command {
	cmd := &cobra.Command{Use: "holds [KEY] [END]", Short: "Show the transactions that hold a key", Long: holdsHelp}
	return dataCommand(cmd, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		var start, end []byte
		switch len(args) {
		case 1:
			start, end = args[0], append(slices.Clip(args[0]), 0)
		case 2:
			start, end = args[0], args[1]
		}
		found, err := c.Holds(ctx, start, end)
		if err != nil {
			return err
		}
		holds := []hold{}
		for _, h := range found {
			holds = append(holds, holdOf(h))
		}
		if s.json || len(holds) == 0 {
			return s.print(holds, "no holds")
		}
		t := newTable(s.out, "KEY", "MODE", "AGE", "TRANSACTION", "HOME", "WRITES")
		for i, h := range holds {
			if h.End != nil {
				h.Key += ".." + *h.End
			}
			t.row(h.Key, h.Mode, time.Duration(found[i].Age).Round(time.Millisecond), h.Transaction, h.Home, strings.Join(h.Writes, " or "))
		}
		return t.Flush()
	})
}

func holdOf(h *seampb.Hold) hold {
	shown := hold{
		Key: keys.Escape(h.Leg.Key), Mode: strings.ToLower(h.Mode.String()), Seconds: time.Duration(h.Age).Seconds(),
		Transaction: fmt.Sprintf("%016x", h.Nonce), Home: keys.Escape(h.Home), Writes: []string{},
	}
	if h.Leg.End != nil {
		shown.End = new(keys.Escape(h.Leg.End))
	}
	for _, w := range h.Leg.Writes {
		shown.Writes = append(shown.Writes, describeWrite(w))
	}
	return shown
}

func describeWrite(w *seampb.LegWrite) string {
	text := strings.ToLower(w.Kind.String())
	if w.Kind == seampb.Step_ADD {
		text += fmt.Sprintf(" %+d", w.Delta)
	}
	return text
}
