package backup

import (
	"context"
	"errors"
	"io/fs"
	"net/url"
)

// ReplacedMark names the mark by which a cluster is told that another has taken over.
func ReplacedMark(cluster string) string { return "replaced-" + url.PathEscape(cluster) }

// MarkReplaced leaves that mark, unless this is not the place.
func MarkReplaced(ctx context.Context, b Bucket, cluster string) error {
	if _, err := b.Size(ctx, OwnerFile); err != nil {
		return err
	}
	return WriteMark(ctx, b, ReplacedMark(cluster))
}

// IsReplaced reports whether the place has that mark. It fails if it cannot tell, as when a mount is lost.
func IsReplaced(ctx context.Context, b Bucket, cluster string) (bool, error) {
	_, err := b.Size(ctx, ReplacedMark(cluster))
	if !errors.Is(err, fs.ErrNotExist) {
		return err == nil, err
	}
	_, err = b.Size(ctx, OwnerFile)
	return false, err
}
