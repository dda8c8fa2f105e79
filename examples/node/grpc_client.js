// Payments over gRPC with the stock @grpc/grpc-js library.
//
// Usage: npm ci && node grpc_client.js KEY [TARGET]
// With WQKV_TLS_CA, WQKV_TLS_CERT and WQKV_TLS_KEY set, it uses TLS.
//
// grpc-js does not implement the service config's healthCheckConfig. To avoid a slow node,
// make TARGET a `wqkv proxy`, or a load balancer that checks /readyz.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import grpc from "@grpc/grpc-js";
import protoLoader from "@grpc/proto-loader";

const DEFAULT_TARGET = "127.0.0.1:7390";
const CALL_TIMEOUT_MS = 3000;
const RESOLVE_TIMEOUT_MS = 60_000;
const PERMANENT_CODES = [grpc.status.INVALID_ARGUMENT, grpc.status.PERMISSION_DENIED, grpc.status.UNAUTHENTICATED];

// A number cannot represent every int64, so balances and versions are strings.
const definitions = protoLoader.loadSync(["wqkv/v1/kv.proto", "wqkv/v1/stream.proto"], {
  includeDirs: [fileURLToPath(new URL("../../api", import.meta.url))], keepCase: true, longs: String, defaults: true, oneofs: true,
});
const { KV, KVStream } = grpc.loadPackageDefinition(definitions).wqkv.v1;

/** The write may have been applied. Keep its idempotency key, and resolve or resend it later. */
class UnsettledError extends Error {}

function openChannel(target) {
  const options = {
    "grpc.service_config": readFileSync(new URL("../service_config.json", import.meta.url), "utf8"),
    "grpc.max_receive_message_length": 65 << 20, // the largest BatchGet response
  };
  if (!process.env.WQKV_TLS_CA) {
    return new grpc.Channel(target, grpc.credentials.createInsecure(), options);
  }
  const files = ["WQKV_TLS_CA", "WQKV_TLS_KEY", "WQKV_TLS_CERT"].map((name) => readFileSync(process.env[name]));
  // A list of addresses is no host name, so verify the name that every node's certificate has.
  return new grpc.Channel(target, grpc.credentials.createSsl(...files), { ...options, "grpc.ssl_target_name_override": "node.wqkv.internal" });
}

function buildCallArguments() {
  return [new grpc.Metadata({ waitForReady: true }), { deadline: Date.now() + CALL_TIMEOUT_MS }];
}

function callMethod(kv, method, request) {
  return promisify(kv[method]).call(kv, request, ...buildCallArguments());
}

/** Returns {applied, balance, reason}. Whatever fails, the result is true or UnsettledError is thrown. */
async function add(kv, key, delta, idempotencyKey) {
  const firstSentAt = { seconds: Math.floor(Date.now() / 1000) };
  try {
    return await callMethod(kv, "Add", { key, delta, create: true, idempotency_key: idempotencyKey });
  } catch (error) {
    // FAILED_PRECONDITION means that the idempotency key names another write, whose outcome is not this one's.
    if (error.code === grpc.status.FAILED_PRECONDITION) throw error;
    // No other code settles the write: it describes only the last of the library's attempts.
    return resolveWrite(kv, { key, idempotency_key: idempotencyKey, first_sent_at: firstSentAt });
  }
}

/** Returns the write's first outcome. If it has none, this cancels it for good. */
async function resolveWrite(kv, request) {
  for (const deadline = performance.now() + RESOLVE_TIMEOUT_MS; performance.now() < deadline; await sleep(200)) {
    try {
      const response = await callMethod(kv, "Resolve", request);
      if (response.outcome === "expired") break;
      if (response.outcome !== "pending") return response;
    } catch (error) {
      if (PERMANENT_CODES.includes(error.code)) throw new UnsettledError(`write ${request.idempotency_key}: ${error.details}`, { cause: error });
    }
  }
  throw new UnsettledError(`write ${request.idempotency_key} has no known outcome`);
}

/** Returns the values of keys, read through one stream. */
async function readValues(streams, keys) {
  const stream = streams.Execute(...buildCallArguments());
  stream.end({ operations: keys.map((key, id) => ({ id, get: { key } })) });
  const values = [];
  for await (const response of stream) {
    for (const result of response.results) {
      if (result.error) throw new Error(`read of ${keys[result.id]}: ${result.error.message}`);
      values[result.id] = result.get.found ? result.get.value.toString() : "none";
    }
  }
  return values;
}

async function runExample(key, target) {
  const channel = openChannel(target);
  const [kv, streams] = [KV, KVStream].map((Service) => new Service(target, null, { channelOverride: channel }));
  // A real service uses the payment's own ID, stored before the first send.
  const depositId = randomUUID();
  for (const [name, delta, paymentId] of [["deposit", "100", depositId], ["repeat", "100", depositId], ["overdraft", "-101", randomUUID()]]) {
    const { applied, balance, reason } = await add(kv, key, delta, paymentId);
    console.log(applied ? `${name}: applied, balance ${balance}` : `${name}: not applied, ${reason}`);
  }
  console.log("values:", ...(await readValues(streams, [key, `${key}/missing`])));
  channel.close();
}

if (process.argv.length < 3) {
  console.error("usage: node grpc_client.js KEY [TARGET]");
  process.exit(2);
}
await runExample(process.argv[2], process.argv[3] ?? DEFAULT_TARGET);
