import type { PaymentEvent, PaymentsEvent } from "./events.js";

/**
 * Holds the payments that a stream has yielded as preconfirmed or provisional, until they are final or void.
 * A gateway that never saw them can void only their position.
 */
export class UnsettledPayments {
  readonly #byPosition = new Map<bigint, PaymentEvent>();

  /** Returns, newest first, the payments that event cancels if it is the void of a position. */
  applyEvent(event: PaymentsEvent): PaymentEvent[] {
    if (event.type === "payment") {
      const position = encodePosition(event.blockNumber, event.transactionIndex);
      if (event.status === "final" || event.status === "void") this.#byPosition.delete(position);
      else this.#byPosition.set(position, { ...event, status: "void" });
    }
    if (event.type !== "void") return [];
    const start = encodePosition(event.blockNumber, event.firstIndex);
    const voided = [...this.#byPosition].filter(([position]) => position >= start).sort(([first], [second]) => Number(second - first));
    for (const [position] of voided) this.#byPosition.delete(position);
    return voided.map(([, payment]) => payment);
  }
}

function encodePosition(blockNumber: bigint, index: number): bigint {
  return (blockNumber << 32n) + BigInt(index);
}
