package command

import _ "bunting.example/wqkv/internal/testsupport/rapidseed"
