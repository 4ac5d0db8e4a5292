package socket

import "golang.org/x/sys/unix"

const peerClosedEvent = unix.POLLRDHUP

func getSendQueueBytes(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
}
