// The package with every payment type, against a running devnet. The Go test in test/typescript runs it.
import assert from "node:assert/strict";
import {
  createWalletClient, encodeFunctionData, http, keccak256, type LocalAccount, parseEventLogs, publicActions, stringToHex,
} from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { Account } from "viem/tempo";

import {
  assetAbi, authorityAbi, authorityAddress, computeReceived, defineZanzibarChain, followPayments, holdsAbi, holdsAddress,
  parseGenesis, provePayment, sendPayment, verifyPayment,
} from "../src/index.js";

export async function usePaymentTypes(url: string, genesisText: string): Promise<string> {
  const genesis = parseGenesis(genesisText);
  const chain = defineZanzibarChain({ id: genesis.chainId, url });
  const connect = (account: LocalAccount) => createWalletClient({ account, chain, transport: http() }).extend(publicActions);
  const getDevnetAccount = (index: number) => privateKeyToAccount(keccak256(stringToHex(`zanzibar devnet wallet ${index}`)));
  const [authority, feePayer] = [connect(getDevnetAccount(0)), getDevnetAccount(5)];
  const buyer = connect(Account.fromHeadlessWebAuthn(generatePrivateKey(), { rpId: "pay.example", origin: "https://pay.example" }));
  const [seller, courier] = [privateKeyToAddress(generatePrivateKey()), privateKeyToAddress(generatePrivateKey())];

  const { logs } = await authority.writeContractSync({
    address: authorityAddress, abi: authorityAbi, functionName: "createAsset", nonceKey: 9n,
    args: ["Test dollar", "USD", 2, authority.account.address],
  });
  const { asset } = parseEventLogs({ abi: authorityAbi, logs, eventName: "AssetCreated" })[0]!.args;
  // The chain reads the second nonce of the key.
  await authority.writeContractSync({
    address: asset, abi: assetAbi, functionName: "mint", args: [buyer.account.address, 1100n], nonceKey: 9n,
  });

  const memo = stringToHex("order 7", { size: 32 });
  const expiresAt = BigInt(Math.floor(Date.now() / 1000) + 600);
  const calls = [
    { to: asset, data: encodeFunctionData({ abi: assetAbi, functionName: "transfer", args: [courier, 50n] }) },
    { to: asset, data: encodeFunctionData({ abi: assetAbi, functionName: "transferWithMemo", args: [seller, 950n, memo] }) },
    { to: holdsAddress, data: encodeFunctionData({ abi: holdsAbi, functionName: "authorize", args: [memo, courier, asset, 100n, expiresAt] }) },
  ] as const;
  const expected = { index: 1, from: buyer.account.address, to: seller, asset, value: 950n, memo };
  let isSent = false;
  for await (const event of followPayments({ urls: [url], addresses: [seller] })) {
    if (!isSent) {
      const receipt = await sendPayment(buyer, { calls, feePayer });
      assert.deepEqual([receipt.feePayer, receipt.transfers?.[1]], [feePayer.address, expected]);
      isSent = true;
    }
    if (event.type !== "payment") continue;
    assert.deepEqual([event.transfers, event.feePayer, event.value], [[expected], feePayer.address, 0n]);
    const payment = await provePayment(authority, genesis, event.hash);
    assert.deepEqual(await verifyPayment(genesis, JSON.stringify(payment.proof), "0x").then(({ transfers }) => transfers[1]), expected);
    assert.deepEqual([computeReceived(payment, seller, asset), computeReceived(payment, seller)], [950n, 0n]);
    if (event.status === "final") break;
  }

  const hold = await authority.readContract({ address: holdsAddress, abi: holdsAbi, functionName: "getHold", args: [buyer.account.address, memo] });
  assert.deepEqual(hold, [courier, asset, 100n, expiresAt]);
  await authority.writeContractSync({ address: authorityAddress, abi: authorityAbi, functionName: "freeze", args: [buyer.account.address] });
  await assert.rejects(sendPayment(buyer, { to: seller, value: 0n, feePayer }), /account is frozen/);
  return "used every payment type";
}
