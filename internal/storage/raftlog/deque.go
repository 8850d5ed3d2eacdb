package raftlog

// deque is a slice that is appended to at the back and cut at both ends. It
// reuses its memory while in steady use, and gives it back when it drains.
type deque[T any] struct {
	buf  []T
	head int
}

func (d *deque[T]) all() []T { return d.buf[d.head:] }
func (d *deque[T]) len() int { return len(d.buf) - d.head }
func (d *deque[T]) push(v T) { d.buf = append(d.buf, v) }

func (d *deque[T]) dropBack(n int) {
	clear(d.buf[len(d.buf)-n:])
	d.buf = d.buf[:len(d.buf)-n]
}

func (d *deque[T]) dropFront(n int) {
	clear(d.all()[:n])
	d.head += n
	rest := d.all()
	if d.head < len(rest) {
		return
	}
	needed := len(rest)
	if needed > 0 { // it will grow as far again
		needed = len(d.buf)
	}
	if cap(d.buf) > 64+8*needed {
		d.buf = append([]T(nil), rest...)
	} else {
		d.buf = d.buf[:copy(d.buf, rest)]
		clear(rest)
	}
	d.head = 0
}
