// Package migrate corrects the files of earlier releases while they are read, so that the rest of the code sees only
// what this release would have written. A cluster that was created at protocol version 5, and its backups, run none of it.
//
// Only a format that nothing writes any more belongs here. Until the raise to version 5, nodes still write and
// exchange the checkpoints and the maps of version 4, whose readers are therefore those of version 5.
package migrate
