// Servers on loopback that take the place of a devnet's validators.
import { once } from "node:events";
import { createServer, get, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { Client, type Network, type Options } from "../src/index.js";
import { at } from "./vectors.js";
import { fetchOnceReady } from "./waiting.js";

export interface Asked {
  /** At the real validator. */
  readonly url: URL;
  readonly accept: string;
  readonly body: Uint8Array<ArrayBuffer>;
}

export type StandIn = (response: ServerResponse, asked: Asked) => unknown;

export const saying =
  (status: number, code: string, reason = code, message = code): StandIn =>
  (response) =>
    response.writeHead(status).end(JSON.stringify({ error: { code, reason, message } }));
export const sending =
  (body: Uint8Array | string): StandIn =>
  (response) =>
    response.end(body);
export const silent: StandIn = () => undefined;
export const hangingUp: StandIn = (response) => response.destroy();

/** Honest, and never stale. */
export const passingOn: StandIn = async (response, { url, accept, body }) => {
  const headers = { accept, "content-type": "application/octet-stream" };
  const answer = await fetchOnceReady(url, {
    headers,
    ...(body.length > 0 && { method: "POST", body }),
  });
  response.writeHead(answer.status).end(new Uint8Array(await answer.arrayBuffer()));
};

/** The same for an answer that has no end. */
export const streamingOn: StandIn = (response, { url }) => {
  const request = get(url, (answer) => answer.pipe(response.writeHead(answer.statusCode ?? 500)));
  request.on("error", () => response.destroy());
  response.on("close", () => request.destroy());
};

/** Honest, but for the paths that match. */
export const onlyAt =
  (path: RegExp, standIn: StandIn): StandIn =>
  (response, asked) =>
    (path.test(asked.url.pathname) ? standIn : passingOn)(response, asked);

/**
 * A client that tries the stand-ins first, in place of the first validators. The others are honest.
 * It passes over none for being slow, so whom it hears is not left to luck.
 */
export async function clientOf(
  network: Network,
  t: TestContext,
  standIns: StandIn[],
  options: Partial<Options> = {},
) {
  const validators = [...network.validators];
  const asked = standIns.map(() => 0);
  for (const index of validators.keys()) {
    const standIn = standIns[index] ?? passingOn;
    // A connection that timed out just as it was used would pass for a validator that is down.
    const server = createServer({ keepAliveTimeout: 0 }, (request, response) => {
      if (index < asked.length) asked[index] = at(asked, index) + 1;
      const url = new URL(request.url ?? "", at(network.validators, index).api);
      const accept = request.headers.accept ?? "";
      buffer(request)
        .then((body) => standIn(response, { url, accept, body: new Uint8Array(body) }))
        .catch(() => response.destroy());
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    const { port } = server.address() as AddressInfo;
    validators[index] = { ...at(validators, index), api: `http://127.0.0.1:${port}` };
  }
  const settings = { prefer: [0, 1, 2, 3], hedgeMs: 60_000, patienceMs: 60_000, ...options };
  return { client: new Client({ ...network, validators }, settings), asked };
}
