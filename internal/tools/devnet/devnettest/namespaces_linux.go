package devnettest

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// namespaceVariable is set in the copy of a test program that runs in namespaces of its own.
const namespaceVariable = "ZANZIBAR_TEST_IN_NAMESPACE"

// IsInNamespaces reports whether RerunInNamespaces has started this process.
func IsInNamespaces() bool { return os.Getenv(namespaceVariable) != "" }

// RerunInNamespaces runs the top-level test t again in a new user namespace and those of cloneFlags, which needs no root.
// arguments are added to the command line of the test program.
func RerunInNamespaces(t *testing.T, cloneFlags uintptr, arguments ...string) {
	pattern := "^" + t.Name() + "$"
	if _, subtests, isFound := strings.Cut(flag.Lookup("test.run").Value.String(), "/"); isFound {
		pattern += "/" + subtests
	}
	command := exec.Command(os.Args[0], append([]string{"-test.run=" + pattern, "-test.v", "-test.timeout=5m"}, arguments...)...)
	command.Env = append(os.Environ(), namespaceVariable+"=1", executableVariable+"="+BuildExecutable(t))
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | cloneFlags,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		SkipUnlessRequired(t, "cannot create namespaces: %v", err)
	}
	t.Log("\n" + string(output))
	require.NoError(t, err)
}
