module bunting.example/wqkv

go 1.26
