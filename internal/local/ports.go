package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports come from below the kernel's ephemeral range, so that no outgoing
// connection takes one while its node is down. They come in blocks of three:
// two for the node, and a third that the parent listens on, as a lock against
// other local clusters that ends with the parent.
const (
	lowestPort = 12000
	portBlocks = 6000
	blockSize  = 3
)

// ports are a node's two ports: first, and the one after.
type ports struct {
	first int
	lock  net.Listener
}

func reservePorts() (ports, error) {
	for range 1000 {
		first := lowestPort + blockSize*rand.IntN(portBlocks)
		lock, err := net.Listen("tcp", loopback(first+2))
		if err != nil {
			continue
		}
		if p, err := fixedPorts(first); err == nil {
			p.lock = lock
			return p, nil
		}
		lock.Close()
	}
	return ports{}, errors.New("found no free ports")
}

func fixedPorts(first int) (ports, error) {
	for _, port := range []int{first, first + 1} {
		l, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return ports{}, fmt.Errorf("port %d is not free: %w", port, err)
		}
		l.Close()
	}
	return ports{first: first}, nil
}

func (p ports) release() {
	if p.lock != nil {
		p.lock.Close()
	}
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
