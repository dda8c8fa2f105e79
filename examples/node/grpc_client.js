// Payments over gRPC with the stock @grpc/grpc-js library.
//
// Usage: npm ci && node grpc_client.js KEY [TARGET]

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import grpc from "@grpc/grpc-js";

import { DEFAULT_TARGET, KV, KVStream, openChannel } from "./channel.js";

const CALL_TIMEOUT_MS = 3000;
const RESOLVE_TIMEOUT_MS = 60_000;
const PERMANENT_CODES = [grpc.status.INVALID_ARGUMENT, grpc.status.PERMISSION_DENIED, grpc.status.UNAUTHENTICATED];

/** The write may have been applied. Keep its idempotency key, and resolve or resend it later. */
class UnsettledError extends Error {}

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
