// Sends the two new payments of its arguments while one producer is left, and fails unless each client reports -32005.
import assert from "node:assert/strict";
import { JsonRpcProvider } from "ethers";
import { type BaseError, type Hex, LimitExceededRpcError, createWalletClient, http } from "viem";

const [rpcUrl, ethersPayment, viemPayment] = process.argv.slice(2);

await Promise.all([
  assert.rejects(
    new JsonRpcProvider(rpcUrl).broadcastTransaction(ethersPayment),
    (error: { error?: { code: number }; payload?: { method: string } }) =>
      error.error?.code === -32005 && error.payload?.method === "eth_sendRawTransaction",
  ),
  assert.rejects(
    createWalletClient({ transport: http(rpcUrl) }).sendRawTransaction({ serializedTransaction: viemPayment as Hex }),
    (error: BaseError) => error.walk((cause) => cause instanceof LimitExceededRpcError) !== null,
  ),
]);
process.exit(0);
