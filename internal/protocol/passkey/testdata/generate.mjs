// Prints viem.json. Run it with the viem of test/stockclients:
//   cd test/stockclients && node --input-type=module <../../internal/protocol/passkey/testdata/generate.mjs
import { keccak256, toHex } from 'viem';
import { Account, WebCryptoP256 } from 'viem/tempo';

const vectors = [];
for (let index = 0; index < 3; index++) {
  const privateKey = keccak256(toHex(`key ${index}`));
  const digest = keccak256(toHex(`digest ${index}`));
  const accounts = {
    p256: Account.fromP256(privateKey),
    webCrypto: Account.fromWebCryptoP256(await WebCryptoP256.createKeyPair()),
    webAuthn: Account.fromHeadlessWebAuthn(privateKey, { rpId: 'example.com', origin: 'https://example.com' }),
  };
  for (const [name, account] of Object.entries(accounts)) {
    const signature = await account.sign({ hash: digest });
    vectors.push({ name: `${name} ${index}`, digest, address: account.address, signature });
  }
}
console.log(JSON.stringify(vectors, null, 2));
