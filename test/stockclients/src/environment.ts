// The settings that the Go test passes to a script, and the steps that both scripts share.
import assert from "node:assert/strict";

function getVariable(name: string): string {
  const value = process.env[name];
  assert.ok(value, `the environment variable ${name} is not set`);
  return value;
}

export const rpcUrl = getVariable("RPC_URL");
export const wsUrl = getVariable("WS_URL");
export const privateKey = getVariable("PRIVATE_KEY") as `0x${string}`;
export const isLogDown = getVariable("IS_LOG_DOWN") === "true";

/** Calls pay at least once and until standard input ends, and prints a line after each payment. */
export async function payUntilInputEnds(pay: () => Promise<string>): Promise<void> {
  let hasInputEnded = false;
  process.stdin.on("end", () => (hasInputEnded = true)).resume();
  do {
    console.log(await pay());
  } while (!hasInputEnded);
}

/** Collects the block numbers of a subscription. */
export class BlockRecorder {
  private readonly numbers: number[] = [];
  private notify = () => {};

  record(blockNumber: number): void {
    this.numbers.push(blockNumber);
    this.notify();
  }

  /** Waits for two blocks and for lastBlock, and checks that no block was skipped or repeated. */
  async checkThrough(lastBlock: number): Promise<void> {
    while (this.numbers.length < 2 || this.numbers.at(-1)! < lastBlock) {
      await new Promise<void>((resolve) => (this.notify = resolve));
    }
    assert.deepEqual(
      this.numbers,
      this.numbers.map((_, index) => this.numbers[0] + index),
    );
  }
}
