export type Timer = ReturnType<typeof setTimeout>;

/** What Node.js and a browser do in different ways. */
export interface Platform {
  /** A browser opens six to one host over HTTP/1.1, and further requests wait for one of them. */
  readonly hasFewConnections: boolean;
  /** In hexadecimal. */
  sha256(bytes: Uint8Array): string;
  /** Ed25519 with this private key. */
  signer(seed: Uint8Array): (message: Uint8Array) => Uint8Array;
  random32(): number;
  /** Bytes that may hold anything. */
  allocate(length: number): Uint8Array;
  /** As UTF-8. */
  fromText(text: string): Uint8Array;
  /** Of digits that have been checked. */
  fromHex(digits: string): Uint8Array;
  /** Gives any part of the bytes in hexadecimal. */
  hexIn(bytes: Uint8Array): (start: number, end: number) => string;
  /** Leaving the loop cancels the body. */
  chunksOf(body: ReadableStream<Uint8Array>): AsyncIterable<Uint8Array>;
  /** Runs a step once what has arrived has been read. */
  soon(step: () => unknown): void;
  /** Lets the program end while the timer is set. */
  inBackground(timer: Timer): void;
  warn(message: string): void;
}
