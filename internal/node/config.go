package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/storage/pacedelete"
)

// Config is the command line of "seam start".
type Config struct {
	// Dir is the data folder. It is created if need be.
	Dir string
	// LogDir is a folder for the Raft log, on another disk.
	//
	// It is empty by default, as most machines have one disk. Set it where there are two, so that the log's syncs
	// do not wait behind compactions. No gain was measured, for want of a second disk (journal/decisions/log-disk.md).
	LogDir string
	// Listen is where peers and clients connect. Port 0 picks a free one.
	Listen string
	// Advertise is the address that others dial. It defaults to Listen, with this
	// machine's name or IP address in place of a wildcard.
	Advertise string
	// HTTP is where metrics, health and the console are served, if anywhere.
	//
	// It is off by default, as it opens a second port. Set it on any node that is monitored. journal/decisions/strangers.md
	// says what a stranger can do at that port.
	HTTP string
	// Join lists nodes of the cluster, and may include this one.
	Join []string
	// Cluster, if set, is the ID of the only cluster that the node may be in.
	//
	// It keeps a wiped node from joining or founding another. It is off by default, as there is no ID before "seam init". Set
	// it on every node after that.
	Cluster string
	// Machine defaults to the host's name.
	//
	// A Zone spreads each range over zones, so that it can outlast the loss of one. There is none by default, as a node cannot
	// tell which machines fail together. Set it wherever there are several.
	Machine, Zone string

	// Exactly one of CertsDir and Insecure must be set.
	//
	// Neither is on by default, so that nobody runs unprotected by accident. CertsDir gains encryption, roles and
	// revocation (journal/decisions/access.md), and is for any cluster whose data matters. Insecure saves making certificates,
	// and is for trials. It gains no measured speed: in one run at 175,000 ops/s, the cost of TLS was lost in the
	// noise (journal/runs/earlier-figures.md, journal/runs/measurements.md).
	CertsDir string
	Insecure bool

	// SyncCounterDir is a folder in memory, such as /dev/shm, that lets a restarted
	// store prove that its disk is current (R19). If empty, it never can.
	//
	// It is empty here by default, as only the caller knows of such a folder. "seam start" gives /dev/shm where there
	// is one, and so should any other caller. A restart of the process then need not be recorded in every range, which
	// took 2.2 to 3.0 s for 8,001 ranges after a power cut (journal/decisions/returning-disks.md).
	SyncCounterDir string
	// Settings default to settings.Default().
	Settings settings.Settings
	// Workers is the number of the store's loops; 0 suits the machine.
	Workers int
	// Version is reported in the log and the metrics.
	Version string
	// FS holds Dir. It defaults to the real disk.
	FS vfs.FS
	// NewestVersion defaults to this build's. Tests raise it, to play a later build.
	NewestVersion version.Version
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// maxLabel bounds the names that every node gossips about itself.
const maxLabel = 255

// Validate says what is wrong with c in itself, whatever the machine.
func (c *Config) Validate() error {
	switch {
	case c.Dir == "":
		return errors.New("a data folder is required: use --data DIR")
	case c.CertsDir == "" && !c.Insecure:
		return errors.New(`choose --certs DIR (make them with "seam certs"), or --insecure to run without encryption or authentication`)
	case c.CertsDir != "" && c.Insecure:
		return errors.New("--certs and --insecure exclude each other")
	case max(len(c.Machine), len(c.Zone), len(c.Advertise)) > maxLabel:
		return fmt.Errorf("--machine, --zone and --advertise may have %d bytes at most", maxLabel)
	case !visible(c.Machine) || !visible(c.Zone):
		return fmt.Errorf("--machine %q or --zone %q has a character that does not show, and would count as another", c.Machine, c.Zone)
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
	return nil
}

func visible(label string) bool {
	return !strings.ContainsFunc(strings.TrimSpace(label), func(r rune) bool { return !unicode.IsPrint(r) })
}

// complete checks c and fills in its defaults.
func (c *Config) complete() error {
	if err := c.Validate(); err != nil {
		return err
	}
	c.Machine, c.Zone = strings.TrimSpace(c.Machine), strings.TrimSpace(c.Zone) // as from a file with Windows line ends
	if c.Machine == "" {
		c.Machine = hostname()
	}
	c.Machine, c.Zone = asText(c.Machine), asText(c.Zone)
	if c.Settings == (settings.Settings{}) {
		c.Settings = settings.Default()
	}
	if c.Workers == 0 {
		// They must keep up while a peer is away, and this node leads half as much again (journal/decisions/steady-tail.md).
		c.Workers = min(max(cores/2, cores-2, 1), 8)
	}
	if c.FS == nil {
		c.FS = pacedelete.New()
	}
	if c.Logger == nil {
		c.Logger = slog.Default()
	}
	return nil
}

// asText escapes a name that is not UTF-8, which no message to a client could carry.
func asText(name string) string {
	if utf8.ValidString(name) {
		return name
	}
	quoted := strconv.Quote(name)
	return quoted[1 : len(quoted)-1]
}

func dialable(addr string) bool {
	host, port, err := net.SplitHostPort(addr)
	n, _ := strconv.ParseUint(port, 10, 16)
	return err == nil && n != 0 && !wildcard(host) && !strings.Contains(host, "/") && utf8.ValidString(host)
}

func wildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func hostname() string {
	if name, err := os.Hostname(); err == nil {
		return name
	}
	return "localhost"
}

// ownHost guesses what others call this machine. The surest is the address from which
// it reaches the other nodes, but clients accept only a host that its certificate names.
func (n *Node) ownHost() string {
	name := hostname()
	if !resolves(name) {
		name = "localhost"
	}
	return chooseHost(name, outwardIP(n.cfg.Join), n.certs)
}

// chooseHost takes an ip that may be empty, and a source that is nil if insecure.
func chooseHost(name, ip string, source *certs.Source) string {
	if ip != "" && (source == nil || source.Names(ip) && !source.Names(name)) {
		return ip
	}
	return name
}

// outwardIP returns the address from which this machine reaches one of some others, or "".
func outwardIP(others []string) string {
	for _, addr := range others {
		conn, err := net.DialTimeout("udp", addr, time.Second) // it sends nothing
		if err != nil {
			continue
		}
		conn.Close()
		if ip := conn.LocalAddr().(*net.UDPAddr).IP; !ip.IsLoopback() {
			return ip.String()
		}
	}
	return ""
}

func resolves(host string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, err := net.DefaultResolver.LookupHost(ctx, host)
	return err == nil
}

// reachableAt returns the address of a listener that was asked for as listen,
// with the port that it got, and a host in place of any wildcard.
func reachableAt(listen string, bound net.Addr, ownHost func() string) string {
	host, _, _ := net.SplitHostPort(listen)
	if wildcard(host) {
		host = ownHost()
	}
	_, port, _ := net.SplitHostPort(bound.String())
	return net.JoinHostPort(host, port)
}

// versions are those that the node offers to run at.
func (c *Config) versions() membership.Versions {
	v := membership.Versions{Oldest: version.Oldest, Newest: cmp.Or(c.NewestVersion, version.Newest)}
	if most := c.Settings.NodeMaxVersion; most > 0 {
		v.Newest = max(v.Oldest, version.Version(min(int64(most), int64(v.Newest))))
	}
	return v
}
