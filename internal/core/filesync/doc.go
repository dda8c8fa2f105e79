// Package filesync keeps the archive files of a node's replicas in step with their catalogs. It does no I/O and reads
// no clock: disk work is a Job, and a copy from a peer is a Fetch.
package filesync
