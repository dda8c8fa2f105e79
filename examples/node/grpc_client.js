// Payments over gRPC with the stock @grpc/grpc-js library.
//
// Usage: npm ci && node grpc_client.js KEY [TARGET]

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import grpc from "@grpc/grpc-js";

import { DEFAULT_TARGET, KV, KVStream, backOff, openChannel } from "./channel.js";

const CALL_TIMEOUT_MS = 3000;
const RESOLVE_TIMEOUT_MS = 60_000;
const UPDATE_TIMEOUT_MS = 30_000;
const PERMANENT_CODES = [grpc.status.INVALID_ARGUMENT, grpc.status.PERMISSION_DENIED, grpc.status.UNAUTHENTICATED];

/** The write may have been applied. Keep its idempotency key, and resolve or resend it later. */
class UnsettledError extends Error {}

function buildCallArguments() {
  return [new grpc.Metadata({ waitForReady: true }), { deadline: Date.now() + CALL_TIMEOUT_MS }];
}

function callMethod(kv, method, request) {
  return promisify(kv[method]).call(kv, request, ...buildCallArguments());
}

/** A real service stores both fields with the payment, before the first send. */
function createIdentity() {
  return { idempotencyKey: randomUUID(), firstSentAt: { seconds: Math.floor(Date.now() / 1000) } };
}

/**
 * Returns the response of method or of Resolve. Whatever fails, it is true, or UnsettledError or FAILED_PRECONDITION is thrown.
 * A repeat passes the first send's firstSentAt: with a later one, Resolve would cancel an applied write that it has forgotten.
 */
async function sendWrite(kv, method, fields, { idempotencyKey, firstSentAt }) {
  const request = { ...fields, idempotency_key: idempotencyKey, first_sent_at: firstSentAt };
  try {
    return await callMethod(kv, method, request);
  } catch (error) {
    // FAILED_PRECONDITION means that the idempotency key names another write, whose outcome is not this one's.
    if (error.code === grpc.status.FAILED_PRECONDITION) throw error;
    // No other code settles the write: it describes only the last of the library's attempts.
    return settleWrite(kv, method, request);
  }
}

/** Replaces the value of key with computeValue(value). Returns false if no attempt was applied until the timeout. */
async function update(kv, key, computeValue) {
  const deadline = performance.now() + UPDATE_TIMEOUT_MS;
  for (let conflictCount = 0; performance.now() < deadline; await backOff(conflictCount++)) {
    const { value, version } = await callMethod(kv, "Get", { key });
    const fields = { key, binary_value: computeValue(value), expected_version: version };
    if ((await sendWrite(kv, "Put", fields, createIdentity())).applied) return true;
  }
  return false;
}

/** Returns the write's first outcome. If it has none, this cancels it for good. */
async function settleWrite(kv, method, request) {
  for (const deadline = performance.now() + RESOLVE_TIMEOUT_MS; performance.now() < deadline; await sleep(200)) {
    try {
      const response = await callMethod(kv, "Resolve", { [method.toLowerCase()]: request });
      if (response.outcome === "expired") break;
      if (response.outcome !== "pending") return response;
    } catch (error) {
      if (error.code === grpc.status.FAILED_PRECONDITION) throw error;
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
  const deposit = createIdentity();
  for (const [name, delta, identity] of [["deposit", "100", deposit], ["repeat", "100", deposit], ["overdraft", "-101", createIdentity()]]) {
    const { applied, balance, reason } = await sendWrite(kv, "Add", { key, delta, create: true }, identity);
    console.log(applied ? `${name}: applied, balance ${balance}` : `${name}: not applied, ${reason}`);
  }
  const updates = await Promise.all(Array.from({ length: 8 }, () => update(kv, `${key}/marks`, (value) => Buffer.from(`${value}x`))));
  console.log("updates:", updates.filter(Boolean).length);
  console.log("values:", ...(await readValues(streams, [key, `${key}/missing`, `${key}/marks`])));
  channel.close();
}

if (process.argv.length < 3) {
  console.error("usage: node grpc_client.js KEY [TARGET]");
  process.exit(2);
}
await runExample(process.argv[2], process.argv[3] ?? DEFAULT_TARGET);
