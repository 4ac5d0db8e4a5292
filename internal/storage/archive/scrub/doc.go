// Package scrub runs the checks of stored history, and reports its health.
//
// A pass runs one Check for each kind of file. A check reads from the disk, bypassing the page cache, and holds no
// lock of a writer while it reads or waits. It only takes corrupt data out of use; the owner of the files then
// replaces it like data that it never had. The age is reset only by a pass without an error.
// The background pass stores its position in a file, so a restart does not make it start over. See journal/scrub.md.
package scrub
