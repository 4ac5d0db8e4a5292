// The events of the payments subscription. docs/reader-api.md specifies them.
import type { Address, Hash } from "viem";

import {
  createLiteralDecoder, createObjectDecoder, createQuantityDecoder, decodeBoolean, decodeChecksumAddress, decodeHash,
  decodeMemo, decodeString, decodeUint32, decodeUint64, isRecord,
} from "./decode.js";
import { decodeListedTransfers, describePlainTransfer, describeTransfers, type PaymentContent } from "./transfers.js";

/** A payment has a new status. The event is unsigned: call provePayment before you deliver. */
export interface PaymentEvent extends PaymentContent {
  type: "payment";
  cursor: string;
  hash: Hash;
  from: Address;
  /** Paid the fee. It is from, unless the payment has a sponsor. */
  feePayer: Address;
  /** "provisional" appears only if the URL has the path /provisional. */
  status: "preconfirmed" | "provisional" | "void" | "final";
  blockNumber: bigint;
  transactionIndex: number;
  /** The time of the payment's block, in seconds since 1970. Only a final event has it. */
  blockTimestamp?: bigint;
}

/** Every payment from this position on is unconfirmed until its next event. */
export interface VoidEvent {
  type: "void";
  cursor: string;
  blockNumber: bigint;
  firstIndex: number;
}

/** The gateway's state, which is ahead of the events while the reader catches up. */
export interface HeartbeatEvent {
  type: "heartbeat";
  /** It is undefined only before the first other event of a stream that started at fromBlock. */
  cursor: string | undefined;
  preconfirming: boolean;
  sealedHeight: bigint;
  finalHeight: bigint;
}

export type PaymentsEvent = PaymentEvent | VoidEvent | HeartbeatEvent;

const decodePayment = createObjectDecoder({
  cursor: decodeString, hash: decodeHash, from: decodeChecksumAddress,
  status: createLiteralDecoder("preconfirmed", "provisional", "void", "final"), blockNumber: decodeUint64, transactionIndex: decodeUint32,
});
const decodePlainTransfer = createObjectDecoder({
  from: decodeChecksumAddress, to: decodeChecksumAddress, value: createQuantityDecoder(256), memo: decodeMemo,
});
const decodeVoid = createObjectDecoder({ cursor: decodeString, blockNumber: decodeUint64, firstIndex: decodeUint32 });
const decodeHeartbeat = createObjectDecoder({ preconfirming: decodeBoolean, sealedHeight: decodeUint64, finalHeight: decodeUint64 });

/** Returns the event of a notification, or undefined for a type of a later version. previousCursor is that of the last event. */
export function decodeEvent(notification: unknown, previousCursor: string | undefined): PaymentsEvent | undefined {
  const event = isRecord(notification) && isRecord(notification.params) ? notification.params.result : undefined;
  if (!isRecord(event)) return undefined;
  switch (event.type) {
    case "payment":
      return {
        type: event.type, ...decodePayment(event, "event"),
        feePayer: decodeChecksumAddress(event.feePayer ?? event.from, "event.feePayer"),
        ...(event.transfers === undefined
          ? describePlainTransfer(decodePlainTransfer(event, "event"))
          : describeTransfers(decodeListedTransfers(event.transfers, "event.transfers"))),
        ...(event.blockTimestamp == null ? {} : { blockTimestamp: decodeUint64(event.blockTimestamp, "event.blockTimestamp") }),
      };
    case "void":
      return { type: event.type, ...decodeVoid(event, "event") };
    case "heartbeat":
      return { type: event.type, ...decodeHeartbeat(event, "event"), cursor: event.checkpoint ? decodeString(event.checkpoint, "event.checkpoint") : previousCursor };
    default:
      return undefined;
  }
}
