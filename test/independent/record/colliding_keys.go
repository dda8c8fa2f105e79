package record

// MaxCollidingKeys is the documented limit of the keys with one hash.
const MaxCollidingKeys = 8

// BuildCollidingKey returns one of 16 keys with the same routing hash, by an index from 0.
// XXH3 sums one product for each 16-byte block of a 64-byte key, and the two blocks of each pair have equal products.
func BuildCollidingKey(index int) (key string) {
	for bit, blocks := range [][2]string{
		{"xmni1r0tMtC3k5iK", "DBnLP7hil3e17L7N"}, {"kg7b2OCzO8MNfeRe", "AIxA285zRusBcPla"},
		{"xY9NZCU1ImnKZulC", "dNazOSLEpDn9m4BB"}, {"Ne3tMnjwF0vMzRUg", "wHYn8NZl2Ob42gGn"},
	} {
		key += blocks[index>>(3-bit)&1]
	}
	return key
}
