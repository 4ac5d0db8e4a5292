// Package archivetest has the test fixtures of the archive's packages: a final chain, and servers of it.
package archivetest
