package bench

import "github.com/prometheus/procfs"

func describeHardware() string {
	modelName := "unknown model"
	if filesystem, err := procfs.NewDefaultFS(); err == nil {
		if processors, err := filesystem.CPUInfo(); err == nil && len(processors) > 0 {
			modelName = processors[0].ModelName
		}
	}
	return modelName
}
