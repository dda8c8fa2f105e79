package storage

import "errors"

// Open locks options.Directory and opens the store in it.
func Open(options Options) (Store, error) {
	return nil, errors.ErrUnsupported
}
