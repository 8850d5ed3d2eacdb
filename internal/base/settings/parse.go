package settings

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Definition describes one setting to an operator.
type Definition struct {
	Name, Meaning string
	value         value
}

// Value returns the setting's value as --set would take it.
func (d Definition) Value() string { return d.value.String() }

// Definitions lists every setting, with its value in s.
func (s *Settings) Definitions() []Definition {
	return []Definition{
		{"range.max-bytes", "a range with more live data than this splits; unless it is set, it doubles at 512, 1,024 and 2,048 ranges", size{&s.RangeMaxBytes, 1 << 10}},
		{"range.min-bytes", "a cold range with less live data than this merges with a neighbor", size{&s.RangeMinBytes, 0}},
		{"range.merge-after", "how long a range must have been small and cold, or split by hand, before it merges", duration{&s.RangeMergeAfter, 0}},
		{"range.split-load", "a range with more small requests a second than this splits; each 4 KiB, or 16 keys of a scan, count as one more", count{&s.RangeSplitLoad, 1}},
		{"range.cold-load", "a range that peaks below this many small requests a second is cold", count{&s.RangeColdLoad, 1}},
		{"range.check-every", "the mean time between consistency checks of a range's replicas; it is longer if a node would read more than 16 MiB a second", duration{&s.RangeCheckEvery, time.Second}},
		{"log.max-entries", "log entries kept for a lagging follower; one further behind gets a snapshot", count{&s.LogMaxEntries, 1}},
		{"log.max-bytes", "disk space for all of a node's Raft logs", size{&s.LogMaxBytes, 8 << 10}},
		{"history.keep", "how far back reads at a timestamp are served", duration{&s.HistoryKeep, time.Second}},
		{"cursor.max-bytes", "a cursor ends once it keeps more history than this on one node; 0 is twice what that node's disk has free", size{&s.CursorMaxBytes, 0}},
		{"request.keep", "how long a write's request ID is remembered", duration{&s.RequestKeep, time.Second}},
		{"request.max-bytes", "room for one key's request IDs; past it they are kept in other ranges, and cost a transaction each", size{&s.RequestMaxBytes, 1 << 10}},
		{"request.slow-after", "a transaction or a write that takes this long may be logged, with where it waited", duration{&s.SlowAfter, time.Millisecond}},
		{"node.dead-after", "silence after which a node's replicas are rebuilt elsewhere", duration{&s.NodeDeadAfter, time.Second}},
		{"node.drop-after", "how long after node.dead-after a range of three keeps the dead voter; it then goes on with two until the replacement is ready", duration{&s.NodeDropAfter, 0}},
		{"node.slow-factor", "a node that is this many times slower than its peers gives up its leaders; 0 is never", factor{&s.NodeSlowFactor}},
		{"node.max-version", "the cluster stays at or below this version; 0 is no limit", count{&s.NodeMaxVersion, 0}},
		{"node.memory", "the memory that a node aims to stay within", size{&s.NodeMemory, 64 << 20}},
		{"replicas", "the replicas of each range that has no policy of its own: 3 or 5", replicas{count{&s.Replicas, 3}}},
		{"replicas.first", "the least replicas of the first range, which holds the settings, and of those that decide spread transactions, wherever there are enough machines: 3 or 5", replicas{count{&s.FirstReplicas, 3}}},
		{"snapshot.max-staged-bytes", "space for snapshots that are received and not yet installed", size{&s.SnapshotBudget, 8 << 10}},
		{"snapshot.rate", "bytes of snapshots that a node sends in a second", size{&s.SnapshotRate, 8 << 10}},
		{"txn.spread-from", "more nodes coordinate transactions, if that gains, once the batches have this many; 0 is never, and 1 is every node always", count{&s.TxnSpreadFrom, 0}},
		{"backup.rate", "bytes that a node reads in a second for backups; the changes of a following backup have no limit", size{&s.BackupRate, 128 << 10}},
	}
}

// Parse applies assignments of the form NAME=VALUE to the defaults. The last
// one for a name wins.
func Parse(assignments []string) (Settings, error) {
	s := Default()
	named := map[string]bool{}
	for _, a := range assignments {
		name, text, ok := cut(a)
		if !ok {
			return s, fmt.Errorf("setting %q has no value: write NAME=VALUE", a)
		} else if retired[name] != "" {
			continue
		}
		if err := s.Set(name, text); err != nil {
			return s, err
		}
		named[name] = true
	}
	for _, d := range s.Definitions() {
		if named[d.Name] {
			s.given += d.Name + "=" + d.Value() + " "
		}
	}
	for _, p := range s.pairs() {
		if err := p.reconcile(s.Given()); err != nil {
			return s, err
		}
	}
	return s, nil
}

func cut(assignment string) (name, text string, ok bool) {
	name, text, ok = strings.Cut(assignment, "=")
	return strings.TrimSpace(name), strings.TrimSpace(text), ok
}

