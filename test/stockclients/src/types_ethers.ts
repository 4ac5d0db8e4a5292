// Stock ethers signs no envelope. It calls each reserved address with type 2, and reads blocks that hold envelopes.
import assert from "node:assert/strict";
import { Contract, encodeBytes32String, type EventLog, JsonRpcProvider, Wallet, ZeroAddress } from "ethers";
import { rpcUrl } from "./environment.js";
import { authorityAddress, authorityKey, getUnixTime, holdsAddress, runCases, signatures, takeKey } from "./functions.js";

const provider = new JsonRpcProvider(rpcUrl, undefined, { cacheTimeout: -1 });
const abi = [
  ...signatures,
  "function decimals() view returns (uint8)",
  "function balanceOf(address) view returns (uint256)",
  "function transfer(address to, uint256 amount) returns (bool)",
  "function supportsInterface(bytes4) view returns (bool)",
  "event Transfer(address indexed from, address indexed to, uint256 amount)",
];
const takeWallet = () => new Wallet(takeKey(), provider);

await runCases({
  async "an asset, a hold and a freeze"() {
    const authority = new Contract(authorityAddress, abi, new Wallet(authorityKey, provider));
    const [issuer, payee] = [takeWallet(), takeWallet()];
    const creation = await (await authority.createAsset("Test euro", "EUR", 2, issuer)).wait();
    const asset = new Contract((creation.logs[0] as EventLog).args.asset, abi, issuer);
    await asset.mint(issuer, 1000n);
    await asset.burn(100n);
    await asset.transfer(payee, 10n);
    const id = encodeBytes32String("order 7");
    await new Contract(holdsAddress, abi, issuer).authorize(id, payee, asset, 50n, getUnixTime() + 600);
    const capture = await (await new Contract(holdsAddress, abi, payee).capture(issuer, id, 20n)).wait();
    assert.deepEqual([await asset.decimals(), await asset.balanceOf(issuer), await asset.balanceOf(payee)], [2n, 870n, 30n]);
    const received = await asset.queryFilter(asset.filters.Transfer(null, payee), creation.blockNumber, capture.blockNumber);
    assert.deepEqual(received.map((event) => (event as EventLog).args.amount), [10n, 20n]);
    assert.equal(((await asset.queryFilter(asset.filters.Transfer(ZeroAddress)))[0] as EventLog).args.amount, 1000n);

    // MetaMask adds a token only if this call fails or gives false.
    await assert.rejects(asset.supportsInterface("0x80ac58cd"), { code: "CALL_EXCEPTION" });
    await authority.freeze(payee);
    await assert.rejects(asset.transfer(payee, 1n), (error: { reason: string }) => /^account is frozen/.test(error.reason));
  },

  async "blocks with envelopes"() {
    // The other script sends them meanwhile. The last ones have passkeys, and the chain's own expire a hold.
    const seen = new Set<string>();
    for (let number = await provider.getBlockNumber() - 3; !seen.has(holdsAddress); ) {
      const block = await provider.getBlock(Math.max(0, number), true);
      number += block ? 1 : 0;
      for (const transaction of block?.prefetchedTransactions ?? []) {
        assert.equal((await provider.getTransactionReceipt(transaction.hash))?.type, transaction.type);
        seen.add(String(transaction.type)).add(transaction.from.toLowerCase());
      }
    }
    assert.ok(seen.has(String(0x76)));
  },
});
