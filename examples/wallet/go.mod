module bunting.example/wallet

go 1.26.0

require bunting.example/wqkv v0.0.0

require (
	github.com/FastFilter/xorfilter v0.5.1 // indirect
	github.com/gammazero/deque v1.3.0 // indirect
	github.com/google/uuid v1.6.0 // indirect
	github.com/zeebo/xxh3 v1.2.1 // indirect
	golang.org/x/sync v0.25.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
)

replace bunting.example/wqkv => ../..
