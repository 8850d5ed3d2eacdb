package chaos

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// The parts of Linux's sock_diag(7) that are needed to ask about one socket.
const sockDiagByFamily = 20

type socketID struct {
	LocalPort, RemotePort [2]byte
	Local, Remote         [16]byte
	Interface             uint32
	Cookie                [2]uint32
}

type diagRequest struct {
	Header           syscall.NlMsghdr
	Family, Protocol uint8
	_                [2]byte
	States           uint32
	ID               socketID
}

type diagReply struct {
	Header syscall.NlMsghdr
	_      [4]byte
	ID     socketID
	_      [4]uint32
	Inode  uint32
}

// socketOf returns the inode of the socket at the local end of a TCP connection.
// It asks for that one alone, as /proc/net/tcp lists all of the machine's.
func socketOf(local, remote netip.AddrPort) (inode uint32, err error) {
	fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return 0, err
	}
	defer syscall.Close(fd)
	const anything = ^uint32(0)
	request := diagRequest{Family: syscall.AF_INET, Protocol: syscall.IPPROTO_TCP, States: anything}
	request.Header = syscall.NlMsghdr{Len: uint32(binary.Size(request)), Type: sockDiagByFamily, Flags: syscall.NLM_F_REQUEST}
	request.ID.Cookie = [2]uint32{anything, anything}
	binary.BigEndian.PutUint16(request.ID.LocalPort[:], local.Port())
	binary.BigEndian.PutUint16(request.ID.RemotePort[:], remote.Port())
	copy(request.ID.Local[:], local.Addr().Unmap().AsSlice())
	copy(request.ID.Remote[:], remote.Addr().Unmap().AsSlice())
	buf := make([]byte, 1024)
	size, err := binary.Encode(buf, binary.NativeEndian, request)
	if err == nil {
		_, err = syscall.Write(fd, buf[:size])
	}
	if err == nil {
		size, err = syscall.Read(fd, buf)
	}
	if err != nil {
		return 0, err
	}
	var reply diagReply
	if _, err := binary.Decode(buf[:size], binary.NativeEndian, &reply); err != nil || reply.Header.Type != sockDiagByFamily || reply.Inode == 0 {
		return 0, fmt.Errorf("the kernel knows no open socket from %v to %v", local, remote)
	}
	return reply.Inode, nil
}

// socketsOf returns the inodes of a process's open sockets.
func socketsOf(pid int) (inodes []uint32) {
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		target, _ := os.Readlink(dir + f.Name())
		if digits, ok := strings.CutPrefix(target, "socket:["); ok {
			inode, _ := strconv.ParseUint(strings.TrimSuffix(digits, "]"), 10, 32)
			inodes = append(inodes, uint32(inode))
		}
	}
	return inodes
}
