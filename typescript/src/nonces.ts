// The nonces that sendPayment takes from viem's nonceManager, which counts on although a payment has left a gap.
import type { Address, Client, NonceManager } from "viem";

/** The nonces without an outcome, by manager, and then by chain and address. */
const openNonces = new WeakMap<NonceManager, Map<string, Set<ManagedNonce>>>();

type Sequence = { address: Address; chainId: number };

/** A nonce from its consumption until close. */
export class ManagedNonce {
  readonly #key: string;
  readonly #sequences: Map<string, Set<ManagedNonce>>;
  readonly #open: Set<ManagedNonce>;

  static async consume(manager: NonceManager, client: Client, sequence: Sequence): Promise<ManagedNonce> {
    return new ManagedNonce(manager, sequence, await manager.consume({ ...sequence, client }));
  }

  private constructor(
    private readonly manager: NonceManager,
    private readonly sequence: Sequence,
    readonly value: number,
  ) {
    this.#key = `${sequence.chainId} ${sequence.address.toLowerCase()}`;
    this.#sequences = openNonces.get(manager) ?? new Map();
    this.#open = this.#sequences.get(this.#key) ?? new Set();
    openNonces.set(manager, this.#sequences.set(this.#key, this.#open.add(this)));
  }

  /** Reports whether another payment waits for this nonce. */
  hasSuccessor(): boolean {
    return [...this.#open].some(({ value }) => value > this.value);
  }

  /** Takes the nonce that the chain expects. If no payment has it, the next one gets it. */
  reportGap(expectedNonce: number): void {
    if (![...this.#open].some(({ value }) => value === expectedNonce)) this.manager.reset(this.sequence);
  }

  /** Makes the manager read the chain's nonce again, unless this one isUsed. */
  close(isUsed: boolean): void {
    if (!isUsed) this.manager.reset({ ...this.sequence, nonce: this.value });
    this.#open.delete(this);
    if (this.#open.size === 0) this.#sequences.delete(this.#key);
  }
}
