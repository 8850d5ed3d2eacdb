package backup

// Each manifest follows one time of its place: changes follow the time at which they begin, and a full backup the newest that its
// writer had found there. Beside each lies a receipt, an empty file whose name says that, and who wrote it. So a listing alone
// shows how a place's backups descend from each other and which are lost, even if no file can be read (R42).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
)

// receiptPrefix sorts before the manifests' prefix. A copy of a place that is cut short thus shows what it lacks.
const receiptPrefix = "done-"

// A receipt is written once its manifest is durable.
type receipt struct {
	Name
	author uint32
	// after is the time that a full backup follows, or 0 if that is not known.
	after   int64
	partial bool
}

func (r receipt) file() string {
	file := fmt.Sprintf("%s%s-by-%08x", receiptPrefix, r.Name, r.author)
	if r.Full() {
		return fmt.Sprintf("%s-after-%019d", file, r.after)
	} else if r.partial {
		return file + "-in-part"
	}
	return file
}

func parseReceipt(file string) (r receipt, _ bool) {
	n, rest, ok := nameIn(file, receiptPrefix)
	r.Name, r.partial = n, strings.HasSuffix(rest, "-in-part")
	_, _ = fmt.Sscanf(rest, "-by-%8x-after-%d", &r.author, &r.after) // what it leaves out stays 0
	return r, ok && r.file() == file
}

// WriteReceipt takes a manifest as the place has it, so that every writer gives the receipt the same name.
func WriteReceipt(ctx context.Context, b Bucket, m *Manifest, partial bool) error {
	return WriteMark(ctx, b, receipt{m.Name(), m.Author, m.GetAuthors().GetAccepted(), partial}.file())
}

// An Entry is what a listing shows of one backup.
type Entry struct {
	Name
	// whole and partial say which manifests of that name are there.
	whole, partial bool
	// receipt is that of the whole manifest, or else that of the partial one. A cluster before version 5 writes none.
	receipt *receipt
	// givenUp is the last of the partial manifests without receipts that come just before a full backup, if there are any.
	givenUp Name
}

// File returns the name of the entry's manifest.
func (e Entry) File() string {
	if e.inPart() {
		return e.partialFile()
	}
	return e.Name.File()
}

func (e Entry) inPart() bool { return !e.whole && (e.receipt == nil || e.receipt.partial) }

// gone reports whether only the receipt is left.
func (e Entry) gone() bool { return !e.whole && !(e.partial && e.inPart()) }

// follows returns 0 if the names do not say.
func (e Entry) follows() int64 {
	if e.Full() && e.receipt != nil {
		return e.receipt.after
	}
	return e.Since
}

// Head returns a manifest of which at least the times, the author and Settled are known. It reads one only if there is no receipt.
func (e Entry) Head(ctx context.Context, b Bucket) (*Manifest, error) {
	if e.receipt == nil {
		return readHead(ctx, b, e.File(), e.Name)
	}
	return &Manifest{Since: e.Since, Timestamp: e.Timestamp, Author: e.receipt.author, Authors: &Authors{Accepted: e.receipt.after, Forgotten: e.Timestamp}}, nil
}

// A History is the entries of a place, oldest first.
type History []Entry

// ReadHistory lists those that end after a time.
func ReadHistory(ctx context.Context, b Bucket, after int64) (History, error) {
	// Receipts come first, so that a backup which is written meanwhile does not seem lost.
	return readHistory(ctx, b, after, receiptPrefix, partialPrefix, manifestPrefix)
}

// ListLater is ReadHistory for the whole manifests alone, which in a large folder takes a third of the time.
func ListLater(ctx context.Context, b Bucket, after int64) (History, error) {
	return readHistory(ctx, b, after, manifestPrefix)
}

