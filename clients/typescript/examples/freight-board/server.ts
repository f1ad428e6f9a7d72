// Serves the board's page on this machine, and pays the fuel of calls to the board.
// A real sponsor would also ask who its users are, and limit what each may spend.
import { readFileSync } from "node:fs";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import {
  Client,
  Deployment,
  formatPublicKey,
  parseNetwork,
  Purse,
  SigningKey,
} from "@tollgate/client";
import { build } from "esbuild";
import bindings from "./board.bindings.js";

const REQUEST_BYTES_MAX = 16 * 1024;

const [networkFile, keyFile, port = "0"] = process.argv.slice(2);
if (networkFile === undefined || keyFile === undefined) {
  console.error("usage: server.js NETWORK_FILE OPERATOR_KEY_FILE [PORT]");
  process.exit(2);
}
const network = readFileSync(networkFile, "utf8");
const operator = SigningKey.parse(readFileSync(keyFile, "utf8"));
const client = new Client(parseNetwork(network));
const name = { publisher: Purse.of(operator).address, label: "freight" };
const methods = await Promise.all(
  Object.keys(bindings.methods).map((it) => client.method(name, it)),
);

const source = (file: string) =>
  fileURLToPath(new URL(`../../../examples/freight-board/${file}`, import.meta.url));
const bundle = await build({
  entryPoints: [source("page.ts")],
  bundle: true,
  format: "esm",
  minify: true,
  write: false,
});
const dollar = (await client.method(name, "post")).assets.budget;
const setup = { network, dollar, operator: formatPublicKey(operator.publicKey) };
const files = new Map([
  ["/", ["text/html", readFileSync(source("index.html"), "utf8")]],
  ["/page.js", ["text/javascript", bundle.outputFiles[0]?.text]],
  ["/setup.json", ["application/json", JSON.stringify(setup)]],
]);

async function sponsor(request: IncomingMessage): Promise<string> {
  if (!(Number(request.headers["content-length"]) <= REQUEST_BYTES_MAX))
    throw new Error("the request is too long");
  const deployment = Deployment.parse(await text(request));
  const { program, imports } = deployment.intent;
  if (!methods.some((it) => it.program.hash === program && it.service.pin === imports[0]?.pin))
    throw new Error("only calls of the board are sponsored");
  return deployment.sponsoredBy(operator).toText();
}

const server = createServer((request, response) => {
  const [type, body] = files.get(request.url ?? "") ?? [];
  const reply = (status: number, contents = "") =>
    response.writeHead(status, { "content-type": type ?? "text/plain" }).end(contents);
  if (request.url === "/sponsor")
    sponsor(request).then(
      (signed) => reply(200, signed),
      (thrown: unknown) => reply(400, String(thrown)),
    );
  else reply(body === undefined ? 404 : 200, body);
});
server.listen(Number(port), "127.0.0.1", () => {
  // A passkey belongs to a name, never to a numeric address.
  console.log(`http://localhost:${(server.address() as AddressInfo).port}`);
});
