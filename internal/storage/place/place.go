// Package place opens the places where backups are kept: folders, and S3's buckets.
package place

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/seamkv/seam/internal/storage/backup"
)

// maxLength bounds a place's name, which every node polls for.
const maxLength = 1000

// Parse turns what a user typed into a name that means the same to every process, and has one spelling.
func Parse(typed string) (string, error) {
	typed = strings.TrimPrefix(typed, "file://")
	scheme, _, isURL := strings.Cut(typed, "://")
	switch {
	case typed == "":
		return "", errors.New("the folder's name is empty")
	case len(typed) > maxLength:
		return "", fmt.Errorf("the name has %d bytes; the limit is %d", len(typed), maxLength)
	case strings.HasPrefix(typed, "~"):
		return "", fmt.Errorf("the shell has not expanded %q: write the whole path", typed)
	case isURL && strings.EqualFold(scheme, s3Scheme):
		address, err := parseS3(typed)
		return address.String(), err
	case isURL:
		return "", fmt.Errorf("%s:// is not supported: name a folder that every node can reach, or s3://BUCKET/PREFIX", scheme)
	case strings.HasPrefix(strings.ToLower(typed), s3Scheme+":"):
		return "", fmt.Errorf("%q lacks a slash: write s3://BUCKET/PREFIX", typed)
	}
	return filepath.Abs(typed)
}

// Open takes a name from Parse. It touches nothing yet.
func Open(name string) (backup.Bucket, error) {
	if strings.HasPrefix(name, s3Scheme+"://") {
		return openS3(name)
	}
	return backup.Open(name)
}
