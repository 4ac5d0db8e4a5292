package bench

import (
	"cmp"

	"golang.org/x/sys/unix"
)

func describeHardware() string {
	modelName, _ := unix.Sysctl("machdep.cpu.brand_string")
	return cmp.Or(modelName, "unknown model")
}
