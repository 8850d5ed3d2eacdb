//go:build system

package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/storage/place"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

const s3Key, s3Secret, s3Region = "tester", "no-secret-at-all", "us-east-1"

// startS3 runs SeaweedFS on loopback, with the bucket "backups". It returns what follows a prefix in a place there.
// Every process of the test then has its credentials, and no others.
func startS3(t *testing.T) (options string) {
	dir, host := t.TempDir(), testcluster.PrivateLoopback() // it takes seconds to open its ports, which must stay free
	config := filepath.Join(dir, "s3.json")
	must(t, os.WriteFile(config, fmt.Appendf(nil, `{"identities":[{"name":"tester","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin"]}]}`, s3Key, s3Secret), 0o600))
	args := []string{"server", "-dir=" + dir, "-ip=" + host, "-ip.bind=" + host, "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=50", "-volume.minFreeSpace=10MiB",
		"-s3", "-s3.config=" + config, "-s3.port.iceberg=0", "-s3.localSocket=" + dir + "/s3.sock", "-filer.localSocket=" + dir + "/filer.sock"}
	var addr string
	var reserved []net.Listener
	for _, flag := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port") {
		l, err := net.Listen("tcp", host+":0")
		must(t, err)
		addr, reserved, args = l.Addr().String(), append(reserved, l), append(args, fmt.Sprintf("-%s=%d", flag, l.Addr().(*net.TCPAddr).Port))
	}
	for _, l := range reserved {
		l.Close()
	}
	var log strings.Builder
	server := exec.CommandContext(t.Context(), "weed", args...)
	server.Dir, server.Env, server.Stdout, server.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, &log, &log
	must(t, server.Start())
	t.Cleanup(func() {
		if server.Wait(); t.Failed() {
			t.Log(log.String()[max(log.Len()-3000, 0):])
		}
	})
	c, err := minio.New(addr, &minio.Options{Creds: credentials.NewStaticV4(s3Key, s3Secret, ""), Region: s3Region, MaxRetries: 1})
	must(t, err)
	eventually(t, "S3 took a file", func() bool {
		c.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{})
		_, err := c.PutObject(t.Context(), "backups", "ready", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err == nil
	})
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": s3Key, "AWS_SECRET_ACCESS_KEY": s3Secret, "AWS_SESSION_TOKEN": "", "AWS_ACCESS_KEY": "", "AWS_SECRET_KEY": "", "AWS_PROFILE": "",
		"AWS_SHARED_CREDENTIALS_FILE": filepath.Join(dir, "credentials"), "AWS_CONFIG_FILE": filepath.Join(dir, "config"),
	} {
		t.Setenv(name, value)
	}
	return "?endpoint=http://" + addr + "&region=" + s3Region
}

func TestBackupToS3(t *testing.T) {
	options := startS3(t)
	t.Run("bucket", func(t *testing.T) { s3KeepsABucketsPromises(t, "s3://backups/plain"+options) })
	t.Run("backup", func(t *testing.T) {
		to := "s3://backups/our ledger" + options
		undoAMistake(t, to, func(nodes int) shell {
			_, s := startCluster(t, local.Config{Nodes: nodes})
			return s
		})
	})
	t.Run("salvage", func(t *testing.T) {
		old, s := startCluster(t, local.Config{Nodes: 3})
		s.fill()
		to, before := "s3://backups/salvage"+options, s.ok("scan", "", "", "--json")
		s.backup("s3://backups/pruned" + options)
		s.backup("s3://backups/pruned"+options, "--full")
		s.mentions("Deleted ", "backup", "prune", "s3://backups/pruned"+options, "--before", "-1ns")
		s.mentions("Checked 1 manifest,", "backup", "verify", "s3://backups/pruned"+options)
		s.fails(1, `no bucket "typo"`, "backup", "list", "s3://typo"+options)
		old.Node(0).Kill()
		s.ok("salvage", "--to", to, "--yes")
		_, s = startCluster(t, local.Config{Nodes: 1})
		s.restore(to)
		s.prints(before, "scan", "", "", "--json")
	})
	t.Run("credentials", func(t *testing.T) {
		list := []string{"backup", "list", "s3://backups/empty" + options}
		newShell(t, "AWS_SECRET_ACCESS_KEY=wrong").fails(1, "signature", list...)
		none := newShell(t, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=")
		none.fails(1, "no credentials", list...)
		must(t, os.WriteFile(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", s3Key, s3Secret), 0o600))
		none.fails(1, "holds no files", list...)
	})
}

func s3KeepsABucketsPromises(t *testing.T, name string) {
	b, err := place.Open(name)
	must(t, err)
	ctx, p := t.Context(), make([]byte, 3)
	create := func(name, text string) error {
		return b.Create(ctx, name, func(w io.Writer) error { _, err := io.WriteString(w, text); return err })
	}
	must(t, errors.Join(create("a-1", "hello"), create("a-2@%3A", ""), create("b", "x"), b.Delete(ctx, "b")))
	_, missing := b.Size(ctx, "b")
	for i, c := range [][2]error{
		{create("a-1", "other"), fs.ErrExist}, {missing, fs.ErrNotExist}, {b.ReadAt(ctx, "b", p, 0), fs.ErrNotExist},
		{b.ReadAt(ctx, "a-1", p, 3), io.ErrUnexpectedEOF}, {b.ReadAt(ctx, "a-1", p, 9), io.ErrUnexpectedEOF}, {b.ReadAt(ctx, "a-1", p, 1), nil},
	} {
		if !errors.Is(c[0], c[1]) {
			t.Errorf("case %d gives %v, not %v", i, c[0], c[1])
		}
	}
	if names, err := b.List(ctx, "a-"); err != nil || string(p) != "ell" || !slices.Equal(names, []string{"a-1", "a-2@%3A"}) {
		t.Error(names, string(p), err)
	}
}
