package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A message is its kind, a number and padding. An answer repeats its request.
const (
	messageSize = 200

	kindWrite, kindRead, kindAppend = 0, 1, 2
)

func appendMessage(to []byte, kind byte, number uint64) []byte {
	to = binary.BigEndian.AppendUint64(append(to, kind), number)
	return append(to, make([]byte, messageSize-9)...)
}

func numberOf(message []byte) uint64 { return binary.BigEndian.Uint64(message[1:]) }

// receive passes on the whole messages of each read, until the connection ends.
func receive(c net.Conn, take func(messages []byte)) error {
	r := bufio.NewReaderSize(c, 64<<10)
	for {
		if _, err := r.Peek(messageSize); err != nil {
			return err
		}
		messages, _ := r.Peek(r.Buffered() / messageSize * messageSize)
		take(messages)
		r.Discard(len(messages))
	}
}

// dial waits up to a minute for a server to start.
func dial(addr string, secure *tls.Config) (net.Conn, error) {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		c, err := net.Dial("tcp", addr)
		switch {
		case err == nil && secure != nil:
			secured := tls.Client(c, secure)
			return secured, secured.Handshake()
		case err == nil || time.Since(began) > time.Minute:
			return c, err
		}
	}
}

// A bareServer does only the networking and syncing that any replicated store must. It answers a read at once.
// It answers a write once that is on its own disk and on one follower's. It keeps no data and survives no fault.
type bareServer struct {
	followers []net.Conn
	toLog     chan struct{}

	mu       sync.Mutex
	unlogged []byte
	// owed is the last append of each leader among the unlogged.
	owed map[net.Conn]uint64
	// waiting is the writes after the first answered ones. logged and acknowledged count writes too.
	waiting                        []waitingWrite
	answered, logged, acknowledged uint64
}

type waitingWrite struct {
	from   net.Conn
	number uint64
}

func serveBare(addr, logPath string, followers []string) error {
	secure, err := bareTLS()
	if err != nil {
		return err
	}
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	if secure != nil {
		l = tls.NewListener(l, secure)
	}
	s := &bareServer{toLog: make(chan struct{}, 1), owed: map[net.Conn]uint64{}}
	failed := make(chan error)
	s.mu.Lock() // writes wait until the followers are connected
	go func() { failed <- s.log(logPath) }()
	go func() {
		for {
			c, err := l.Accept()
			if err != nil {
				failed <- err
				return
			}
			go s.serve(c)
		}
	}()
	for _, follower := range followers {
		c, err := dial(follower, secure)
		if err != nil {
			return err
		}
		s.followers = append(s.followers, c)
		go func() {
			failed <- receive(c, func(acks []byte) { s.advance(&s.acknowledged, numberOf(acks[len(acks)-messageSize:])) })
		}()
	}
	s.mu.Unlock()
	return <-failed
}

// serve ignores the errors of its writes, since whoever reads a broken connection reports it.
func (s *bareServer) serve(c net.Conn) {
	defer c.Close()
	var answers, appends []byte
	receive(c, func(messages []byte) {
		answers, appends = answers[:0], appends[:0]
		s.mu.Lock()
		for m := range slices.Chunk(messages, messageSize) {
			switch m[0] {
			case kindRead:
				answers = append(answers, m...)
				continue
			case kindWrite:
				s.waiting = append(s.waiting, waitingWrite{c, numberOf(m)})
				appends = appendMessage(appends, kindAppend, s.answered+uint64(len(s.waiting)))
			case kindAppend:
				s.owed[c] = numberOf(m)
			}
			s.unlogged = append(s.unlogged, m...)
			select {
			case s.toLog <- struct{}{}:
			default:
			}
		}
		if len(appends) > 0 {
			for _, follower := range s.followers {
				follower.Write(appends)
			}
		}
		s.mu.Unlock()
		if len(answers) > 0 {
			c.Write(answers)
		}
	})
}

// log syncs all that has gathered, again and again, in space that is already allocated.
func (s *bareServer) log(path string) error {
	const size = 16 << 20
	f, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(make([]byte, size))
	if err := errors.Join(err, f.Sync(), os.Remove(path)); err != nil {
		return err
	}
	var batch []byte
	owed := map[net.Conn]uint64{}
	for offset := int64(0); ; offset = (offset + int64(len(batch))) % size {
		<-s.toLog
		s.mu.Lock()
		batch, s.unlogged, owed, s.owed = s.unlogged, batch[:0], s.owed, owed
		through := s.answered + uint64(len(s.waiting))
		s.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		_, err := f.WriteAt(batch, offset)
		if err := errors.Join(err, f.SyncData()); err != nil {
			return err
		}
		for leader, number := range owed {
			leader.Write(appendMessage(nil, kindAppend, number))
		}
		clear(owed)
		s.advance(&s.logged, through)
	}
}

// advance raises one of the counts, and answers the writes that this commits.
func (s *bareServer) advance(count *uint64, to uint64) {
	s.mu.Lock()
	*count = max(*count, to)
	n := min(s.logged, s.acknowledged) - s.answered
	committed := s.waiting[:n]
	s.waiting, s.answered = s.waiting[n:], s.answered+n
	s.mu.Unlock()
	for _, w := range committed {
		w.from.Write(appendMessage(nil, kindWrite, w.number))
	}
}
