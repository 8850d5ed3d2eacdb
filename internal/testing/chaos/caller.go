package chaos

import (
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// canPartition reports whether this system tells a proxy who is calling.
var canPartition = sync.OnceValue(func() bool {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return false
	}
	defer l.Close()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		return false
	}
	defer conn.Close()
	socket, err := socketOf(addrPort(conn.LocalAddr()), addrPort(conn.RemoteAddr()))
	return err == nil && slices.Contains(socketsOf(os.Getpid()), socket)
})

// socketOwners says which node held each socket. Taking one reads every node's open
// files, so all the streams that were accepted before it began share it:
// otherwise a burst of connections would slow the proxies into causing more.
type socketOwners struct {
	mu     sync.Mutex
	began  time.Time
	owners map[uint32]int
}

// identify returns the node at the other end of an accepted connection, or
// outside. The caller is not known if it has already closed its socket.
func (n *network) identify(conn net.Conn, accepted time.Time) (index int, known bool) {
	c := &n.socketOwners
	c.mu.Lock()
	if !c.began.After(accepted) {
		c.began, c.owners = time.Now(), map[uint32]int{}
		for _, p := range n.all() {
			for _, socket := range socketsOf(p.pid()) {
				c.owners[socket] = p.index
			}
		}
	}
	owners := c.owners
	c.mu.Unlock()
	socket, err := socketOf(addrPort(conn.RemoteAddr()), addrPort(conn.LocalAddr()))
	if index, ok := owners[socket]; ok {
		return index, true
	}
	return outside, err == nil || !canPartition()
}
