// A login service on a stock JWT library. It prints a new public key and a token for each algorithm.
import { exportSPKI, generateKeyPair, SignJWT } from "jose";

const [genesisHash, address] = process.argv.slice(2);

async function issueToken(alg: string): Promise<{ publicKey: string; token: string }> {
  const { publicKey, privateKey } = await generateKeyPair(alg);
  const token = await new SignJWT({ addresses: [address] })
    .setProtectedHeader({ alg, kid: "ignored" })
    .setSubject("customer 17")
    .setIssuedAt()
    .setAudience(genesisHash)
    .setExpirationTime("15m")
    .sign(privateKey);
  return { publicKey: await exportSPKI(publicKey), token };
}

console.log(JSON.stringify(await Promise.all(["ES256", "EdDSA", "RS256"].map(issueToken))));
