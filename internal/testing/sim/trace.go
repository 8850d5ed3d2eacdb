package sim

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A trace hashes all that the stores say, and prints what its Log asks for.
type trace struct {
	Log
	hash   *xxhash.Digest
	prefix string

	// The state engine logs from its own goroutines.
	mu    sync.Mutex
	now   time.Duration
	names []string // pairs: a store's ID, and its node's name
}

func newTrace(log Log) *trace { return &trace{Log: log, hash: xxhash.New()} }

func (t *trace) record(now time.Duration, data []byte) {
	var at [8]byte
	binary.LittleEndian.PutUint64(at[:], uint64(now))
	_, _ = t.hash.Write(at[:])
	_, _ = t.hash.Write(data)
}

func (t *trace) advance(now time.Duration) {
	if t.To != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.now = now
	}
}

func (t *trace) name(id uint64, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.names = append(t.names, strconv.FormatUint(id, 10), name)
}

// named replaces the IDs of stores in text with their nodes' names.
func (t *trace) named(text string) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := 0; i < len(t.names); i += 2 {
		text = strings.ReplaceAll(text, t.names[i], t.names[i+1])
	}
	return text
}

func (t *trace) print(line string) {
	line = t.named(strings.TrimSuffix(line, "\n"))
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.now >= t.Since {
		fmt.Fprintf(t.To, "%s%10.6f %s\n", t.prefix, t.now.Seconds(), line)
	}
}

type logWriter struct {
	t    *trace
	node string
}

func (w logWriter) Write(line []byte) (int, error) {
	// Pebble's chatter, whose timing is its own, is the only kind with no attributes.
	if text := strings.TrimPrefix(string(line), "msg="); strings.Contains(text, "=") {
		w.t.print("  " + w.node + " " + text)
	}
	return len(line), nil
}

func (t *trace) logger(node string) *slog.Logger {
	if t.To == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{t, node}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

// Hash identifies all that has been sent and answered so far, and when.
func (c *Cluster) Hash() uint64 { return c.trace.hash.Sum64() }

// Named replaces the IDs of stores in text with their nodes' names.
func (c *Cluster) Named(text string) string { return c.trace.named(text) }

// Logf adds a line to the log.
func (c *Cluster) Logf(format string, args ...any) {
	if c.trace.To != nil {
		c.trace.print(fmt.Sprintf(format, args...))
	}
}

func (c *Cluster) logsMessages() bool {
	return c.trace.To != nil && c.trace.Messages != nil && c.now >= c.trace.Since
}

func (c *Cluster) logMessage(text string) {
	if c.trace.Messages.MatchString(text) {
		c.trace.print("      " + text)
	}
}

func (c *Cluster) logPacket(fate string, p Packet) {
	if !c.logsMessages() {
		return
	}
	if fate != "" {
		fate = " (" + fate + ")"
	}
	p.Batch, _ = c.frames.Unpack(p.Batch) // it was judged as it left
	for _, part := range p.parts() {
		c.logMessage(part.String() + fate)
	}
}
