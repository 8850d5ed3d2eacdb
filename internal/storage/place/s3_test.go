package place

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/testing/fakes3"
)

func openFake(t *testing.T, unconditional bool) (*fakes3.Server, backup.Bucket) {
	server := fakes3.Start(unconditional)
	t.Cleanup(server.Close)
	for _, variable := range fakes3.Env {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	b, err := Open(server.Place("ledger"))
	if err != nil {
		t.Fatal(err)
	}
	return server, b
}

func writing(data []byte) func(io.Writer) error {
	return func(w io.Writer) error { _, err := w.Write(data); return err }
}

func TestAServerThatIgnoresConditionsLosesNoFileAndNoPlace(t *testing.T) {
	_, b := openFake(t, true)
	ctx := t.Context()
	if err := errors.Join(backup.Claim(ctx, b, "one"), b.Create(ctx, "a", writing([]byte("first")))); err != nil {
		t.Fatal(err)
	}
	if err := b.Create(ctx, "a", writing(nil)); !errors.Is(err, fs.ErrExist) {
		t.Error("a file was replaced:", err)
	}
	if second, first := backup.Claim(ctx, b, "two"), backup.Claim(ctx, b, "one"); second == nil || first != nil {
		t.Error(second, first)
	}
}

func TestS3sTroubleIsToldFromItsRefusals(t *testing.T) {
	for fault, passes := range map[fakes3.Fault]bool{fakes3.SlowDown: true, fakes3.Reset: true, fakes3.Denied: false} {
		server, b := openFake(t, false)
		server.Fail(func(*http.Request) fakes3.Fault { return fault })
		errs := make(chan error)
		go func() { errs <- b.Create(t.Context(), "a", writing(nil)) }()
		go func() { errs <- b.ReadAt(t.Context(), "a", make([]byte, 1), 0) }()
		go func() { _, err := b.List(t.Context(), ""); errs <- err }()
		for range 3 {
			if err := <-errs; err == nil || errors.Is(err, backup.ErrAway) != passes || backup.Lost(err) || errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("fault %d gives %v", fault, err)
			}
		}
	}
}

func TestAnswerThatBreaksOffIsAskedForAgain(t *testing.T) {
	server, b := openFake(t, false)
	ctx, cut := t.Context(), false
	if err := backup.Claim(ctx, b, "one"); err != nil {
		t.Fatal(err)
	}
	server.Fail(func(r *http.Request) fakes3.Fault {
		if cut = r.Method == http.MethodGet && !cut; cut {
			return fakes3.AnswerCut
		}
		return fakes3.None
	})
	if ours, err := backup.Inspect(ctx, b, "one"); !ours { // which reads and lists
		t.Error(err)
	}
	server.Fail(func(*http.Request) fakes3.Fault { return fakes3.AnswerCut })
	if _, err := backup.Inspect(ctx, b, "one"); !errors.Is(err, backup.ErrAway) || backup.Lost(err) {
		t.Error("if every answer does:", err)
	}
}

