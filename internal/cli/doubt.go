package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/restore"
)

type spanJSON struct {
	Start string `json:"start"`
	End   string `json:"end"`
}

func describeSpans(spans []keys.Span) []spanJSON {
	shown := []spanJSON{}
	for _, s := range spans {
		shown = append(shown, spanJSON{keys.Escape(s.Start), keys.Escape(s.End)})
	}
	return shown
}

func (s *session) printSpans(spans []keys.Span, some, none string) error {
	shown := describeSpans(spans)
	if s.json || len(spans) == 0 {
		return s.print(shown, "%s", none)
	}
	fmt.Fprintln(s.out, some)
	t := newTable(s.out, "START", "END")
	for _, span := range shown {
		t.row(span.Start, span.End)
	}
	return t.Flush()
}

func newDoubt() *cobra.Command {
	return group("doubt", "Show and clear the spans that a salvage could not vouch for", []*cobra.Command{newDoubtList(), newDoubtReport(), newDoubtClear()})
}

func newDoubtList() *cobra.Command {
	return leaderCommand(&cobra.Command{Use: "list", Short: "Show the spans that are still in doubt"}, 0,
		func(ctx context.Context, s *session, send restore.Send, _ [][]byte) error {
			ranges, err := send.Look(ctx, keys.Span{})
			if err != nil {
				return err
			}
			return s.printSpans(restore.Doubtful(ranges), `In these spans, a request ID that has no record gets "outcome unknown":`, "No span is in doubt.")
		})
}

func newDoubtReport() *cobra.Command {
	return leaderCommand(&cobra.Command{Use: "report", Short: "Show the report of the salvage that the cluster was restored from"}, requestTimeout,
		func(ctx context.Context, s *session, send restore.Send, _ [][]byte) error {
			encoded, err := send.Report(ctx)
			if err != nil {
				return err
			}
			if s.json {
				return printJSON(s.out, json.RawMessage(encoded))
			}
			var report salvageJSON
			if err = json.Unmarshal(encoded, &report); err == nil {
				report.write(s.out)
			}
			return err
		})
}

func newDoubtClear() *cobra.Command {
	var bounds spanArgs
	return bounds.takeSpan(leaderCommand(&cobra.Command{
		Use:   "clear START END",
		Short: "Let a span that you have reconciled take new request IDs",
		Long: `Let the keys from START up to END take new request IDs again. "" leaves an end open.

A doubtful span may have lost the records of requests that were applied. Once it is
cleared, a repeat of such a request is applied again, unless its ID has a date. So first
see to it that no caller will repeat a request from before the salvage.`,
		Example: "  seam doubt clear acct/1000 acct/2000\n  seam doubt clear \"\" \"\"",
	}, 0, func(ctx context.Context, s *session, send restore.Send, args [][]byte) error {
		span := bounds.span(args)
		if span.Empty() {
			return invalid(errors.New("START must come before END"))
		}
		cleared, err := send.ClearDoubt(ctx, span)
		if err != nil {
			return err
		}
		return afterChange(func() error {
			return s.printSpans(cleared, "These spans are no longer in doubt:", "Nothing there was in doubt.")
		})
	}))
}
