// An overloaded node refuses a call with data.retryAfterMilliseconds. viem ignores that, and retries within 150 ms.
import { BaseError, type EIP1193RequestFn, RpcRequestError, type Transport } from "viem";

const maxRetryAfterMilliseconds = 10_000;
/** Equals the default retryCount of viem. */
const maxPauseCount = 3;

export function findRefusal(error: unknown): RpcRequestError | undefined {
  const refusal = error instanceof BaseError ? error.walk((cause) => cause instanceof RpcRequestError) : null;
  return refusal instanceof RpcRequestError ? refusal : undefined;
}

/** Returns the pause that an overloaded node asks for, or 0. */
export function getRetryAfterMilliseconds(error: unknown): number {
  const data = findRefusal(error)?.data as { retryAfterMilliseconds?: unknown } | null | undefined;
  const milliseconds = data?.retryAfterMilliseconds;
  return typeof milliseconds === "number" ? Math.min(Math.max(milliseconds, 0), maxRetryAfterMilliseconds) : 0;
}

/** Returns request, with the pauses that refusals ask for. After any other error, viem's own retries apply. */
export function addRetryAfter<Request extends EIP1193RequestFn<any>>(request: Request): Request {
  const requestWithPauses = async (...[call, options]: Parameters<EIP1193RequestFn>): Promise<unknown> => {
    // The caller retries by itself, as for a send.
    if (options?.retryCount === 0) return request(call, options);
    for (let pauseCount = 0; ; pauseCount++) {
      try {
        return await request(call, { ...options, retryCount: 0 });
      } catch (error) {
        const pauseMilliseconds = getRetryAfterMilliseconds(error);
        if (pauseMilliseconds === 0) return request(call, options);
        if (pauseCount === maxPauseCount) throw error;
        await new Promise((resolve) => setTimeout(resolve, pauseMilliseconds * (1 + Math.random() / 2)));
      }
    }
  };
  return requestWithPauses as Request;
}

/** Returns a transport whose reads wait as long as an overloaded node asks, and then try again. */
export function withRetryAfter<Wrapped extends Transport>(transport: Wrapped): Wrapped {
  const createTransport: Transport = (parameters) => {
    const created = transport(parameters);
    return { ...created, request: addRetryAfter(created.request) };
  };
  return createTransport as Wrapped;
}