func TestALargeFileIsNeverHeldWhole(t *testing.T) {
	server, b := openFake(t, false)
	data := make([]byte, partBytes+smallBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it cannot fail
	if err := b.Create(t.Context(), "failed", func(w io.Writer) error { return errors.Join(writing(data)(w), io.ErrClosedPipe) }); !errors.Is(err, io.ErrClosedPipe) {
		t.Error(err)
	}
	got := make([]byte, len(data))
	if err := errors.Join(b.Create(t.Context(), "whole", writing(data)), b.ReadAt(t.Context(), "whole", got, 0)); err != nil || !bytes.Equal(got, data) {
		t.Fatal("the file differs:", err)
	}
	names, err := b.List(t.Context(), "")
	if largest, unfinished := server.Stats(); largest > partBytes || unfinished > 0 || len(names) != 1 || err != nil {
		t.Errorf("a request had %d bytes, %d uploads are unfinished, and the files are %q, %v", largest, unfinished, names, err)
	}
}

func TestFewLargeUploadsAreHeldAtOnce(t *testing.T) {
	_, b := openFake(t, false)
	_, other := openFake(t, false)
	large := writing(make([]byte, smallBytes+1))
	var nest func(depth int) error
	nest = func(depth int) error {
		if depth == largeAtOnce {
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			held := errors.New("one more was held")
			if err := b.Create(ctx, "more", func(w io.Writer) error { return cmp.Or(large(w), held) }); !errors.Is(err, context.Canceled) {
				return err
			}
			ctx, cancel = context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return errors.Join(b.Create(ctx, "small", writing([]byte("x"))), other.Create(ctx, "elsewhere", large))
		}
		return b.Create(t.Context(), fmt.Sprint(depth), func(w io.Writer) error { return errors.Join(large(w), nest(depth+1)) })
	}
	if err := nest(0); err != nil || len(b.(*s3Bucket).slots()) > 0 {
		t.Error("a slot is still taken, or:", err)
	}
}

func TestCredentialsThatCannotBeUsedAreNotCalledAbsent(t *testing.T) {
	const sound = "[default]\naws_access_key_id = tester\naws_secret_access_key = SECRET\n"
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY", "AWS_SECRET_KEY", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	home := t.TempDir()
	file := filepath.Join(home, ".aws", "credentials")
	t.Setenv("HOME", home)
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(home, "config"))
	for text, why := range map[string]string{
		sound: "<nil>", "\ufeff" + strings.ReplaceAll(sound, "\n", "\r\n"): "<nil>",
		strings.ReplaceAll(sound, "aws_", "AWS_"):                   "in lower case",
		"\xff\xfe" + strings.Join(strings.Split(sound, ""), "\x00"): "UTF-8",
		strings.Replace(sound, "default", "other", 1):               "under [default]",
	} {
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
		for _, named := range []string{file, ""} {
			t.Setenv("AWS_SHARED_CREDENTIALS_FILE", named)
			_, err := Open("s3://backups?endpoint=http://127.0.0.1:1") // which touches nothing
			if said := fmt.Sprint(err); !strings.Contains(said, why) || err != nil && !strings.Contains(said, file) || strings.Contains(said, "SECRET\n") {
				t.Errorf("%q, named %q, gives %v", text, named, err)
			}
		}
	}
}

func TestArchivedFileIsLostAndListedAsChanged(t *testing.T) {
	server, b := openFake(t, false)
	if err := b.Create(t.Context(), "a", writing([]byte("1"))); err != nil {
		t.Fatal(err)
	}
	before, _ := b.Survey(t.Context(), "", "")
	server.Archive("ledger/a", "GLACIER")
	after, _ := b.Survey(t.Context(), "", "")
	if err := b.ReadAt(t.Context(), "a", make([]byte, 1), 0); !errors.Is(err, backup.ErrWithheld) || before["a"] == after["a"] {
		t.Errorf("it was listed as %v and is as %v, and a read gives %v", before, after, err)
	}
}

func TestServerThatRefusesConditionalWritesIsNamedForIt(t *testing.T) {
	server, b := openFake(t, false)
	server.Fail(func(r *http.Request) fakes3.Fault {
		if r.Header.Get("If-None-Match") != "" {
			return fakes3.NotImplemented
		}
		return fakes3.None
	})
	if err := b.Create(t.Context(), "a", writing(nil)); err == nil || !strings.Contains(err.Error(), "If-None-Match") || errors.Is(err, backup.ErrAway) {
		t.Error(err)
	}
}

func TestUploadWhoseAnswerIsLostSucceeds(t *testing.T) {
	for _, size := range []int{0, 10, partBytes + 10} {
		server, b := openFake(t, false)
		var lost atomic.Bool
		server.Fail(func(r *http.Request) fakes3.Fault {
			if r.Header.Get("If-None-Match") != "" && !lost.Swap(true) {
				return fakes3.AnswerLost
			}
			return fakes3.None
		})
		if err := b.Create(t.Context(), "a", writing(make([]byte, size))); err != nil || !lost.Load() {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}

func TestUploadThatAnotherOvertakesFails(t *testing.T) {
	server, b := openFake(t, false)
	if err := b.Create(t.Context(), "other", writing([]byte("theirs"))); err != nil {
		t.Fatal(err)
	}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			server.Copy("ledger/other", "ledger/a")
		}
		server.ServeHTTP(w, r)
	}))
	defer front.Close()
	b, err := Open("s3://backups/ledger?region=us-east-1&endpoint=" + front.URL)
	if err == nil {
		err = b.Create(t.Context(), "a", writing([]byte("my own")))
	}
	if !errors.Is(err, fs.ErrExist) {
		t.Error(err)
	}
}
