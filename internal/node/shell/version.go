package shell

import (
	"runtime/debug"
)

// version is set by scripts/release with -ldflags "-X".
var version string

// GetVersion returns the release version, or else the module version of the program, or "(devel)".
func GetVersion() string {
	if version != "" {
		return version
	}
	if info, isPresent := debug.ReadBuildInfo(); isPresent && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
