// Package archiveapi defines how final history is read: the Reader interface, which a producer's own archive and the
// client of remote ones both implement, and the HTTP protocol between archiveclient and archiveserver.
//
// A failed read is either unavailable, which a retry may cure, or pruned, which is permanent. Neither is an absence.
package archiveapi
