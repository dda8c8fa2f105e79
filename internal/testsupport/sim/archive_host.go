package sim

import "bunting.example/wqkv/internal/core/filesync"

// StartArchiveJob implements engine.Host. The engine starts no job while Options.Archive.TailBytes is 0.
func (p *process) StartArchiveJob(*filesync.Job) {}

// FetchArchiveFile implements engine.Host.
func (p *process) FetchArchiveFile(*filesync.Fetch) {}
