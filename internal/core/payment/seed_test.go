package payment_test

import _ "bunting.example/wqkv/internal/testsupport/rapidseed"
