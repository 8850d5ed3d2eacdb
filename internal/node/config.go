package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/settings"
)

// Config is the command line of "seam start".
type Config struct {
	// Dir is the data folder. It is created if need be.
	Dir string
	// Listen is where peers and clients connect. Port 0 picks a free one.
	Listen string
	// Advertise is the address that others dial. It defaults to Listen, with the
	// host's name in place of a wildcard.
	Advertise string
	// HTTP is where metrics, health and the console are served, if anywhere.
	HTTP string
	// Join lists nodes of the cluster, and may include this one.
	Join []string
	// Machine defaults to the host's name.
	Machine, Zone string

	// Exactly one of CertsDir and Insecure must be set.
	CertsDir string
	Insecure bool

	// WitnessDir is a folder in memory, such as /dev/shm, that lets a restarted
	// store prove that its disk is current (R19). If empty, it never can.
	WitnessDir string
	// Settings default to settings.Default().
	Settings settings.Settings
	// Workers is the number of the store's loops; 0 suits the machine.
	Workers int
	// Version is reported by the metrics and the etcd API.
	Version string
	// FS holds Dir. It defaults to the real disk.
	FS vfs.FS
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// maxLabel bounds the names that every node gossips about itself.
const maxLabel = 255

// complete checks c and fills in its defaults.
func (c *Config) complete() error {
	switch {
	case c.Dir == "":
		return errors.New("a data folder is required: use --data DIR")
	case c.CertsDir == "" && !c.Insecure:
		return errors.New(`choose --certs DIR (make them with "seam certs"), or --insecure to run without encryption or authentication`)
	case c.CertsDir != "" && c.Insecure:
		return errors.New("--certs and --insecure exclude each other")
	case max(len(c.Machine), len(c.Zone), len(c.Advertise)) > maxLabel:
		return fmt.Errorf("--machine, --zone and --advertise may have %d bytes at most", maxLabel)
	}
	if _, _, err := net.SplitHostPort(c.Listen); err != nil {
		return fmt.Errorf("--listen %q is not HOST:PORT", c.Listen)
	}
	if c.Advertise != "" && !dialable(c.Advertise) {
		return fmt.Errorf("--advertise %q is not a HOST:PORT that others can dial", c.Advertise)
	}
	for _, addr := range c.Join {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("--join %q is not HOST:PORT", addr)
		}
	}
	if c.Machine == "" {
		c.Machine = hostname()
	}
	if c.Settings == (settings.Settings{}) {
		c.Settings = settings.Default()
	}
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Logger == nil {
		c.Logger = slog.Default()
	}
	return nil
}

func dialable(addr string) bool {
	host, port, err := net.SplitHostPort(addr)
	n, _ := strconv.ParseUint(port, 10, 16)
	return err == nil && n != 0 && !wildcard(host) && !strings.Contains(host, "/")
}

func wildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func hostname() string {
	if name, err := os.Hostname(); err == nil {
		return name
	}
	return "localhost"
}

// reachableAt returns the address at which others reach a listener that was
// asked for as listen, if this machine goes by the name host.
func reachableAt(listen string, bound net.Addr, host string) string {
	if h, _, _ := net.SplitHostPort(listen); !wildcard(h) {
		host = h
	}
	_, port, _ := net.SplitHostPort(bound.String())
	return net.JoinHostPort(host, port)
}

// TuneRuntime fits Go's garbage collector to node.memory. It affects the whole
// process, so only a process that is one node should call it. GOMEMLIMIT and
// GOGC in the environment take precedence.
func TuneRuntime(s settings.Settings) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(s.NodeMemory / 2)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}
