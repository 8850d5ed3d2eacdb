package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Free ports come from below the kernel's ephemeral range, so that no outgoing
// connection takes one while its node is down. A node has a block of them: two
// to use, and a third that the parent listens on, as a lock against other local
// clusters that ends with the parent.
const (
	lowestPort = 12000
	portBlocks = 2000
	blockSize  = 10
)

// ErrPortInUse means that a node's ports could not be had.
var ErrPortInUse = errors.New("a port is not free")

// ports are a node's two ports: first, and the one after.
type ports struct {
	first int
	lock  net.Listener
}

func freePorts() (p ports, err error) {
	for range 1000 {
		if p, err = reservePorts(lowestPort + blockSize*rand.IntN(portBlocks)); err == nil {
			break
		}
	}
	return p, err
}

func reservePorts(first int) (ports, error) {
	lock, err := net.Listen("tcp", loopback(first+2))
	if err != nil {
		return ports{}, fmt.Errorf("%w: %w", ErrPortInUse, err)
	}
	for _, port := range []int{first, first + 1} {
		l, err := net.Listen("tcp", loopback(port))
		if err != nil {
			lock.Close()
			return ports{}, fmt.Errorf("%w: %w", ErrPortInUse, err)
		}
		l.Close()
	}
	return ports{first, lock}, nil
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
