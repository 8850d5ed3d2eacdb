package rows

import (
	"bytes"
	"context"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/storage/backup"
)

func rowOf(v *seampb.Item) Row {
	return Row{Item: client.Item{Key: v.Key, Value: v.Value, Modified: v.Modified, Created: v.Created, Version: v.Version}}
}

func eachVersion(ctx context.Context, image *backup.Image, span keys.Span, fn func(*seampb.Item) error) error {
	return image.Scan(ctx, span, func(chunk *backup.Chunk) error {
		for _, v := range chunk.Versions {
			if err := fn(v); err != nil {
				return err
			}
		}
		return nil
	})
}

// OfImage gives the rows that a backup has of a span.
func OfImage(ctx context.Context, image *backup.Image, span keys.Span, fn func(Row) error) error {
	return eachVersion(ctx, image, span, func(v *seampb.Item) error { return fn(rowOf(v)) })
}

// DeletedIn is [Deleted] for an image from [backup.FindDeleted].
func DeletedIn(ctx context.Context, image *backup.Image, span keys.Span, fn func(Row) error) error {
	var lost []Row
	release := func() error {
		defer func() { lost = lost[:0] }()
		for _, row := range latestFirst(lost) {
			if err := fn(row); err != nil {
				return err
			}
		}
		return nil
	}
	err := eachVersion(ctx, image, span, func(v *seampb.Item) (err error) {
		if v.Deleted() {
			lost[len(lost)-1].DeletedAt = v.Modified
			return nil
		} else if len(lost) > 0 && !bytes.Equal(lost[0].Key, v.Key) {
			err = release()
		}
		lost = append(lost, rowOf(v))
		return err
	})
	if err != nil {
		return err
	}
	return release()
}
