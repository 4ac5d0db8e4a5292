package socket

import "golang.org/x/sys/unix"

const peerClosedEvent = unix.POLLHUP

func getSendQueueBytes(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}
