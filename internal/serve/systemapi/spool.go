package systemapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The trail is written seldom, and only while the first range serves. Meanwhile a node keeps its entries in a file of
// its data folder. A span delete is there, with an unknown outcome, before it can apply. So no crash loses one.
const spoolFile = "AUDIT"

// A request waits for its own node's file for spoolWithin, or for aloneWithin if there is no other.
const spoolWithin, aloneWithin = time.Second, 30 * time.Second

var errNotSaved = errors.New("the node cannot save the entry for the audit trail")

// A save is one writing of the file. err is set before done is closed.
type save struct {
	done chan struct{}
	err  error
}

func (s *save) wait(ctx context.Context) error {
	select {
	case <-s.done:
		return s.err
	case <-ctx.Done():
		return fmt.Errorf("%w: its disk does not answer", errNotSaved)
	}
}

// saveSoon returns the save after which the file has all that the node holds now. It runs under mu.
func (u *unwritten) saveSoon() *save {
	signal(u.toSave)
	return u.nextSave
}

// toSpool, own and unanswered run under mu.
func (u *unwritten) toSpool() system.Records {
	records := u.own()
	for _, k := range u.kept {
		records = append(records, k.records...)
	}
	return records
}

func (u *unwritten) own() (records system.Records) {
	for _, t := range trims {
		records = append(records, u.byTrail[Trail(t.Prefix)]...)
	}
	return append(records, u.unanswered(slices.Clone(u.deletes))...)
}

// unanswered returns the records of all that is under way, and of some other deletes.
func (u *unwritten) unanswered(list deletions) (records system.Records) {
	for a := range u.actions {
		records = append(records, a.unsure)
	}
	for asked := range u.underWay {
		for _, d := range *asked {
			list.add(d)
		}
	}
	for _, d := range list {
		records = append(records, d.record())
	}
	return records
}

func (s *Service) keepSpool(ctx context.Context) {
	u := &s.unwritten
	for failed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-u.toSave:
		}
		u.mu.Lock()
		records, this := u.toSpool(), u.nextSave
		u.nextSave = &save{done: make(chan struct{})}
		u.mu.Unlock()
		err := s.saveSpool(records)
		if err != nil {
			this.err = fmt.Errorf("%w: %w", errNotSaved, err)
		}
		if close(this.done); err != nil && !failed {
			s.cfg.Logger.Warn("cannot save the audit trail's latest entries, which a crash would now lose", "err", err)
		}
		failed = err != nil
	}
}

func (s *Service) saveSpool(records system.Records) error {
	disk, path := s.cfg.FS, s.cfg.FS.PathJoin(s.cfg.Dir, spoolFile)
	if len(records) == 0 {
		if err := disk.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	return diskfile.Replace(disk, path, path+".new", wire.Encode(&seampb.ImportRequest{Records: records}))
}

// ReadSpool returns the entries that a node has saved in its data folder.
func ReadSpool(disk vfs.FS, dir string) (system.Records, error) {
	f, err := disk.Open(disk.PathJoin(dir, spoolFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	var saved seampb.ImportRequest
	if content, err := io.ReadAll(f); err != nil {
		return nil, err
	} else if err := saved.UnmarshalVT(content); err != nil {
		return nil, err
	} else if _, err := entriesIn(saved.Records); err != nil { // one that is damaged would make the whole trail unreadable
		return nil, err
	}
	return saved.Records, nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
