// A WebSocket that is read one JSON message at a time.
// In Node it is always that of the ws package. The built-in one cannot drop a silent peer, which would keep the process alive.
import { WebSocket } from "#websocket";

/** A browser's WebSocket has no backpressure, so a connection closes when this many messages wait for a slow reader. */
export const maxQueuedMessageCount = 10_000;

export interface Message {
  value: unknown;
  /** The length of its JSON text. */
  length: number;
}

/** Reports that the reader was too slow. The gateway is not at fault. */
export class QueueFullError extends Error {}

/** Reports that the connection never opened. A browser does not say why. */
export class HandshakeError extends Error {}

export class Connection {
  readonly #socket: WebSocket;
  readonly #signal: AbortSignal | undefined;
  readonly #messages: string[] = [];
  /** The reason why no more messages arrive. Those that are queued are still read. */
  #failure: Error | undefined;
  #wakeReader = (): void => {};
  readonly #handleAbort = (): void => this.#wakeReader();

  constructor(url: string, signal: AbortSignal | undefined) {
    this.#signal = signal;
    this.#socket = new WebSocket(url);
    let hasOpened = false;
    this.#socket.addEventListener("open", () => (hasOpened = true));
    this.#socket.onerror = (event) => {
      const message = `the connection failed${"message" in event ? `: ${event.message}` : ""}`;
      this.#fail(hasOpened ? new Error(message) : new HandshakeError(message));
    };
    this.#socket.onclose = ({ code, reason }) => this.#fail(new Error(`the connection closed with status ${code} ${reason}`.trim()));
    this.#socket.onmessage = ({ data }) => {
      if (this.#failure) return;
      if (this.#messages.push(String(data)) >= maxQueuedMessageCount) this.#fail(new QueueFullError(`${maxQueuedMessageCount} messages are unread`));
      this.#wakeReader();
    };
    signal?.addEventListener("abort", this.#handleAbort);
  }

  #fail(reason: Error): void {
    // Closing the socket can report another error at once.
    if (this.#failure) return;
    this.#failure = reason;
    // The ws package of Node would otherwise wait 30 s for a silent peer to answer the close frame.
    if ("terminate" in this.#socket && typeof this.#socket.terminate === "function") this.#socket.terminate();
    else this.#socket.close();
    this.#wakeReader();
  }

  /** Sends message, as soon as the connection is open. Wait for its response before sending another. */
  send(message: object): void {
    const sendNow = (): void => this.#socket.send(JSON.stringify(message));
    if (this.#socket.readyState === this.#socket.OPEN) sendNow();
    else this.#socket.onopen = sendNow;
  }

  /** Returns the next message, or undefined if none arrives within timeoutMilliseconds. */
  async readMessage(timeoutMilliseconds: number): Promise<Message | undefined> {
    if (this.#messages.length === 0 && !this.#failure && !this.#signal?.aborted) {
      let timer: ReturnType<typeof setTimeout> | undefined;
      await new Promise<void>((resolve) => {
        this.#wakeReader = resolve;
        timer = setTimeout(resolve, timeoutMilliseconds);
      });
      clearTimeout(timer);
    }
    this.#signal?.throwIfAborted();
    const message = this.#messages.shift();
    if (message !== undefined) return { value: JSON.parse(message), length: message.length };
    if (this.#failure) throw this.#failure;
    return undefined;
  }

  close(): void {
    this.#signal?.removeEventListener("abort", this.#handleAbort);
    this.#fail(new Error("the connection is closed"));
  }
}
