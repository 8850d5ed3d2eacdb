package chaos

import (
	"bufio"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
)

// A proxy learns who is calling by looking the connection up in Linux's /proc.
const socketTable = "/proc/net/tcp"

// CanPartition reports whether this system lets the proxies tell nodes apart.
func CanPartition() bool {
	_, err := os.Stat(socketTable)
	return err == nil
}

// socketOf names the socket at the local end of a loopback connection as a
// process's list of open files does. It returns "" if the socket is gone.
func socketOf(local, remote netip.AddrPort) string {
	// The table is not read atomically, so one pass may miss a line.
	for range 3 {
		if inode := findSocket(local.Port(), remote.Port()); inode != "" {
			return "socket:[" + inode + "]"
		}
	}
	return ""
}

func findSocket(localPort, remotePort uint16) (inode string) {
	table, err := os.Open(socketTable)
	if err != nil {
		return ""
	}
	defer table.Close()
	const established = "01"
	local, remote := fmt.Sprintf(":%04X", localPort), fmt.Sprintf(":%04X", remotePort)
	for lines := bufio.NewScanner(table); lines.Scan(); {
		if !strings.Contains(lines.Text(), local) {
			continue
		}
		f := strings.Fields(lines.Text())
		if len(f) > 9 && strings.HasSuffix(f[1], local) && strings.HasSuffix(f[2], remote) && f[3] == established {
			return f[9]
		}
	}
	return ""
}

func holdsSocket(pid int, socket string) bool {
	dir := fmt.Sprintf("/proc/%d/fd", pid)
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		if target, _ := os.Readlink(filepath.Join(dir, f.Name())); target == socket {
			return true
		}
	}
	return false
}
