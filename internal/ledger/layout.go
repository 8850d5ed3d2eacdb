package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/seamkv/seam/internal/ledger/oracle"
)

// The families of keys. Under the run's prefix they sort as listed, except that
// the first three are interleaved.
const (
	record  = iota // acct/ACCOUNT: a register, loaded beforehand
	balance        // acct/ACCOUNT/bal: a counter
	entry          // acct/ACCOUNT/j/N: a journal entry, inserted if absent
	house          // house: the counter that all shards add to
	old            // journal/SPAN/N: the backlog, loaded beforehand and archived
	tail           // tail/DRIVER/N: a journal entry at the moving tail
)

const (
	maxAccounts = 2_000_000_000
	maxSpans    = 10_000_000 // of one run
	digits      = 10         // of every number in a key
	keyRoom     = 64
	minValue    = 100
	maxValue    = 250
)

var houseKey = oracle.NewKey(house, 0)

// layout maps the oracle's keys and values to the store's, and back. Indexes
// count from the first thing that this shard owns.
type layout struct {
	prefix        []byte
	seed          uint64
	shard, shards int64
	first, count  int64 // the shard's accounts
	spanEntries   int64
	large         float64
	earlier       int64 // how many runs of the seed came before this one
}

func newLayout(c Config) layout {
	shard, shards := int64(c.Shard), int64(c.Shards)
	first := c.Accounts * shard / shards
	return layout{
		prefix: []byte(Prefix(c.Seed)), seed: mix(c.Seed), shard: shard, shards: shards,
		first: first, count: c.Accounts*(shard+1)/shards - first, spanEntries: int64(c.spanEntries()), large: c.Large,
	}
}

// Prefix returns what all the keys of the run with a seed begin with.
func Prefix(seed uint64) string { return fmt.Sprintf("ledger/%x/", seed) }

func (l *layout) key(k oracle.Key) []byte { return l.appendKey(make([]byte, 0, keyRoom), k) }

func (l *layout) appendKey(b []byte, k oracle.Key) []byte {
	b = append(b, l.prefix...)
	switch i := k.Index(); k.Family() {
	case record:
		return appendNumber(b, "acct/", l.first+i)
	case balance:
		return append(appendNumber(b, "acct/", l.first+i), "/bal"...)
	case entry:
		account := l.first + int64(mix(l.seed+uint64(i))%uint64(l.count))
		return appendNumber(appendNumber(b, "acct/", account), "/j/", i)
	case old:
		return appendNumber(appendNumber(b, "journal/", l.spanNumber(i/l.spanEntries)), "/", i%l.spanEntries)
	case tail:
		return appendNumber(appendNumber(b, "tail/", l.driver()), "/", i)
	}
	return append(b, "house"...)
}

func appendNumber(b []byte, label string, n int64) []byte {
	var text [digits]byte
	for i := digits - 1; i >= 0; i-- {
		text[i] = '0' + byte(n%10)
		n /= 10
	}
	return append(append(b, label...), text[:]...)
}

// named returns the key made of the prefix, a label and a number.
func (l *layout) named(label string, n int64) []byte {
	return appendNumber(bytes.Clone(l.prefix), label, n)
}

// oldSpan returns the bounds of the shard's i-th old span.
func (l *layout) oldSpan(i int64) (start, end []byte) {
	span := l.spanNumber(i)
	return l.named("journal/", span), l.named("journal/", span+1)
}

func (l *layout) spanNumber(i int64) int64 { return l.earlier*maxSpans + i*l.shards + l.shard }

// driver numbers this shard among those of all the seed's runs.
func (l *layout) driver() int64 { return l.earlier*l.shards + l.shard }

// parseKey is the inverse of key, for the families that verification scans.
func (l *layout) parseKey(key []byte) (k oracle.Key, ok bool) {
	family, number := record, key
	switch rest := bytes.TrimPrefix(key, l.prefix); {
	case bytes.HasPrefix(rest, []byte("tail/")):
		family = tail
	case bytes.HasSuffix(rest, []byte("/bal")):
		family, number = balance, key[:len(key)-len("/bal")]
	case bytes.Contains(rest, []byte("/j/")):
		family = entry
	}
	i, err := strconv.ParseInt(string(number[max(0, len(number)-digits):]), 10, 64)
	if family == record || family == balance {
		i -= l.first
	}
	k = oracle.NewKey(family, i)
	var room [keyRoom]byte
	return k, err == nil && i >= 0 && bytes.Equal(key, l.appendKey(room[:0], k))
}

// appendValue appends the text that stands for a register's value n: eight
// letters that spell n, then noise that depends on the seed, the key and n. So
// any change to a value shows, and nothing needs to be remembered.
func (l *layout) appendValue(b []byte, k oracle.Key, n int64) []byte {
	x, size := l.valueOf(k, n)
	end := len(b) + size
	b = binary.LittleEndian.AppendUint64(slices.Grow(b, size+8), spell(n))
	for len(b) < end {
		x += golden
		b = binary.LittleEndian.AppendUint64(b, noise(x))
	}
	return b[:end]
}

// isValue reports whether appendValue would give a text.
func (l *layout) isValue(text []byte, k oracle.Key, n int64) bool {
	x, size := l.valueOf(k, n)
	if len(text) != size {
		return false
	}
	word := spell(n)
	for ; len(text) >= 8; text = text[8:] {
		if binary.LittleEndian.Uint64(text) != word {
			return false
		}
		x += golden
		word = noise(x)
	}
	return bytes.HasPrefix(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), word), text)
}

func (l *layout) valueOf(k oracle.Key, n int64) (noiseFrom uint64, size int) {
	x := mix(mix(l.seed+uint64(l.shard)<<48+uint64(k)) + uint64(n))
	return x, valueSize(x, l.large)
}

func spell(n int64) (letters uint64) {
	for i := range 8 {
		letters |= uint64('a'+n>>(28-4*i)&15) << (8 * i)
	}
	return letters
}

func noise(x uint64) uint64 { return mix(x)&0x3f3f3f3f3f3f3f3f + 0x3030303030303030 }

// valueRoom is the capacity that appendValue needs, unless the value is large.
const valueRoom = maxValue + 8

var errMissing = errors.New("a loaded key is missing")

// seen translates what the store showed for a key. The value 0 is the loaded
// text in the families that are loaded, and absence in the others.
func (l *layout) seen(k oracle.Key, item Item) (oracle.Seen, error) {
	family := k.Family()
	loaded := family == record || family == old
	if item.Modified == 0 {
		if loaded {
			return oracle.Seen{}, errMissing
		}
		return oracle.Seen{}, nil
	}
	var (
		n       int64
		written bool
	)
	if family == balance || family == house {
		n, _ = strconv.ParseInt(string(item.Value), 10, 64)
		written = bytes.Equal(item.Value, strconv.AppendInt(make([]byte, 0, 20), n, 10))
	} else {
		for _, c := range item.Value[:min(8, len(item.Value))] {
			n = n<<4 | int64(c-'a')&15
		}
		written = l.isValue(item.Value, k, n)
	}
	if !written || n <= 0 && !loaded {
		return oracle.Seen{}, fmt.Errorf("the value %.24q was never written to this key", item.Value)
	}
	return oracle.Seen{Value: n, Modified: item.Modified}, nil
}

const golden = 0x9e3779b97f4a7c15

// mix is SplitMix64's finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
