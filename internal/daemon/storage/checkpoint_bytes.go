package storage

import "io"

// ReadCheckpointBytes returns the whole content of a small checkpoint, or nil and an error.
func ReadCheckpointBytes(store Store, id uint64) (content []byte, err error) {
	if _, err = store.ReadCheckpoint(id, func(input io.Reader) (err error) {
		content, err = io.ReadAll(input)
		return err
	}); err != nil {
		return nil, err
	}
	return content, nil
}
