package systemapi

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// The trail is written seldom, and only while the first range serves. Meanwhile a node keeps its entries in a file of
// its data folder. A span delete is there, with an unknown outcome, before it can apply. So no crash loses one.
const spoolFile = "AUDIT"

// spoolWithin is how long a span delete waits for the file. A full or hung disk must not keep the cluster from deleting.
const spoolWithin = time.Second

// saveSoon returns what is closed once the file has all that the node holds now. It runs under mu.
func (u *unwritten) saveSoon() <-chan struct{} {
	signal(u.toSave)
	return u.saved
}

// toSpool and own run under mu.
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
	for a := range u.actions {
		records = append(records, a.unsure)
	}
	list := slices.Clone(u.deletes)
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
		records, done := u.toSpool(), u.saved
		u.saved = make(chan struct{})
		u.mu.Unlock()
		err := s.saveSpool(records)
		if close(done); err != nil && !failed {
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
	f, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(wire.Encode(&seampb.ImportRequest{Records: records}))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	} else if err := disk.Rename(path+".new", path); err != nil {
		return err
	}
	dir, err := disk.OpenDir(s.cfg.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// loadSpool takes the entries that the node held when it last stopped.
func (s *Service) loadSpool() error {
	f, err := s.cfg.FS.Open(s.cfg.FS.PathJoin(s.cfg.Dir, spoolFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	var saved seampb.ImportRequest
	if content, err := io.ReadAll(f); err != nil {
		return err
	} else if err := saved.UnmarshalVT(content); err != nil {
		return err
	} else if _, err := entriesIn(saved.Records); err != nil { // one that is damaged would make the whole trail unreadable
		return err
	}
	s.unwritten.take(saved.Records)
	return nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
