// The token of a WebSocket, and the recognition of its refusal.
import { HandshakeError } from "./connection.js";

const statusUnauthorized = 401;
const probeTimeoutMilliseconds = 2000;

/** Returns a token that has not expired. If it throws, it is called again later. */
export type TokenSource = () => string | Promise<string>;

/** Reports that the token is missing, invalid or expired, or does not cover the addresses. */
export class UnauthorizedError extends Error {
  override readonly name = "UnauthorizedError";
}

/** Returns url with the query parameter token, because a browser's WebSocket cannot set a header. */
export async function addToken(url: string, token: string | TokenSource | undefined): Promise<string> {
  if (token === undefined) return url;
  const authorized = new URL(url);
  authorized.searchParams.set("token", typeof token === "string" ? token : await token());
  return authorized.href;
}

/** Reports whether error, from a connection to url, is a refusal for lack of rights. */
export async function isUnauthorized(error: unknown, url: string | undefined, signal: AbortSignal | undefined): Promise<boolean> {
  if (!(error instanceof HandshakeError) || url === undefined) return error instanceof UnauthorizedError;
  // The ws package of Node reports the status of a handshake. A browser hides it, so an HTTP request has to show it.
  if (error.message.includes(": ")) return error.message.endsWith(`: ${statusUnauthorized}`);
  const response = await fetch(url.replace(/^ws/, "http"), {
    method: "POST",
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method: "zanzibar_getStatus" }),
    signal: AbortSignal.any([AbortSignal.timeout(probeTimeoutMilliseconds), ...(signal ? [signal] : [])]),
  }).catch(() => undefined);
  return response?.status === statusUnauthorized;
}
