package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/term"

	"github.com/seamkv/seam/internal/base/keys"
)

// print writes a result: v as JSON if that was asked for, or else a line of text.
func (s *session) print(v any, format string, args ...any) error {
	if s.json {
		return printJSON(s.out, v)
	}
	_, err := fmt.Fprintf(s.out, format+"\n", args...)
	return err
}

// printApplied is print after a change.
func (s *session) printApplied(v any, format string, args ...any) error {
	return afterChange(func() error { return s.print(v, format, args...) })
}

// afterChange reports a change. A failure of that must not pass for the change's, which a script would repeat.
func afterChange(report func() error) error {
	signal.Ignore(syscall.SIGPIPE) // or a pipe that nobody reads would end the process
	if err := report(); err != nil {
		return exitError{exitUnreported, fmt.Errorf("the change was applied, but: %w", err)}
	}
	return nil
}

// printJSON writes a whole number as a string if JavaScript or jq might round it, as they would a large total.
func printJSON(w io.Writer, v any) error {
	var plain bytes.Buffer
	if err := encodeJSON(&plain, v); err != nil {
		return err
	}
	for in, out := jsontext.NewDecoder(&plain), jsontext.NewEncoder(w); in.PeekKind() != 0; {
		token, _ := in.ReadToken() // it was just encoded
		if token.Kind() == '0' && math.Abs(token.Float()) >= 1<<53 && !strings.Contains(token.String(), "e") {
			token = jsontext.String(token.String())
		}
		if err := out.WriteToken(token); err != nil {
			return err
		}
	}
	return nil
}

func encodeJSON(w io.Writer, v any) error {
	e := json.NewEncoder(w)
	e.SetEscapeHTML(false)
	return e.Encode(v)
}

// A stamp is a timestamp. In JSON it is a string, since JavaScript rounds a number so large.
type stamp int64

func (s stamp) MarshalText() ([]byte, error) { return strconv.AppendInt(nil, int64(s), 10), nil }

// A table aligns its rows when it is flushed.
type table struct{ *tabwriter.Writer }

func newTable(w io.Writer, headings ...any) table {
	t := table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	if len(headings) > 0 {
		t.row(headings...)
	}
	return t
}

// row shows an empty cell as a dash, so that every line has as many fields. No cell can begin a line, or steer a terminal.
func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, c := range cells {
		texts[i] = controls.ReplaceAllStringFunc(cmp.Or(fmt.Sprint(c), "-"), func(c string) string { return keys.Escape([]byte(c)) })
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

var controls = regexp.MustCompile(`\p{Cc}`)

// plural returns, say, "1 range" or "8,000 ranges".
func plural[N int | int64 | uint32 | uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

func isTerminal(stream any) bool {
	f, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}

// A progress bar is drawn on a terminal, and nowhere else.
type progress struct {
	w     io.Writer // nil if there is no terminal
	what  string
	drawn time.Time
}

func (s *session) progress(what string) *progress {
	if !isTerminal(s.err) {
		return &progress{}
	}
	return &progress{w: s.err, what: what}
}

func (p *progress) update(done, left int) {
	const width = 30
	if p.w == nil || time.Since(p.drawn) < 100*time.Millisecond {
		return
	}
	p.drawn = time.Now()
	full := width * done / max(1, done+left)
	fmt.Fprintf(p.w, "\r%s %s%s %d/%d\x1b[K", p.what, strings.Repeat("█", full), strings.Repeat("░", width-full), done, done+left)
}

func (p *progress) clear() {
	if p.w != nil {
		fmt.Fprint(p.w, "\r\x1b[K")
	}
}

func shellQuote(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
