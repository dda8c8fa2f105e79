package kv

import "bunting.example/wqkv/internal/base/codec"

// keyedTombstone is that of a key with a secret. A restore finds the shard by keyHash.
type keyedTombstone struct{ keyHash, keyedHash uint64 }

const keyedTombstoneBytes = 16

func (t keyedTombstone) appendTo(dst []byte) []byte {
	return codec.AppendUint64(codec.AppendUint64(dst, t.keyHash), t.keyedHash)
}

func readKeyedTombstone(reader *codec.Reader) keyedTombstone {
	return keyedTombstone{reader.Uint64(), reader.Uint64()}
}

func (s *Store) addTombstone(key []byte, keyHash uint64) {
	if secret := s.secrets.findSecret(keyHash); secret == nil {
		s.tombstones.addHash(keyHash)
	} else {
		s.keyedTombstones.addHash(keyedTombstone{keyHash, secret.hashBytes(key)})
	}
}

func (s *Store) hasTombstone(key []byte, keyHash uint64) bool {
	secret := s.secrets.findSecret(keyHash)
	return s.tombstones.containsHash(keyHash) || secret != nil && s.keyedTombstones.containsHash(keyedTombstone{keyHash, secret.hashBytes(key)})
}
