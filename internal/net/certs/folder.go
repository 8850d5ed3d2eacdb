package certs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

func certPath(dir, name string) string { return filepath.Join(dir, name+".crt") }
func keyPath(dir, name string) string  { return filepath.Join(dir, name+".key") }

// firstPresent returns the first certificate or key of these names that is in dir, or "".
func firstPresent(dir string, names ...string) string {
	for _, name := range names {
		for _, path := range []string{keyPath(dir, name), certPath(dir, name)} {
			if _, err := os.Lstat(path); err == nil {
				return path
			}
		}
	}
	return ""
}

// lock keeps other commands from changing a folder. Two revocations at once would otherwise keep only one.
func lock(dir string) (unlock func(), _ error) {
	path := filepath.Join(dir, ".lock")
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		f, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
		if err == nil {
			return func() { os.Remove(path) }, f.Close()
		} else if !errors.Is(err, fs.ErrExist) {
			return nil, err
		} else if time.Now().After(deadline) {
			return nil, fmt.Errorf("another command is changing %s; if none is, delete %s", dir, path)
		}
	}
}

// replaceFile does so in one durable step, as a running node may be reading it, and reads it back.
func replaceFile(path string, data []byte, mode os.FileMode) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target // others may read it there
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	f, err := os.CreateTemp(dir.Name(), filepath.Base(path)+".new")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Chmod(mode), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(f.Name(), path), dir.Sync()); err != nil {
		return err
	}
	if now := readFile(path); now.data != string(data) {
		return errors.Join(fmt.Errorf("%s does not hold what was written to it", path), now.err)
	}
	return nil
}
