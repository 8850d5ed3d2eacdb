// Slowdisk makes a disk whose every read takes longer, as a cloud volume's does, on a
// kernel that lacks dm-delay. It shows an image through FUSE, for a loop device to use:
//
//	slowdisk -delay 1ms IMAGE FOLDER &
//	mount "$(losetup --find --show --direct-io=on FOLDER/disk)" DATA
//
// Nothing beneath the loop device is cached. It needs root, and runs until FOLDER is unmounted.
package main

import (
	"context"
	"flag"
	"log"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const maxRequest = 1 << 20

type disk struct {
	fs.Inode
	fd    int
	delay time.Duration
}

// buffers are aligned to pages, as direct I/O requires.
var buffers = sync.Pool{New: func() any { return new([maxRequest]byte) }}

func (d *disk) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	var stat syscall.Stat_t
	err := syscall.Fstat(d.fd, &stat)
	out.FromStat(&stat)
	out.SetTimeout(time.Hour)
	return fs.ToErrno(err)
}

func (d *disk) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES, 0
}

func (d *disk) Read(_ context.Context, _ fs.FileHandle, dest []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	buffer := buffers.Get().(*[maxRequest]byte)
	defer buffers.Put(buffer)
	for left := unix.NsecToTimespec(int64(d.delay)); unix.Nanosleep(&left, &left) == unix.EINTR; { // Go's timers are coarser
	}
	n, err := unix.Pread(d.fd, buffer[:len(dest)], offset)
	return fuse.ReadResultData(dest[:copy(dest, buffer[:max(n, 0)])]), fs.ToErrno(err)
}

func (d *disk) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	buffer := buffers.Get().(*[maxRequest]byte)
	defer buffers.Put(buffer)
	n, err := unix.Pwrite(d.fd, buffer[:copy(buffer[:], data)], offset)
	return uint32(max(n, 0)), fs.ToErrno(err)
}

func (d *disk) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	return fs.ToErrno(unix.Fdatasync(d.fd))
}

func main() {
	delay := flag.Duration("delay", time.Millisecond, "what is added to each read")
	if flag.Parse(); flag.NArg() != 2 {
		log.Fatal("usage: slowdisk [-delay 1ms] IMAGE FOLDER")
	}
	fd, err := unix.Open(flag.Arg(0), unix.O_RDWR|unix.O_DIRECT, 0)
	if err != nil {
		log.Fatal(err)
	}
	root := new(fs.Inode)
	server, err := fs.Mount(flag.Arg(1), root, &fs.Options{
		MountOptions: fuse.MountOptions{
			DirectMountStrict: true, DisableXAttrs: true, DisableSplice: true, MaxBackground: 256, MaxWrite: maxRequest,
			ExtraCapabilities: fuse.CAP_ASYNC_DIO, // or there would be one read at a time
		},
		OnAdd: func(ctx context.Context) {
			root.AddChild("disk", root.NewPersistentInode(ctx, &disk{fd: fd, delay: *delay}, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	server.Wait()
}
