// Package filesync keeps the outcome and history files of a node's replicas in step with their catalogs. It does no I/O
// and reads no clock: disk work is a Job, and a copy from a peer is a Fetch.
//
// A shard's leader has a coordinator, which turns a frozen tail or a merge step into a task. It publishes its tasks in
// an offer, and each member, the leader included, answers with a report. One member builds the task's file, the others
// fetch it, and the coordinator logs an AddFile once a write quorum has reported that it flushed the file.
// Each member also fetches the listed files that it lacks, and deletes those that no entry can list any more.
//
// Invariants:
//   - When an AddFile is proposed, a write quorum of the newest configuration has flushed its file.
//   - A member deletes a file only if a committed entry has superseded it, or no entry can add it on that member's word.
//   - A node without the replica deletes its files only after a write quorum of the members has had all files.
package filesync
