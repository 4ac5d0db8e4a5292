// Reads the height from a node that marks it as stale, which neither client may take for an error.
import assert from "node:assert/strict";
import { JsonRpcProvider } from "ethers";
import { createPublicClient, http } from "viem";

const url = process.argv[2];
const heights = await Promise.all([
  new JsonRpcProvider(url).getBlockNumber(),
  createPublicClient({ transport: http(url) }).getBlockNumber(),
  createPublicClient({ transport: http(url, { batch: true }) }).getBlockNumber(),
]);
assert.ok(heights.every((height) => height > 0));
process.exit(0);
