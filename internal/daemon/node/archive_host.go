package node

import "bunting.example/wqkv/internal/core/filesync"

// StartArchiveJob implements engine.Host. The engine starts no job while Options.Archive.TailBytes is 0.
func (l *eventLoop) StartArchiveJob(*filesync.Job) {}

// FetchArchiveFile implements engine.Host.
func (l *eventLoop) FetchArchiveFile(*filesync.Fetch) {}