func readHistory(ctx context.Context, b Bucket, after int64, prefixes ...string) (History, error) {
	entries := map[Name]Entry{}
	for _, prefix := range prefixes {
		files, err := listLater(ctx, b, prefix, after)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			n, rest, _ := nameIn(file, prefix)
			e := entries[n]
			switch r, isReceipt := parseReceipt(file); {
			case isReceipt && (e.receipt == nil || e.receipt.partial):
				e.receipt = &r
			case prefix != receiptPrefix && rest == "":
				e.whole, e.partial = prefix == manifestPrefix, e.partial || prefix == partialPrefix
			default:
				continue
			}
			e.Name = n
			entries[n] = e
		}
	}
	h := History(slices.SortedFunc(maps.Values(entries), func(a, b Entry) int { return a.compare(b.Name) }))
	// Without receipts, a full backup does not say that it follows the partial manifests which its job has given up.
	var kept History
	nextWhole := -1
	for _, e := range slices.Backward(h) {
		if e.whole {
			nextWhole = len(kept)
		}
		if e.whole || e.receipt != nil || nextWhole < 0 || !kept[nextWhole].Full() {
			kept = append(kept, e)
		} else {
			kept[nextWhole].givenUp = cmp.Or(kept[nextWhole].givenUp, e.Name)
		}
	}
	slices.Reverse(kept)
	return kept, nil
}

// listLater returns the files of one kind that are of later times than one. In S3 the others cost nothing.
func listLater(ctx context.Context, b Bucket, prefix string, after int64) ([]string, error) {
	if after == 0 { // a survey would look at each file
		return b.List(ctx, prefix)
	}
	files, err := b.Survey(ctx, prefix, prefix+justBefore(after+1))
	return slices.Collect(maps.Keys(files)), err
}

// justBefore sorts before the names of a time, and after those of all earlier ones.
func justBefore(ts int64) string { return fmt.Sprintf("%019d", ts) }

// Manifests returns the names of the whole manifests that are there.
func (h History) Manifests() (names []Name) {
	for _, e := range h {
		if e.whole {
			names = append(names, e.Name)
		}
	}
	return names
}

// Signed leaves out the partial manifests that have no receipt, since they may name no author.
func (h History) Signed() History {
	return slices.DeleteFunc(slices.Clone(h), func(e Entry) bool { return !e.whole && e.receipt == nil })
}

// Latest returns the time of the newest entry, even if that is partial or lost. It is 0 if there is none.
func (h History) Latest() int64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].Timestamp
}

func (h History) latestWhole() int64 {
	for _, e := range slices.Backward(h) {
		if e.whole {
			return e.Timestamp
		}
	}
	return 0
}

// LostAfter returns a break if a place has lost a whole manifest of a later time than its newest, which the caller has listed.
func LostAfter(ctx context.Context, b Bucket, newest int64) (*Break, error) {
	files, err := listLater(ctx, b, receiptPrefix, newest)
	if err != nil {
		return nil, err
	}
	slices.Sort(files)
	for _, file := range slices.Backward(files) {
		if r, ok := parseReceipt(file); ok && !r.partial {
			if _, err := b.Size(ctx, r.File()); !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			return &Break{r.Timestamp, r.Timestamp}, nil
		}
	}
	return nil, nil
}

// firstLost returns an error for the first manifest that has left a receipt, and that some restore could use.
// An earlier release's prune leaves the receipts of the times before the place's oldest, but none of their data.
func (h History) firstLost(ctx context.Context, b Bucket) error {
	files, err := b.First(ctx, dataPrefix, dataPrefix+"~", 1)
	if err != nil {
		return err
	}
	var oldestData Name
	if len(files) > 0 {
		oldestData, _, _ = nameIn(files[0], dataPrefix)
	}
	latest, begun := h.latestWhole(), false
	for _, e := range h {
		begun = begun || e.whole || e.Name == oldestData
		if begun && e.gone() && (!e.inPart() || e.Timestamp > latest) {
			return fmt.Errorf("%s was written, and is missing; if it was deleted on purpose, delete %s too: %w", e.File(), e.receipt.file(), fs.ErrNotExist)
		}
	}
	return nil
}
