package archive

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/backup"
)

// docs/backup-format.md describes the files. A backup in the same place leaves them alone.
const (
	// PlaceMark tells an archive of no keys from a place that is misspelled.
	PlaceMark     = "archive"
	receiptSuffix = ".saved"
	// A part's second receipt sorts before all parts, so that a copy which is cut short does not lose both.
	earlyPrefix = PlaceMark + "+"
	// A file's name has the first namedBytes of its run's prefix, so that a reader opens only those that it needs.
	namedBytes = 48
)

// A name is a part's file, and what that says.
type name struct {
	file, cluster string
	prefix        []byte
}

func nameOf(prefix []byte, cluster string, at int64, unique string) name {
	prefix = prefix[:min(len(prefix), namedBytes)]
	return name{fmt.Sprintf("%s-%x-%019d-%s-%s", PlaceMark, prefix, at, unique, cluster), cluster, prefix}
}

func receiptsOf(file string) []string {
	return []string{file + receiptSuffix, earlyPrefix + strings.TrimPrefix(file, PlaceMark+"-")}
}

// partOf undoes receiptsOf, and leaves any other file's name alone.
func partOf(file string) (part string, isReceipt bool) {
	if rest, early := strings.CutPrefix(file, earlyPrefix); early {
		return PlaceMark + "-" + rest, true
	}
	return strings.CutSuffix(file, receiptSuffix)
}

// parseName refuses a receipt, and a file that is being written.
func parseName(file string) (_ name, ok bool) {
	fields := strings.SplitN(file, "-", 5)
	if len(fields) < 5 || fields[0] != PlaceMark || strings.Contains(file, ".") {
		return name{}, false
	}
	prefix, err := hex.DecodeString(fields[1])
	return name{file, fields[4], prefix}, err == nil
}

func (n name) mayHave(prefix []byte) bool {
	return bytes.HasPrefix(prefix, n.prefix) || bytes.HasPrefix(n.prefix, prefix)
}

func spanIn(ctx context.Context, b backup.Bucket, file string) (*backup.Span, error) {
	spans, err := backup.ListSpans(ctx, b, file)
	if err != nil {
		return nil, err
	} else if len(spans) != 1 {
		return nil, fmt.Errorf("%s: %w: it has %d spans", file, backup.ErrDamaged, len(spans))
	}
	return spans[0], nil
}

var errEnough = errors.New("the reader wants no more")

func itemsIn(ctx context.Context, b backup.Bucket, span *backup.Span) iter.Seq2[*seampb.Item, error] {
	return func(yield func(*seampb.Item, error) bool) {
		err := backup.ReadSpan(ctx, b, span, func(chunk *backup.Chunk) error {
			for _, item := range chunk.Versions {
				if !yield(item, nil) {
					return errEnough
				}
			}
			return nil
		})
		if err != nil && err != errEnough {
			yield(nil, err)
		}
	}
}
