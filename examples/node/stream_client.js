// Many deposits through a stream, which survives a restart or pause of its server.
//
// Usage: npm ci && node stream_client.js KEY COUNT [TARGET]

import { randomUUID } from "node:crypto";

import grpc from "@grpc/grpc-js";

import { DEFAULT_TARGET, KVStream, backOff, openChannel } from "./channel.js";

const MAX_IN_FLIGHT = 2000;
const MAX_CONSECUTIVE_FAILURES = 30;
const RESPONSE_TIMEOUT_MS = 10_000; // twice the server's default timeout
const RETRYABLE_CODES = [grpc.status.UNAVAILABLE, grpc.status.RESOURCE_EXHAUSTED, grpc.status.UNKNOWN];

/** Sends the operations of queue on one stream. Those that get no outcome return to queue. Returns the error that ended the stream, if any. */
async function runStream(streams, queue, handleResult) {
  const stream = streams.Execute();
  const inFlight = new Map();
  const sendOperations = () => {
    if (stream.writableEnded) return;
    const operations = queue.splice(0, MAX_IN_FLIGHT - inFlight.size);
    for (const operation of operations) inFlight.set(operation.id, operation);
    if (operations.length > 0) stream.write({ operations });
    if (queue.length === 0) stream.end();
  };
  // A call over TLS can miss the reset of its connection, and then never ends by itself.
  const responseTimer = setTimeout(() => stream.cancel(), RESPONSE_TIMEOUT_MS);
  let [failure, drainRefusal, isDraining, hasOutcome] = [undefined, undefined, false, false];
  try {
    sendOperations();
    for await (const response of stream) {
      responseTimer.refresh();
      // grpc-js discards unread results when a stream ends with an error. Closing this side makes it end with OK.
      if ((isDraining ||= response.draining)) stream.end();
      for (const result of response.results) {
        if (isDraining && result.error?.reason === "UNAVAILABLE") {
          drainRefusal = new Error(result.error.message);
        } else if (RETRYABLE_CODES.includes(result.error?.code)) {
          failure = new Error(result.error.message);
          stream.end();
        } else {
          hasOutcome = true;
          inFlight.delete(result.id);
          handleResult(result);
        }
      }
      sendOperations();
    }
  } catch (error) {
    failure = error;
    stream.cancel();
  }
  clearTimeout(responseTimer);
  // Whatever the error, these may have been applied. Their idempotency keys make the resend safe.
  queue.push(...inFlight.values());
  // A draining server refuses what a busy caller sent before it read the notice. That is a failure only if the stream made no progress.
  return failure ?? (hasOutcome ? undefined : drainRefusal);
}

async function runExample(key, count, target) {
  const channel = openChannel(target);
  const streams = new KVStream(target, null, { channelOverride: channel });
  // A real service uses each payment's own ID and time, stored before the first send.
  const deposit = { key, delta: "1", create: true, first_sent_at: { seconds: Math.floor(Date.now() / 1000) } };
  const queue = Array.from({ length: count }, (_, id) => ({ id: String(id), add: { ...deposit, idempotency_key: randomUUID() } }));
  let [appliedCount, streamCount, failureCount, consecutiveFailureCount] = [0, 0, 0, 0];
  for (; queue.length > 0; streamCount++) {
    const failure = await runStream(streams, queue, (result) => {
      consecutiveFailureCount = 0;
      if (result.add?.applied) appliedCount++;
      else console.error(`deposit ${result.id}: ${result.add?.reason ?? result.error.message}`);
    });
    if (!failure) continue;
    console.error(`stream ${streamCount}: ${failure.message}`);
    failureCount++;
    if (++consecutiveFailureCount === MAX_CONSECUTIVE_FAILURES) throw new Error(`${queue.length} deposits have no known outcome`, { cause: failure });
    await backOff(consecutiveFailureCount);
  }
  console.log(`applied: ${appliedCount}, streams: ${streamCount}, failed streams: ${failureCount}`);
  channel.close();
}

if (!/^[0-9]+$/.test(process.argv[3])) {
  console.error("usage: node stream_client.js KEY COUNT [TARGET]");
  process.exit(2);
}
await runExample(process.argv[2], Number(process.argv[3]), process.argv[4] ?? DEFAULT_TARGET);
