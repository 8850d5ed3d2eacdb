package chaos

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// Linux has one wall clock for all processes, and Go reads it without a library
// call that could be replaced. So a node whose clock can jump is built with one
// line added to time.Now, which adds the seconds that it finds in a mapped file.
const (
	// skewVariable names that file. Only such a build reads it, so no real node's clock can be moved by it. The storms set it
	// to test journal/decisions/clocks.md.
	skewVariable = "SEAM_CHAOS_SKEW"

	readsClock = "\tsec, nsec, mono := runtimeNow()\n"
	skewSource = `package time

import (
	"syscall"
	"unsafe"
)

var skew = func() *int64 {
	path, _ := syscall.Getenv("` + skewVariable + `")
	fd, err := syscall.Open(path, syscall.O_RDWR|syscall.O_CREAT, 0o600)
	if err != nil || syscall.Ftruncate(fd, 8) != nil {
		return new(int64)
	}
	mapped, _ := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	return (*int64)(unsafe.Pointer(&mapped[0]))
}()
`
)

func buildWithSkew(ctx context.Context, dir string) (program string, err error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", err
	}
	pkg := filepath.Join(strings.TrimSpace(string(root)), "src", "time")
	source, err := os.ReadFile(filepath.Join(pkg, "time.go"))
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for name, text := range map[string]string{"time.go": strings.Replace(string(source), readsClock, readsClock+"\tsec += *skew\n", 1), "skew.go": skewSource} {
		replace[filepath.Join(pkg, name)] = filepath.Join(dir, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "seam")
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // strings always encode
	if err := errors.Join(err, os.WriteFile(overlay, text, 0o644)); err != nil {
		return "", err
	}
	return program, command(ctx, "go", "build", "-pgo=off", "-overlay", overlay, "-o", program, "github.com/seamkv/seam/cmd/seam")
}

func command(ctx context.Context, name string, args ...string) error {
	if out, err := exec.CommandContext(ctx, name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}

func skewFile(n *local.Node) string { return n.Dir + ".skew" }

func setSkew(n *local.Node, skew time.Duration) error {
	file, err := os.OpenFile(skewFile(n), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(skew/time.Second)), file.Close())
}

// date returns the time by the node's own clock.
func (m *meter) date(ctx context.Context) (time.Time, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, m.url+"/healthz", nil)
	if err != nil {
		return time.Time{}, err
	}
	resp, err := m.web.RoundTrip(req)
	if err != nil {
		return time.Time{}, err
	}
	defer resp.Body.Close()
	return http.ParseTime(resp.Header.Get("Date"))
}
