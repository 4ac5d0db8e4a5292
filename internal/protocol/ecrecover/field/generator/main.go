// Command generator writes the vector kernels of package field into the working directory.
//
// For each formula it builds straight-line code (build.go), assigns registers (allocate.go), proves the result
// (prove.go) and prints it (print.go). It writes nothing if a proof fails.
package main

import (
	"fmt"
	"log"
	"os"
)

// generateFiles returns the contents of the generated files by name.
func generateFiles() (map[string][]byte, error) {
	var kernels []kernel
	for _, formula := range formulas {
		instructions := allocateRegisters(buildInstructions(formula))
		if err := proveKernel(formula, instructions, maxLimb); err != nil {
			return nil, fmt.Errorf("kernel %s: %w", formula.name, err)
		}
		kernels = append(kernels, kernel{formula, instructions})
	}
	return printFiles(kernels)
}

func main() {
	files, err := generateFiles()
	if err != nil {
		log.Fatal(err)
	}
	for name, contents := range files {
		if err := os.WriteFile(name, contents, 0o644); err != nil {
			log.Fatal(err)
		}
	}
}
