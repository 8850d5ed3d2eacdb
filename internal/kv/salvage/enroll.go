package salvage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"slices"
	"strings"

	"github.com/seamkv/seam/internal/storage/backup"
)

// Each disk that takes part has an empty file in the destination, whose name ends with its address.
// A later run can so tell a node that is only restarting from one that the operator has given up.
const enrolledPrefix = "node-"

func (d *EnrollRequest_Disk) id() string {
	return fmt.Sprintf("%s%d-%x", enrolledPrefix, d.Store, d.Incarnation)
}

// Enroll names the destination's disks that a request lacks. If there are none, it adds the request's.
func Enroll(ctx context.Context, req *EnrollRequest, to backup.Bucket) (*EnrollResponse, error) {
	names, err := to.List(ctx, enrolledPrefix)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	present, resp := map[string]bool{}, &EnrollResponse{}
	for _, d := range req.Disks {
		present[d.id()] = true
	}
	for _, name := range names {
		id, escaped, found := strings.Cut(name, "@")
		addr, err := url.QueryUnescape(escaped)
		if !found || err != nil || present[id] {
			continue
		}
		if !req.Only {
			resp.Absent = append(resp.Absent, addr)
		} else if err := to.Delete(ctx, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if len(resp.Absent) > 0 {
		return resp, nil
	}
	for _, d := range req.Disks {
		if name := d.id() + "@" + url.QueryEscape(d.Addr); !slices.Contains(names, name) {
			if err := to.Create(ctx, name, func(io.Writer) error { return nil }); err != nil && !errors.Is(err, fs.ErrExist) {
				return nil, err
			}
		}
	}
	return resp, nil
}
