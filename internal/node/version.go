package node

import "runtime/debug"

// GetVersion returns the module version of the program, or "(devel)".
func GetVersion() string {
	if info, isPresent := debug.ReadBuildInfo(); isPresent && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