// Definition finds a setting by its name.
func (s *Settings) Definition(name string) (Definition, error) {
	definitions := s.Definitions()
	i := slices.IndexFunc(definitions, func(d Definition) bool { return d.Name == name })
	if i < 0 {
		return Definition{}, unknown(name, definitions)
	}
	return definitions[i], nil
}

// Set changes one setting, without regard to the others.
func (s *Settings) Set(name, text string) error {
	d, err := s.Definition(name)
	if err != nil {
		return err
	}
	if err := d.value.set(text); err != nil {
		return fmt.Errorf("setting %s: %w", name, err)
	}
	s.rangeMaxSet = s.rangeMaxSet || name == "range.max-bytes" && s.RangeMaxBytes == usualRangeBytes
	return nil
}

// A pair is two settings of which the first must not be above the second.
type pair struct {
	lowName, highName string
	low, high         *int64
}

func (s *Settings) pairs() []pair {
	return []pair{
		{"range.min-bytes", "range.max-bytes", &s.RangeMinBytes, &s.RangeMaxBytes},
		{"range.cold-load", "range.split-load", &s.RangeColdLoad, &s.RangeSplitLoad},
	}
}

// reconcile moves a setting that was not given out of the way of one that was, so
// that any one setting works alone.
func (p pair) reconcile(given []string) error {
	low, hasLow := Lookup(given, p.lowName)
	high, hasHigh := Lookup(given, p.highName)
	if !hasLow {
		*p.low = min(*p.low, max(1, *p.high/4))
	}
	if !hasHigh {
		*p.high = max(*p.high, *p.low*4)
	}
	if *p.low > *p.high {
		return fmt.Errorf("%s (%s) is above %s (%s)", p.lowName, low, p.highName, high)
	}
	return nil
}

func unknown(name string, definitions []Definition) error {
	var all, kin []string
	family, _, _ := strings.Cut(name, ".")
	for _, d := range definitions {
		all = append(all, d.Name)
		if strings.HasPrefix(d.Name, family+".") {
			kin = append(kin, d.Name)
		}
	}
	if len(kin) == 0 {
		kin = all
	}
	return fmt.Errorf("unknown setting %q: try %s", name, strings.Join(kin, ", "))
}

// most bounds every number, so that no sum or small multiple of settings and
// timestamps overflows. As a time it is 36 years.
const most = math.MaxInt64 / 8

type value interface {
	fmt.Stringer
	set(text string) error
}

type size struct {
	to    *int64
	least int64
}

// decimalComma is one that does not group thousands. ParseBytes drops every comma, and so reads 1,5 as 15.
var decimalComma = regexp.MustCompile(`^0?,|,(\d{0,2}|\d{4,})(\D|$)`)

func (v size) set(text string) error {
	n, err := humanize.ParseBytes(text)
	switch {
	case err == nil && decimalComma.MatchString(text):
		return fmt.Errorf("%q has a decimal comma: write a point, as in 1.5GiB", text)
	case err != nil || n > most:
		return fmt.Errorf("%q is not a size such as 64KiB", text)
	case int64(n) < v.least:
		return fmt.Errorf("%s is below the least value, %s", text, size{to: &v.least})
	}
	*v.to = int64(n)
	return nil
}

func (v size) String() string {
	n, unit := *v.to, ""
	for _, next := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if n == 0 || n%1024 != 0 {
			break
		}
		n, unit = n/1024, next
	}
	return strconv.FormatInt(n, 10) + unit
}

type count struct {
	to    *int64
	least int64
}

func (v count) set(text string) error {
	n, err := strconv.ParseInt(text, 10, 64)
	switch {
	case err != nil || n > most:
		return fmt.Errorf("%q is not a whole number such as 1000", text)
	case n < v.least:
		return fmt.Errorf("%s is below the least value, %d", text, v.least)
	}
	*v.to = n
	return nil
}

func (v count) String() string { return strconv.FormatInt(*v.to, 10) }

type replicas struct{ count }

func (v replicas) set(text string) error {
	if text != "3" && text != "5" {
		return fmt.Errorf("a range has 3 replicas or 5, not %q", text)
	}
	return v.count.set(text)
}

// A factor is at least 1, or 0 for none.
type factor struct{ to *float64 }

func (v factor) set(text string) error {
	f, err := strconv.ParseFloat(text, 64)
	if err != nil || f != 0 && !(1 <= f && f <= 1000) {
		return fmt.Errorf("%q is neither 0 nor a number from 1 to 1000", text)
	}
	*v.to = f
	return nil
}

func (v factor) String() string { return strconv.FormatFloat(*v.to, 'f', -1, 64) }

type duration struct {
	to    *time.Duration
	least time.Duration
}

func (v duration) set(text string) error {
	d, err := time.ParseDuration(text)
	switch {
	case err != nil || d > most:
		return fmt.Errorf("%q is not a time such as 5s, 10m or 1h", text)
	case d < v.least:
		return fmt.Errorf("%s is below the least value, %s", text, v.least)
	}
	*v.to = d
	return nil
}

func (v duration) String() string {
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(v.to.String())
}
