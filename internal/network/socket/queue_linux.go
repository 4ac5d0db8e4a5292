package socket

import "golang.org/x/sys/unix"

func getSendQueueBytes(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
}
