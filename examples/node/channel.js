// What both examples share. With WQKV_TLS_CA, WQKV_TLS_CERT and WQKV_TLS_KEY set, the channel uses TLS.
//
// grpc-js does not implement the service config's healthCheckConfig. To avoid a slow node,
// make the target a `wqkv proxy`, or a load balancer that checks /readyz.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

export const DEFAULT_TARGET = "127.0.0.1:7390";

// A number cannot represent every int64, so balances and versions are strings.
const definitions = protoLoader.loadSync(["wqkv/v1/kv.proto", "wqkv/v1/stream.proto"], {
  includeDirs: [fileURLToPath(new URL("../../api", import.meta.url))], keepCase: true, longs: String, defaults: true, oneofs: true,
});
export const { KV, KVStream } = grpc.loadPackageDefinition(definitions).wqkv.v1;

export function openChannel(target) {
  const options = {
    "grpc.service_config": readFileSync(new URL("../service_config.json", import.meta.url), "utf8"),
    "grpc.max_receive_message_length": 65 << 20, // the largest BatchGet response
    // Without PINGs, a paused node's connection stays in use.
    "grpc.keepalive_time_ms": 4000,
    "grpc.keepalive_timeout_ms": 4000,
  };
  if (!process.env.WQKV_TLS_CA) {
    return new grpc.Channel(target, grpc.credentials.createInsecure(), options);
  }
  const files = ["WQKV_TLS_CA", "WQKV_TLS_KEY", "WQKV_TLS_CERT"].map((name) => readFileSync(process.env[name]));
  // A list of addresses is no host name, so verify the name that every node's certificate has.
  return new grpc.Channel(target, grpc.credentials.createSsl(...files), { ...options, "grpc.ssl_target_name_override": "node.wqkv.internal" });
}

/** Sleeps for a random time below a limit that doubles from 10 ms to 1 s, so that competing callers spread out. */
export function backOff(failureCount) {
  return sleep(Math.random() * Math.min(10 * 2 ** failureCount, 1000));
}
