package history_test

import _ "bunting.example/wqkv/internal/testsupport/rapidseed"
