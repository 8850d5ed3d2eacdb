package raftlog

// Sync raises the Sequence, with a frame whose Stamp is taken after the call. As in Maintain, callbacks may run on its goroutine.
func (l *Log) Sync() error {
	stamp := l.opts.Stamp()
	l.enqueue(appendUvarints(nil, kindStamp, stamp.Store, stamp.Step))
	return l.flushOnce()
}
